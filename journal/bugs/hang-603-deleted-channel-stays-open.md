# HANG-603: A deleted channel's recording stays open for 60 to 90 s

**Found by** an earlier test, whose result was listed among the known issues.

**Symptom.** A channel was deleted and its writer killed while both archivers were away, so no node had the broadcast's end. The recording stayed open for 60 to 90 s after their return.

**Cause.** A recording becomes `interrupted` a minute after its last upload, which the collection of the origins' spools had just renewed. That minute is for a host who returns, which a deleted channel
cannot have. A review during the collection also named no due time, so the next one came up to a minute later.

**Fix.** For a deleted channel the delay is `gapDelay`, 20 s, in which the other archiver uploads what it has. A review during the collection is repeated when the origins' last offer expires.

**Result.** With separate processes, and the writer killed 1.5 and 2.7 s after the deletion, the recording ended 24 s after the archivers' return in both runs, against 69 and 79 s.

**Rejected.** Closing it at once would show an end that the other archiver's chunks then undo. An end record from the deletion would claim a completeness that nobody can prove.

**Test.** `TestRecordingOfADeletedChannelEndsSoonAfterTheArchiversHaveCollectedIt` expects the end within 30 s of the return, at each phase of the reviews.
