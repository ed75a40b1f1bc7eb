# MEDIA-71: The host page puts another camera on the air

**Found by** an independent test of the pages, as a lead. It repeats in a test with a model of the browser's devices. No real camera was unplugged.

**How it showed.** A seller's webcam was unplugged, and the laptop's own camera went live without a tap or a warning.

**Cause.** The page opens an ended track again with its first constraint, `facingMode: "user"`, which any camera satisfies.

**Fix.** It opens only the camera that it had, by its exact ID, and says that this is disconnected. "Switch camera" selects another, also if only one is left.
The microphone is opened separately, so that sound continues. It still falls back to the system's default, as a seller who unplugs a headset expects.

That also fixes a later find of an independent test of clients: while the microphone was unavailable, a working camera was not opened again, because one
request asked for both.

**Cost.** A camera that returns under another ID needs a tap.

**Test.** `web/test/camera.test.ts`.
