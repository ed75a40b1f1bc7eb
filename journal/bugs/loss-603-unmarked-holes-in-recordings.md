# LOSS-603: listed media is missing from a recording without a mark

Found by independent tests of recording and of the operator's tools, by an independent record of clients' requests under faults, by a review of the design, and in the project's own notes.

## How it showed

| Case | Result |
|---|---|
| A channel is deleted while both archivers are away | 21 to 25 parts, a confirmed cue and the end were absent. |
| A region is lost within 30 s of a show's move into it, or as the show ends | 9 or 10 parts were absent. |
| All nodes get SIGTERM, and their disks are then emptied for a recovery | Up to 3 segments of each show were absent. |

No playlist had `EXT-X-GAP`, and `missing_segment_count` was 0. By reading, writers that change more often than every 8 s spooled nothing.

## Cause

Timers stood for acknowledgements. An origin spooled what stayed unreported in its window for 7 s, but a deleted channel's window goes after 1 s, and each writer started counting anew.
A drain waited only for earlier chunks. A recording took a previous sequence number at or below its own end as proof that nothing was missing, compared no record indexes,
and left the end of an interrupted show unmarked.

## Fix

- The origin holds each committed record until an archiver reports it or it is spooled, whether or not its writer still runs. Its drain waits for that.
  [The design](../origin-spool.md) also covers a crash, a second copy and an empty disk.
- An archiver's drain records until no origin is draining, stops its recorders, and uploads their chunks. It includes an unfinished segment only if no record follows within 1 s.
- Two segments are contiguous only if their record indexes prove it. Across timelines that needs `Header.PreviousEnd`, which a writer sets once the lists of the
  lost generation's holders leave no room for another committed record. A holder counts only with records of its own, and not with a repair's copies. The seeded simulation checks that claim against its own record of commits.
- Every other pair has a counted mark between them, and so has an unknown start or an interrupted end. After each append, the marks next to it are checked again, and removed if a proof has arrived.

Rejected: a longer retention for deleted channels, which is another timer and delays a deletion. Comparing the previous sequence number for equality, which fails when the recording ends where the older
generation does. Renumbering to insert a mark: caches hold segments by their numbers, so a gap without a free number is counted, and marked once the playlist is final.

Wrong guesses: only a timeline's first writer was to prove the end, since it asks before any copy is made. But a show moves back 0.4 s after its region returns, so the mark stayed.
The simulation's first check compared the proven end with all commits, and failed. A superseded writer can commit after its successor has started, but no playlist lists that.

## Cost

- An origin's drain waits for the archivers' next chunk and report, by design up to 5 s, and an archiver's takes at least 1.5 s.
- Part 0 of a segment has about 15 more bytes, and 30 after a new timeline.
- A new timeline whose predecessor's end cannot be proven has a marked gap even if nothing was lost. That includes one whose writer or stores run an earlier release. If the lost region returns only after the
  show's end, its parts are filled in, but a mark stays.
- While all archivers are away, the spools take twice the space. A restarted origin spools up to 9 s of each channel that it stored, unless archivers report those within 7 s.

## Tests

`continuity_test.go` in `internal/archive`, `acknowledgement_test.go` and `origin_recovery_test.go` in `internal/archive/archiver`, and `previous_end_test.go` in `internal/partlog/simulation`.
