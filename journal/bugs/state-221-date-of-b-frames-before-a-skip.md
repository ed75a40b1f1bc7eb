# STATE-221: The browser player understates its latency when it resumes

**Found by** an independent test of the clients, in Firefox.

**How it showed.** After a pause of 3.3 s, the player reported 3.0 s for pictures whose barcode was 3.9 s old. That lasted about 60 ms.

**Cause.** The player selected the displayed part by its decode time. The last B-frames before a skip are presented after the next part's decode time, and got that part's date.
During a seek, the element's time is also ahead of the picture.

**Failed attempt.** Only using the keyframe's presentation time overstated the latency in 4 of 7 resumptions, mostly because Firefox presented that keyframe early.

**Fix.** A part with a keyframe counts from that presentation time, and a frame that the browser has just presented decides if its date differs by over 0.4 s.

**Cost.** None.

**Test.** `web/test/media-buffer.test.ts`.
