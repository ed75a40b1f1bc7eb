# STATE-602: a delayed bid gets 404, and a repeated one 409

**Found by** independent tests of [the first fix](state-602-status-does-not-say-what-happened.md), whose limits these were.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A bid from 200 ms before the lot's end got 404 after its link had stalled for 3.5 s. | A lot awaited bids for 2 s, and a control node repeats one for 5 s. | For 5 s after a takeover, a stall, a suspension or the loss of a control node's connection, a lot awaits them for 5 s. A timely bid that still misses the expiry gets 503, because 404 claims that it was late. | `TestTimelyBidTakesEffectAfterAFaultOfSeveralSeconds`, `TestEndAfterThePlannedOneLeavesTheCueExpired` |
| The repetition of an applied bid got 409 once its request ID had been dropped. | A `sequence` that did not rise was taken for an overtaken bid. | Each request ID has the amount by which it raised the sequence. Their sum gives the range in which the cue knows every applied bid. Below it, the answer is 503. | `TestRepeatedBidGetsAConflictOnlyIfItIsKnownToHaveHadNoEffect` |

**Rejected, on paper.**

| Option | Why |
|---|---|
| Always waiting 5 s | Every lot's result would be 3 s later, and after the viewers' countdowns. |
| Waiting until every control node has reported | One that is down would keep every lot open. |
| The sequence less the number of IDs as the bound | With timestamps as sequences, every overtaken bid would get 503. |
| Keeping the ranges of all applied sequences | They grow with a sparse sequence, and cannot tell a repetition from another bid with that number. |

**Costs.** After a fault, `cue.ended` is up to 3 s later, and a timely extension can reopen a lot that viewers have seen end. The steps add about one byte per ID to a record, and two to etcd, if sequences are consecutive.
A client that repeats a forgotten bid gets 503 until the lot has left the playlists, so the guide says when to stop.

**What remains.** A writer cannot await a control node that has had no connection to it: that node's timely bid gets 503 after 2 s. A repetition after the lot has left the records has [its own entry](state-602-repetition-after-a-cue-has-left.md).
