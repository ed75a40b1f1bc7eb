# The history checker: judging promises from outside

## Problem

P1 to P4 are statements about what clients can observe while nodes fail. The seeded simulation tests the protocol, but
not the sockets, the disks, the edge or the wiring between them. A check of the real system must share no reading of the
formats with the server, work across machines, and handle 30 minutes of traffic.

## Decisions

### Rules over a stream, not a search for a linearization

A general linearizability checker such as Porcupine searches over orders of concurrent operations, and needs the whole
history in memory. Here every value names its own position in the log, so there is nothing to search: "a plain reload
is at least as new as anything that anyone had seen when it was sent" is one comparison. The checker merges the files
by time and keeps the newest 64 segments of each channel. Rules that need all the evidence about a segment (copies,
continuity) run when the segment leaves that window.

A 30-minute history of 2.3 million events is 87 MB on disk. Checking it took 51 s of CPU time and 136 MB of memory.

### Two copies: read the files while they exist

| Option | Why not |
|---|---|
| Trust acknowledgements or metrics | They come from the code under test. |
| Read the files after the run | They expire after 20 s. Keeping them by hard links costs 14 GB per 10 minutes of six channels (calculated), and shows nothing about *when* a copy was made. |
| **Follow the files during the run** (chosen) | Each record is reported with the start of the previous scan, at which it was known to be absent. A copy counts only if it was not known to be absent after a client saw the part. |

Scans are 40 ms apart, so a server that advertised 1 ms early would pass on a healthy cluster. The faults supply the
resolution: with two stores paused, the second copy is seconds late.

A scan reads the page cache, and so cannot see a missing `fdatasync`. Two other checks do. After a power loss of every
node, a client fetches the names that were listed just before it. And an audit that *starts* after a power loss covers
the 12 s before its first scan, so on separate machines the files were read before any origin was started again.

### A verdict that names its gaps

The first verdict said "P1 holds" whenever no rule fired. In a large run without store audits, that meant only
unchanging bytes and retrievability. The report now counts the evidence per clause, and says `holds` only if each has
some.

Collecting the files of separate machines was never an option, since they expire. Each origin's machine records a digest
instead: positions and checksums, about 2 kB/s for four channels. That exposed a hole. A record that the scan had seen
in the page cache before a power loss still counted after the loss had dropped it, as soon as both scans were in one
history. Likewise, a restarted auditor reported a late copy again, without the time at which it had been absent. Now a
copy counts only if the scan after a power loss finds it too, and a node's first report decides whether it was in time.

The clause is called "survival of a power loss", not `fdatasync`. Since the store overwrites recycled files with direct
I/O, and neither loop devices nor the virtual disks have a volatile cache, a write survives there without the call.

### A cause for every 404

Each 404 is classified 5 s later, when the playlists that followed it are known: a gap, a part beyond the end of a
shortened segment, an expired name, a channel that is not broadcasting, and so on. One for a name that is listed
afterwards is a violation, because a 404 claims that the name will never exist. In the fault runs, nearly all are
requests that players had sent ahead for parts that became gaps.

### Clocks

Each process records on its own monotonic clock, anchored to the wall clock once. Comparisons within a file are exact.
Comparisons between files give the server a tolerance, 100 ms by default. The rules that need precision (the 600 ms
deadline, one viewer's order) never cross files.

### The observer can be late too

The first runs, on a machine at load 80, showed 7 to 116 late answers each. Three independent clusters were late in the
same second, so the cause was the machine. The recorder now notes every period of 10 ms or more in which its own process
did not run. Such a period is subtracted only if it covers the moment of sending or lasts until the answer is read; one in the
middle of a wait proves nothing. Answers that this excuses are counted as undecided and printed. It did not rescue
those runs, because the edges were starved as well. On otherwise idle machines, the same scenarios had no late answer.

The load generator's players now also record the kernel's receive time, and an answer is timed by that. It belongs to
the last packet of a read, so it is still only an upper bound, and the subtraction remains.

## Proof that it can fail

Unit tests damage a correct history in 32 ways, and require exactly the expected rule. That shows only that the rules
find the bugs that they were written for, so `e2e/injected_bugs_test.go` also edits the real server through a build overlay.

| Bug | Fault that exposes it | Reported as |
|---|---|---|
| Commit after one copy | two stores paused | P1 advertised before two copies |
| No `fdatasync` | power loss of every node | P1 advertised name not retrievable |
| Takeover without sealing | writer, relay and edge killed | P2 number changed meaning |
| New timeline reuses low numbers | two stores, relay and edge killed | P2 playlist went backwards |
| Edge ignores the barrier | edge cut off from the cluster | P3 stale playlist |
| Edge holds requests for 1 s | uplink stall | P3 answered late |
| No gap or discontinuity for a loss | uplink stall | P4 unmarked loss |
| Packager holds frames for 3 s | none | P5 median latency |

**Two of these were missed at first.** With only the writer killed, the missing seal and the renumbering caused no
violation: relays and edges kept their windows and ignored the lower numbers, so the channel froze. The report said that
it did not resume, but no promise was broken. The caches hid the bug until they were killed too. The real scenarios had
the same blind spot, since an edge that survives serves old parts from memory whatever the disks hold. That led to
`scenarios/faults/cold-start.yaml`.

## A rule that was too strict

The checker first required a part's listed duration to equal that of its frames within 2 ms. At 24 and 29.97 frames/s no
whole number of frames lasts 85% to 100% of the part target, as HLS requires, so the packager lists durations that are
less than a frame off. The rule now allows that at those rates only. A lost frame is still caught there, by the decode
times and by the indexes of adjacent parts.

## Each violation, and how requests are timed

This is the state at `27bc0500`.

| | Violation |
|---|---|
| P1 | A part that fewer than two origins' files held when a client first saw it, not counting copies that a power loss dropped; a 404 for a name that is listed later, or for the playlist of a broadcast that continues; two bodies under one name; a segment that differs from its parts; a 404 within 16 s of a name's listing, or no 200 in that time after a node loss; a listed name that fails at one edge for 8 s, except in and just after a fault other than a drain or the loss of one origin |
| P2 | A playlist behind one that the viewer had seen, or a plain one behind any viewer's; a display or discontinuity sequence that goes back; a number that falls under a URL that names its stream, however much later; a number whose timeline, date, duration, discontinuity number or gap mark differs between playlists; rungs with different frames in one part |
| P3 | An answer after 600 ms; a 200 without the requested part; a playlist behind one that anyone saw 600 ms before the request; a 503 without its headers or reason; any other status for the next part of a live channel, except a 410 for a stream that has had a playlist; a 410 without one of its causes; a 401, 403 or closed connection at an edge that then serves the same viewer |
| P4 | Bytes that no encoder sent; a repeated frame; a jump of frames or a change of session without a mark; a delta frame after a mark; silence, except in and up to 5 s after a fault of the host's uplink; over ten parts in a row without the encoder's audio; a date over 0.5 s from the capture time; a part 2 s after a revocation; 2 s of 503 after a confirmed end; an acknowledged cue that is never listed, starts over 0.5 s from its request, or runs after its confirmed end |
| P5 | A median latency above 3 s, or a median stall ratio of 1% or more |
| P6 | With `cluster.archivers` and faults, the replay of each rung is downloaded after the run: a listed part that is absent or a gap, has other bytes, or is repeated or out of order; a confirmed cue, or its end, that the history lacks |

Below `/cdn/`, no answer is timed, any 5xx is a retry-later, and so is a 404 with `Retry-After` for a request with `attempt`. A blocking playlist may be 2 s older for each of
`--cdn-tiers`, and a deletion explains errors for that much longer.

The store files are scanned every 40 ms, and again after each power loss. A listing that is less early than that shows only while
stores are paused, as in `TestCheckerReportsInjectedBugs`. The tested disks have no volatile cache, so
`fdatasync` itself is tested by the simulation and by `TestWriteToARecycledFileFlushesTheDisk`.

On Linux, requests are timed by the kernel's record of their packets, so a stalled client does not make an answer late. The kernel
dates only the last packet of a read. If a stalled client reads two responses together, or cancels a request, the wait therefore
counts only until the stall began. No answer is judged while its edge is stopped, or
while its connection is in TCP's backoff after a partition; the player's move to its backup edge is timed instead. A fault's recovery
ends once parts have flowed for 3 s, and its target has passed. A later outage has the same target, from its own start. The outages of a host that replays a trace count for no other fault.
