# STATE-607, MEDIA-602: an encoder that reconnects after an end enters another show (open)

**Found by** a review of the design.

**Symptom.** `channel end` disconnects the encoders. OBS reconnects by itself, and as a primary starts a new show. As a backup it keeps waiting, and joins the next one.

**Why no node can decide it.** RTMP and SRT have no session that outlasts a connection. An automatic reconnection has the key, the address and the metadata of a host who presses Start for the next show, and can come at the same time.
So any rule answers both alike, and a host who connects after an end [must get on the air](../end-order.md).

| Rejected, on paper | Why |
|---|---|
| Refusing the key for some seconds after an end | It refuses a host's next show, and an encoder that keeps retrying outlasts it. |
| Keeping the ended connection open, and discarding its media | The host is told that it is live. An encoder that runs across two shows would never start the second. |
| Accepting a backup only after its show's primary | A backup may be started first, and a forgotten one reconnects into the running show anyway. |

Only the operator knows the intent, and `rotate-key` expresses it.

**Tests.** `TestKnownIssueEncoderThatReconnectsAfterAnEndStartsAShow` and `TestKnownIssueForgottenBackupJoinsTheNextShow`.
