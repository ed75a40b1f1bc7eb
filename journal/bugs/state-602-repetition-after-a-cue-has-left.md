# STATE-602: a change that took effect gets a 4xx status once its cue has left the records

**Found by** independent tests of [delayed and repeated bids](state-602-delayed-and-repeated-bids.md), and by reading the cues' code after [the same mistake in captions](state-caption-repeated-in-a-backlog.md).

**Symptom.** A bid with a `sequence` that was repeated over 16 s after its lot's end got 404. After a simulated pause of the writer for 35 s, so did an update that was repeated within a second, and a repeated start got 409.

**Wrong guess.** A short cue was expected to run twice there, as captions did. It does not: the writer, the records and etcd each remember its ID.

**Cause.** Only the records knew a cue's updates. They drop it after 16 s of media time, which passes at once in a backlog.

**Fix.** The writer keeps the last revisions of the 32 newest cues that the records have dropped. They decide each bid with a `sequence`, and any other command for 16 s of the writer's clock after the cue's last change.
A bid for a used ID that the writer lacks, as after a takeover, gets 503.

| Option | Why not |
|---|---|
| 503 for every bid on a dropped lot | A bid that is merely late would get no final answer. |
| Keep dropped cues in the records | Every record and every write to etcd would grow, and playlists would list them. |

**Cost.** At most 32 revisions with their request IDs in a writer's memory, by calculation up to 200 kB for a channel of auctions. After a takeover, a new bid for a lot that ended over 16 s before gets 503 instead of 404.
A start or an end that is repeated after a takeover within the same backlog still gets 409 or 404, which the manual gives for a cue that has left the playlists.

**Tests.** `TestBidThatIsRepeatedLongAfterTheLotGetsItsOutcome`, `TestBidForAForgottenLotGetsNoFinalRefusal` and `TestCommandThatIsAcceptedInABacklogCanBeRepeated`.

## After the show

The same repetition got 409, "not broadcasting", as soon as the show had ended. The control node now answers it from the ended state in etcd, which has the cues' request IDs (`TestBidThatIsRepeatedAfterTheShowGetsItsOutcome`).
That costs a bid with a `sequence` for a channel that is not live one more read.

**What remains** (`TestKnownIssueBidThatIsRepeatedLongAfterTheShowGetsAConflict`). The state loses its cues when the writer is released, or the next show starts. A request names no broadcast, so nothing could then tell a repetition from a bid for that next show.
The guide has a client stop repeating 16 s after the lot's end.
