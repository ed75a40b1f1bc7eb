# MEDIA-284: Lost WHIP video is held as a still while audio arrives

**Found by** an independent test of the clients.

**How it showed.** An uplink dropped datagrams of over 600 bytes for 8 s. Seven segments held the last picture, and only the resumption had a discontinuity. 6944209 has it too.

**Cause.** The receiver learns of a loss only from a later video packet.

**Attempt.** Video counted as lost if a sender report's packet count had risen and no packet had arrived since the previous report. All of three such faults then listed seven gaps.
It was not kept: the count does not say what was lost. By the same rule, one lost packet in a true still, such as padding, would take the host and its audio off the air
until the picture moves. A fix must also request a keyframe, and cope with a sender that has no picture to send.

**Test.** `TestKnownIssueLostWebRTCVideoCountsAsAStill`.

**Fix.** The count of payload bytes decides, which excludes padding. While video is overdue the node requests a report every 100 ms, so the answer comes within the 500 ms for which audio waits anyway.
It then requests a keyframe. A sender whose reports count nothing more for 1.5 s has a still again (`TestAudioStopsOnlyWhileReportsCountVideoThatDoesNotArrive`).
With Chromium as the host and all video packets dropped for 8 s, the playlist had 8 gaps and then a discontinuity.
