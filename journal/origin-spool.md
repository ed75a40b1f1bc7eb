# Origins keep what no archiver has

## Problem

An archiver catches up from the live window. After a stop of the whole cluster, a new timeline displaces the old one at once, and its records expire 17 s later.
With archivers that started 30 s after the origins, 4 of 230 listed segments were absent from the recording. P6 had that as an assumption, which no operator can ensure
after a power loss. The live window must not grow, and no commit may wait.

## Options

| Option | Finding |
|---|---|
| Stores keep their files until an archiver confirms | On paper. A file mixes all channels, so one unconfirmed channel retains three copies of everything. Files also hold uncommitted records, and the log state that tells them apart forgets old generations. Without recycled files, each sync needs a journal commit, which delays commits. |
| The writer's window grows while archivers are away | On paper. It lengthens every takeover's history and repair, and an ended broadcast's window is released anyway. |
| Origins upload to the store | On paper. Every origin would need the store's credentials, and still a spool for its outages. |
| The writer polls its window, and runs an archiver's recorder into a spool | Built first (e70ce452). It lost what left the window early: [LOSS-603](bugs/loss-603-unmarked-holes-in-recordings.md). |
| **The origin holds each committed record until it is reported, or in a spool from which an archiver collects it** | Built. It sits between the log and the fan-out tree, shares the payloads with the window, and reuses the spool's format. |

The origin copies each file to one other origin, in another zone if there is one. At first it did that only while no archiver was connected, to spare an overloaded cluster. That
[lost media](bugs/loss-610-catch-up-loses-recorded-media.md) once the collection had a pace.

## Decisions

**Archivers report records, not their presence.** A subscription does not show that a spool has room, or that a catch-up will finish in time. Each archiver sends each writer, once a second,
the ranges of record indexes that it has spooled or uploaded. The report is stateless, so a new writer needs no handover. It also covers a case that was not asked for: with both archivers'
spools full, the origin keeps the rest, and the gap is filled later.

**7 s.** A healthy archiver needs up to 3 s for a chunk, 1 s for its upload and 1 s for the report. The delay only chooses between memory and the disk: the record's
age counts, and a writer's end changes nothing. After a channel's first file it is 3 s, until an archiver reports [again](archive-catch-up.md#what-may-be-skipped). A false alarm costs one write and its copy, since a recording takes each segment once.

**A marker file says that the cluster records.** Origins have no `--archive-url`, and after a stop of all nodes no archiver is registered. A flag would make the safe behaviour
optional. Without the marker, a cluster that never records would write every channel a fourth time. An origin with an empty disk asks three others for their markers.

**A restarted origin offers the last 9 s on its disk.** A crash takes the memory, and a lost region's successor may be gone when it returns. The origin holds only their headers, and reads the
payloads if no archiver reports them. A store's last record does not show its own commit, so an archiver takes it only once the recording shows that its timeline was lost there.

**One archiver at a time collects a channel.** With alternate chunks in two spools, each would wait 20 s for the other before it marked a gap. The primary comes first, and any other after 5 s without progress.

## Evidence

The measurements on running clusters are of the first design.

In virtual time, archivers start 5 s to 10 minutes after a power loss, or an hour after the show's end: no segment is missing, and none is marked as missing in between.
With the timeout raised to 7,000 s, those tests fail. While archivers report, also with a hanging store, the origin's spool gets no request.
On a running cluster, all origins were killed and the archivers started 40 s after them; the replay had every listed segment, with the same bytes.

With 10 channels of 10.2 Mbit/s on three shared cores and one disk, the archivers were paused and resumed in turn. Each figure covers 10 s and about 500 commits.

| Origins | Mean commit time, ms | p99, as its bucket's bound, ms |
|---|---|---|
| Spool nothing | 1.88, 1.55, 1.61 | 5, 5, 5 |
| Spool every channel | 1.60, 1.67, 1.62 | 5, 10, 5 |

That cluster was then killed whole, and its archivers started 40 s after the rest. The origins had kept 941 MB, were empty 25 s later, and no recording missed a segment.
A disk near its capacity was not measured: the spool adds a fourth write to a channel's three.
