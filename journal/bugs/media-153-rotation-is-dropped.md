# MEDIA-153: A rotated MP4 upload passes through sideways (open)

**Found by** an independent test of the clients.

**Symptom.** A track with a quarter turn was displayed as 320x180 instead of 180x320, with `--pass-through` or `--transcode-cores 0` (2 of 2 runs; also 87da2dd).

**Cause.** The muxer drops the rotation that `fmp4` has read, and `BuildInitSection` writes no matrix. By reading, `pasp` is dropped too.

No fix has been attempted, and no test shows it.
