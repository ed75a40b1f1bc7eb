# HANG-201: without Media Source Extensions, a join during an absence shows an error

**Found by** an independent test of the clients.

**How it showed.** All of 5 viewers who joined during a host's pause of 8 s saw Error instead of Away, and got video about 4.5 s after its end.

**Cause.** The page gave the stream to Chromium's own client while the segments with which that starts were gaps. The client then fails.

**Fix.** The page waits until none of them is a gap, as it does [for a keyframe](hang-154-native-client-and-long-keyframe-intervals.md).
Six such joins showed Away, and played 2.5 to 3.1 s after the host's return.

**Cost.** That client cannot start until the host has sent three segments.

**Test.** `web/test/native-playback.test.ts`.
