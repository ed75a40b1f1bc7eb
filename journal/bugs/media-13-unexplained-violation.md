# MEDIA-13: An unexplained violation in `random.yaml` (open)

**Found by** the project's own notes: one run of 640 faults failed with one violation outside its recorded history.

**Attempt.** `bench` now names each kind of violation. The scenario was repeated on 6944209, on three cores: 628 faults in 30 minutes, and no violation.
The load generator's p99 timer delay was 48 ms, so that run is invalid. The cause stays unknown.

**Test.** `TestKnownIssueRandomFaultsBreakAPromise`, which has never shown it.
