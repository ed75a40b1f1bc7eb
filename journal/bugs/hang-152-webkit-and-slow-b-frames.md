# HANG-152: WebKit does not play B-frames at low frame rates

**Found by** an independent test of the clients.

**How it showed.** With video that passes through at 10 to 20 frames/s, the watch page showed an error after 5 s (6 of 6 visits, 0 of 12 controls; also 87da2dd).

**Cause.** The first frame is presented two frames after its decode time, so the buffered range started at 0.1 to 0.2 s. WebKit skips only 83 ms by
itself, and the controller sought only across more than 0.25 s.

**Failed attempts**, in WebKitGTK 2.50:

| Change | Result |
|---|---|
| Seek as soon as a hole exceeds 83 ms | In 16 visits, two seeks ended in a media error, and then the pages stopped responding. |
| Shift the timestamps, so that the first frame is presented at 0 | The first decode times are then negative. In most visits the sound played over a frozen picture. |

**Fix.** An element that has had media for 1 s, and has not skipped a hole of over 83 ms, gets a seek. Its decoders exist by then. The same wait now
applies to holes of over 0.25 s.

**Result.** At 6 to 24 frames/s, 152 visits played. One more ended its test run, whose log was not kept.

**Cost.** In WebKit, such video starts 1 s later than other video.

**Test.** "an element that does not skip to a late first frame gets a seek once its decoders exist" in `web/test/element-controller.test.ts`.
