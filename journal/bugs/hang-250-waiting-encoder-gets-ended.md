# HANG-250: A waiting encoder is told that a broadcast without a record has ended

**Found by** CI, on a slow machine.

**Symptom.** A second encoder was refused as `busy`, and the first one failed before its first keyframe. The second got the final refusal `ended`, although nobody had ended a show.

**Cause.** `busy` binds an encoder to the open broadcast, so that it does not start the next one. A broadcast without a record is released 2.5 s after its last frame, and a
retry that came later took the release for an end.

**Fix.** The refusal says when the broadcast has no record, and then binds nobody. The release still waits, for encoders of earlier releases.

**Rejected.** With `unavailable` instead of `busy`, a second encoder would not be refused after 3 s.

**Cost.** An optional field in the native protocol's refusal.

**Test.** `TestWaitingEncoderStartsAfterTheReleaseOfABroadcastWithoutARecord`.

## Tests in `internal/origin` that depended on the machine's speed

| Test | Fault | Change |
|---|---|---|
| `requireEndWithoutGap` | A host that was silent for 1.5 s before the end rightly got a gap. | It rejects every gap that became due after the host's refusal. |
| `testReport` | It read the first node's report after the writer had changed. | It reads the current writer's. |
| All that stop a node | Another test's cluster could reuse the port, and refused the host with `unknown_channel`. | No port is used twice. |
| `TestWaitingEncoderFollowsOneThatFailsBeforeItsFirstKeyframe` | It recognized `busy` by the binding that the fix removes. | It waits for the refusal itself. |
