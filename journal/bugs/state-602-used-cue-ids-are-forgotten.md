# STATE-602: Used IDs of encoders' cues are forgotten, and start another cue

**Found by** a review, and an independent test of the admin API.

**Symptom.** With etcd's members 150 ms apart and ten encoders that each announced a deal every 550 ms, 28 to 56% of a channel's used IDs got 201 after its writer changed.

**Cause.** Control nodes copied the IDs from the log states with one commit each, for the whole cluster, while a state keeps only its last 32.

**Fix.** A pass writes all absent IDs in transactions of 100, 16 at a time. In the same set-up, 25 of 25 used IDs got 409.

**Rejected.** Origins could write each ID in the transaction of its start. They are upgraded before the control nodes, which would refuse those writes.

**Test.** `TestIDsOfManyChannelsShareTheirCommits`.
