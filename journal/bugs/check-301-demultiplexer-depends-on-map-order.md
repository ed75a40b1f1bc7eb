# CHECK-301: The demultiplexer's output depends on the order of a map

**Found by** CI. `TestLastPictureBeforeAPauseIsReturnedDuringIt` then failed in 30 of 240 runs.

**Cause.** Half a second of audio ends a PES packet of video. The streams were visited in the random order of a Go map, so the picture was sometimes returned one audio frame later.

**Fix.** Audio is completed first. The test is unchanged, and passed 240 of 240 runs.

**Cost.** A second pass over the streams for each transport packet, which was not measured.
