# How archivers catch up

## Problem

Two archivers that returned after 25 s to 450 channels made origins suspend live channels ([LOSS-610](bugs/loss-610-returning-archivers-suspend-channels.md)). The origins had 150% of the CPU time
that they used. Their profiles and the archivers' showed three kinds of work, all at once and at the priority of live records:

| Work | Cost at the origin |
|---|---|
| A subscription for each channel and archiver | About 1.5 ms to encode a window's headers, under the lock that a commit needs. For all channels, that is 0.8 s of the origin's usual work. |
| Both archivers fetch each window | 85 fetches, of which 60 are reads from a store, because a writer keeps only 5 s of payloads. The origin had spooled most of them too. |
| The collection of the spool | As fast as the archivers can write |

The oldest segments, which were fetched first, expired at the origin before their turn, and such a fetch gets no answer. Each held back the later segments for its own 5 s. So the archiver kept
18 s of every channel in memory and reported nothing, the origin went on spooling, and the archiver then counted the expired segments as dropped.

## Options

| Option | Finding |
|---|---|
| A queue of lower priority at the origin | On paper. Barriers share the connection, and the lock is held all the same. |
| A pace for starting recorders | On paper. After a pause or a partition, the recorders exist already, and the tree subscribes again by itself. |
| A fixed rate of subscriptions per archiver | On paper. The origin's load would grow with the number of archivers. |
| **Each archiver spreads its subscriptions at an origin over 5 s** | Built. The load is a fixed share of the origin's live work at any size, without coordination. It takes 15 s at a busy origin. A change of the writer is exempt. |
| Archivers never fetch from the window | On paper. What only the other archiver has would lose its second copy, and an origin with a full spool keeps nothing. |
| A busy origin also withholds what one archiver has reported | Rejected. A zone's loss makes origins busy, and can take that archiver's disk. |
| **The origin names what it keeps, and archivers do not fetch that** | Built. One archiver collects it once. It is not reported as stored, so a successor spools it again if the origin is lost. The first version [lost media](#what-may-be-skipped). |
| Collection at a fixed number of bytes a second | On paper. No rate suits both 10 channels and 600. |
| **Collection at 4, 1 or 0.25 times the live rate, by the origin's queue delay** | Built. It never stops, so every recording catches up. The origin returns a delay, and so blocks no report. |
| A buffer of the right size for the headers | 80 µs became 64 µs for a window of small headers. Not kept. |

## What each step gained

Three origins and 200 channels of 0.2 Mbit/s on a busy shared machine, with one run each. Suspensions there vary with the other load: the last build had 116 in one run and none in the next.

| Build | Suspensions | Counted as dropped | Falsely marked | Archiver's MiB, from 120 |
|---|--:|--:|--:|--:|
| Before | 37 | 1,482 | 30 | 470 |
| Paced subscriptions alone, beside a compilation | 66 | 425 | 8 | 337 |
| Also no fetch of what is kept, one timeout for all late segments, and paced collection | 0 | 0 | 8 | 229 |
| Also the two changes below | 116; 0 | 0 | 0 | 236; 229 |

**False marks.** When two archivers had alternate chunks, the one behind the gap read the recording every 16 s, and then waited 8 s as a standby. The other marked the gap after 20 s.
It now reads every 4 s, and a collected chunk does not wait. Since a paced collection can take minutes, a recording also gets no mark while an origin offers its chunks and the archiver has room for them.

**A wrong guess.** The least pace was first that of 25 channels, whatever their size. With 10 channels of 10 Mbit/s per origin, that still caused 5 suspensions. It is now 10 MB/s.

## Result

On a quiet machine, with both builds side by side on their own cores, three runs each. The origins have 150% of their usual CPU time, and the archivers are away for 25 s.
A recording has caught up when the origins' spools are empty and no archiver is 12 s behind. Every listed 240p segment was in its replay, with the same hash, in all runs of both builds.

| Case | Build | Suspensions | Parts committed, % | Dropped; falsely marked | Archiver's MiB | Caught up after, s |
|---|---|---|---|---|---|---|
| 450 channels of 0.2 Mbit/s, killed | d1664eac | 145, 91, 114 | 99.0, 99.8, 98.8 | 11,095 to 15,266; 52 to 214 | 220 to 1,223–1,271 | 29, 67, 29 |
| | Now | 0, 0, 0 | 100.0, 99.9, 100.0 | 0; 0 | 225 to 450–481 | 34, 32, 33 |
| 200 channels, paused | d1664eac | 36, 28, 56 | 99.7, 99.8, 97.9 | 1,234 to 2,144; 24 to 50 | 122 to 531–541 | 55, 57, 29 |
| | Now | 0, 0, 0 | 100.0 | 0; 0 | 124 to 257–266 | 29, 32, 33 |
| 30 channels of 10 Mbit/s, killed | Now | 0, 0, 0 | 99.9 or more | 0; 0 | 179 to 252–333 | 29, 27, 24 |
| 200 channels, no fault | Now | 0, 0, 0 | 99.9 | 0; 0 | 122 to 171–175 | |

The newer build also has other changes of the log and the tree, which were not separated.

## What may be skipped

The first version named as kept what the origin was about to spool, and relied on a successor to spool it again. A full spool broke the first assumption, and a catch-up that outlasted the
window the second: [both lost media](bugs/loss-610-catch-up-loses-recorded-media.md). A pace turns every short dependence on one disk into a long one, so each of them had to go.

| Option | Finding |
|---|---|
| Reserve the spool's room before naming a segment, or withdraw a name | On paper. A write can still fail, and the window can have dropped the segment by then. |
| No skipping | Not run again. Paced subscriptions alone had 66 suspensions above. |
| Copy a chunk once it has waited a few seconds | On paper. It needs another timer, and delays the moment from which archivers may skip. |
| Copy every chunk, and name only those that have their copy | Built. No loss, but archivers fetch the last 7 s, partly from stores, and channels were suspended again. |
| **Also spool after 3 s while no archiver reports a channel** | Built. A chunk has both copies at about the age at which it used to be named. |

The method is that of the table above, with the builds side by side. Every listed segment was recorded, and none was dropped or marked, in all runs.

| Case | Build | Suspensions | Parts committed, % | Archiver's peak MiB | Caught up after, s |
|---|---|---|---|---|---|
| 450 channels, killed | 134ac57b, which loses media | 0, 0, 44 | 100.0, 100.0, 99.9 | 425 to 459 | 43, 36, 44 |
| | Now, with `unattendedSpoolDelay` at 7 s | 0, 38, 53 | 100.0, 99.7, 99.6 | 437 to 478 | 27, 31, 32 |
| | Now | 0, 0, 0 | 99.9 or more | 427 to 484 | 29, 27, 34 |
| 200 channels, paused | Now | 0, 0, 0 | 100.0 | 245 to 248 | 23, 30, 30 |
| 30 channels of 10 Mbit/s, killed | Now | 0, 0, 4 | 100.0, 99.9, 99.6 | 304 to 397 | 28, 31, 47 |

The cause of the last row's 4 suspensions is not established. Its origins had 0.63 cores in all in that run.

## Cost

At a busy origin, catching up takes about as long as the absence, and four times that at a saturated one. With 30 large channels it took 13 s before. Meanwhile a running show's replay does not grow, and
both archivers spool its live chunks. If those fill half of a spool, the gap is marked until its chunks arrive.

An origin whose archivers only lag now copies its chunks too, and an archiver collects both copies. If no peer takes them, as when every peer's spool is half full, the collection has no pace and
can suspend channels.

## What remains

- A second fault can still lose a chunk: an origin does not copy one again after its peer's loss, nor those of an earlier process.
- Spooling and its copy to a second origin have no pace, since nothing else has those records. They take about a sixth of an origin's CPU time while archivers are away.
- An archiver that returns during an outage of the store still fetches the windows that only the other has spooled. Only its subscriptions' pace bounds that.
- A slow disk was tested only in virtual time. An origin now runs up to 16 small writes at once, and still two large ones.
