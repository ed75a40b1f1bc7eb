# STATE-50: An encoder can start an ended deal again

**Found by** reading the code, and shown by the tests below.

**Symptom.** In a broadcast with over 32 cues, a new writer accepted a cue whose ID had been used.

| Cause | Fix |
|---|---|
| Only the admin API recorded IDs in etcd, and the log keeps the last 32. | Control nodes copy the IDs of encoders' cues from the log states, once a second. |
| A writer that had not read those IDs within 500 ms accepted any. | It drops and counts the encoder's cues until it has them. |

**Rejected.** Writing the IDs in the log state's transaction would be exact. But origins are upgraded before the control nodes that grant the permission, and every takeover would fail meanwhile.

**Cost.** Each control node writes to etcd once for an encoder's cue. If etcd fails just after a takeover, an encoder's cues in such a broadcast are dropped until it returns.

**Tests.** `TestIDsOfEncodersCuesAreRecorded` and `TestEncodersCueNeedsTheUsedIDs`.
