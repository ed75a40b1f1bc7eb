# LOSS-613: A stall within a pause of the video loses audio

**Found by** an independent test of the classifier's handling of early pictures.

**Symptom.** An RTMP host's video paused while its audio continued, and its uplink stalled for 2 s within that pause. Viewers lost 3.7 s of audio, behind marked gaps.
That happened in 9 of 16 runs before 5eb32800, and in 11 of 16 after it. e70ce452 loses it too.

**Cause.** Not traced. No fix was attempted, and no test shows it.
