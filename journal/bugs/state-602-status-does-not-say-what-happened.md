# STATE-602: a status does not say what happened

**Found by** an independent record of clients' requests under faults (H), and an independent test of the admin API (B).

| Find | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| H7 | A delayed bid for an ended lot got 200, and had no effect. | The code for overtaken updates dropped the refusal. | That code is gone: such an update is refused. | `TestOvertakenUpdateOfAnEndedCueIsRefused` |
| H10 | A bid got 409, and was the final price. | The refusal of a repetition was taken for the request's outcome. | After an attempt that may have taken effect, any refusal is 503. Cues and captions share that code. | `TestRefusalOfARepetitionLeavesTheOutcomeOpen` |
| H5 | Without etcd, a caption got 503 and was shown. | It waited for etcd's witnesses. | It does not. | `TestCaptionNeedsNoWitness` |
| B4 | A bid from before the lot's end got 404. | It was compared with the end of the next record, which can be a gap or a successor's. | The date of its arrival counts, and a cue takes such changes until 2 s after its planned end. | `TestChangeThatArrivesBeforeThePlannedEndTakesEffect` |
| B9 | A deal was `expired` in the webhooks and `sold-out` in the history. | An end was compared with the start of the gaps. | Ends and updates have one rule. A late end marks the cue as expired. | `TestEndAfterThePlannedOneLeavesTheCueExpired` |
| B12 | A new show's cue got 409 for an ID of the previous show. | A stale cache said that the ID was used. | A start names the broadcast that this is true of. | `TestUsedCueIDOfACachedBroadcastDoesNotApplyToTheNextOne` |
| B13 | Each repetition of a pending `POST /keys` added a key, and 202 took over 5 s. | The key is generated per request. The witnesses had a timeout of their own. | A generated key that is not confirmed is removed, with 503. One deadline covers a change and its confirmation. | `TestChangeThatNoWitnessConfirmsIsAnsweredInTimeAndAddsNoKey` |

`TestStatusSaysWhatHappenedUnderFaults` checks the rule as a property: bids, cues and captions through three control nodes, while links stall, writers and stores stop, and the lot and the show end.
Six of its eight seeds fail on `e70ce452`. It passed 200 seeds once.

**Wrong guess.** For B13, the witnesses were first asked before the write. They confirm at once while nothing has changed, so the first request was still pending, and its repetition added a key.

**Rejected.** For B4, delaying the expiry only after a takeover misses a lost packet and a short pause. For H10, keeping the 4xx within one timeline would still be wrong for an attempt that is delayed in the network.

**Costs.** The webhook of a cue that runs out is 2 s later. A bid that needs longer than that to reach the writer still gets 404. A request that meets a fault and a refusal gets 503 first.
A restriction of a channel within 3 s of a restore, or during a takeover, can be pending where it used to succeed after more than 5 s. A fault in the moment after a key's confirmation still gives 202.
