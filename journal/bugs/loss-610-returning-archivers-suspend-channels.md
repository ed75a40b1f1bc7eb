# LOSS-610: Returning archivers suspend live channels

**Found by** an independent test of limits (Z3).

**Symptom.** Both archivers of 450 channels restarted after 25 s. Origins suspended live channels, which lost up to 8% of their parts. The archivers took five times their usual memory, and
`VaselkaArchiveSpoolFull` and `VaselkaRecordingGap` paged, although every recording was complete in the end.

**Cause.** Catching up had no pace, and moved most records three times. Fetches of expired records got no answer, and each held back the later segments. An unanswered fetch counted as a
dropped segment. Two archivers with alternate chunks waited longer for each other than the delay of a mark.

**Fix.** [How archivers catch up](../archive-catch-up.md) has the design, the measurements and the cost. `vaselka_archive_dropped_segments_total` now counts only what a spool has lost.

**Also fixed.** An origin had two write slots, so a disk with a high latency could not spool many small channels, and it dropped what was 128 segments behind without counting it.

**Tests.** `catch_up_test.go` in `internal/archive/archiver`, and `archiver_pace_test.go` in `internal/delivery/fanout`.
