# HANG-250: A waiting encoder is told that a broadcast without a record has ended

**Found by** CI, on a slow machine.

**Symptom.** A second encoder was refused as `busy`, and the first one failed before its first keyframe. The second got the final refusal `ended`, although nobody had ended a show.

**Cause.** `busy` binds an encoder to the open broadcast, so that it does not start the next one. A broadcast without a record is released 2.5 s after its last frame, and a
retry that came later took the release for an end.

**Fix.** Such a release marks the state as canceled, and an encoder that no writer has accepted may then start a broadcast. An operator's end clears the mark, which an independent test found missing
(`TestOperatorsEndClearsACancellation`).

**Failed attempt.** At first, the refusal by a broadcast without a record bound nobody. An independent test of that change ended such a broadcast with `channel end`, and the waiting encoder went on the air.

**Rejected.** With `unavailable` instead of `busy`, a second encoder would not be refused after 3 s.

**Cost.** An optional field in the log state.

**Tests.** `TestWaitingEncoderStartsAfterTheReleaseOfABroadcastWithoutARecord` and `TestWaitingEncoderFollowsOnlyACanceledBroadcast`.

## Tests in `internal/origin` that depended on the machine's speed

| Test | Fault | Change |
|---|---|---|
| `requireEndWithoutGap` | A host that was silent for 1.5 s before the end rightly got a gap. | It rejects every gap that became due after the host's refusal. |
| `testReport` | It read the first node's report after the writer had changed. | It reads the current writer's. |
| All that stop a node | Another test's cluster could reuse the port, and refused the host with `unknown_channel`. | No port is used twice. |

`requireEndWithoutGap` accepts a gap between the revocation and the refusal, because a slow machine can hold the host's frames back in that time too. A broadcast that only timed out still fails on the refusal's reason.

On a machine that silences the first encoder for 1 s, the second is rightly accepted without waiting, and the two tests of a waiting encoder then pass without reaching their case.
`TestWaitingEncoderFollowsOnlyACanceledBroadcast` checks the rule in virtual time.
