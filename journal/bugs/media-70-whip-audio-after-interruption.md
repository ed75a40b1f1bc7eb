# MEDIA-70: WHIP audio stays out of sync after the microphone was interrupted

**Found by** an independent test of clients.

**How it showed.** Chromium's microphone stopped for 5 s, and later for 1 s. Audio then played 1 s before its video until the connection ended. After a
single short interruption it did so for about 3 s.

**Cause.** Chromium's audio timestamps stand still without a source, and only its next sender report says so. The receiver took a shift of over 2 s for
reports on different clocks. That shift stayed in every later report, so it never synchronized again.

**Fix.** A large shift is accepted if the audio arrives late by as much, which a different clock does not cause. Audio that is suddenly 200 ms later
discards its sender report, so that the receiver requests a new one at once.

**Cost.** One more sender report after each stall of an uplink. Audio is still early for one round trip.

**Test.** `TestAudioIsSynchronizedSoonAfterEachInterruptionOfTheMicrophone` in `internal/ingest/whip/receiver`. With Chromium, the offset fell from 1,007 to 7 ms.
