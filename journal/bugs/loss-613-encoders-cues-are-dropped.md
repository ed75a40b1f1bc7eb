# LOSS-613: A native encoder's cue is dropped at a limit

**Found by** a review of the journal's assumptions.

**Symptom.** A cue was dropped above the rate of starts, while the playlists or etcd were full, and while a new writer had not read the used IDs. Only a counter said so.

**Cause.** A backend repeats a request that gets 429, but the native protocol has no answer for a cue.

**Fix.** The writer keeps up to 32 such cues for up to 50 s, and tries them after each commit. Each still starts at its own frame. They leave four starts of the burst to the admin API.
A cue that an encoder sends again after a takeover no longer counts towards the rate.

**What remains.** A flood beyond those bounds is dropped and counted, and a waiting cue is lost if the writer changes. Leaving it unacknowledged would hold back the acknowledgement of all later frames,
and fill the encoder's buffer for the sake of a cue.

**Test.** `TestEncodersCuesBeyondTheBurstWaitAndKeepTheirFrame`.
