# STATE-177: upgraded origins drop encoders' cues until a control node is upgraded

**Found by** reading, and reproduced by its test.

**Symptom.** A broadcast with 32 or more cues changed its writer during the upgrade. The new writer dropped every cue of the encoder.

**Cause.** It waited for the used IDs in `cue-ids/`, which the third release's control nodes do not let it read. Origins are upgraded first.

**Fix.** That denial counts as an empty list, because those control nodes write no such keys. The denial of an external etcd does not.

**Cost.** Such a writer knows only the 32 newest of the earlier IDs, as in the third release.

**Test.** `TestNewWriterAcceptsAnEncodersCueBeforeTheControlNodesAreUpgraded` in `internal/origin`.
