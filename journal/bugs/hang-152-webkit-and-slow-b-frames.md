# HANG-152: WebKit does not play B-frames at low frame rates (open)

**Found by** an independent test of the clients.

**Symptom.** With video that passes through at 10 to 20 frames/s, the watch page shows an error after 5 s (6 of 6 visits, 0 of 12 controls; also 87da2dd).

**Cause.** By reading: the buffered range starts at 0.1 to 0.2 s, and `web/player/element-controller.ts` seeks across that hole only above 0.25 s.

No fix has been attempted, and no test shows it.
