# MEDIA-607: a transcoded part had no audio after a restart (traced, not changed)

**Found by** two independent tests under random faults, in 5 parts.

**Cause.** Video and audio have separate ffmpeg processes. A picture waits for its audio only once that is 500 ms behind (`maxAudioDelay`), which a working encoder may hold.
If the new audio encoder starts later than the video encoder, up to two parts are complete without audio, and the next part carries it.

**Measurement.** One run each, of 15 kills of an ffmpeg process:

| The new audio encoder | Parts | Without audio | Audio behind video | Holes in the audio, or marks |
|---|--:|--:|--:|--:|
| Starts by itself | 249 | 0 | Up to 120 ms | 0 |
| Is stopped for 0.3 to 1 s | 238 | 20 | Up to 508 ms | 0 |

No audio is lost or shifted. The reports that found it list no hole either.

**Why it stays.** Holding the pictures would list their parts only when the audio arrives, which is when a player can play them now. It would also delay the cues in those parts.
