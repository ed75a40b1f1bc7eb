# HANG-154: Chromium's own HLS client fails with long keyframe intervals (open)

**Found by** an independent test of the clients.

**Symptom.** With a keyframe every 8.3 s in video that passes through, 6 of 8 joins failed, against 0 of 4 with 2 s. Playback also froze for 6.3 s. 87da2dd has it too.

**Cause.** Unknown.

No fix has been attempted, and no test shows it.
