# Playlist URLs that name their stream

## Problem

[MEDIA-5](bugs/media-5-numbers-after-reclamation-and-restore.md) had four cases in which a playlist's numbers fell, and an argument that no margin can cover them: a recovery on
empty disks knows only its backup and the clock, and hls.js needs discontinuity numbers to stay small. `scenarios/faults/new-timeline.yaml` showed one as four violations of P2.

## The URL ends instead

A router lists `{rung}.m3u8?stream=ID`. The ID is the channel's ID plus an epoch, modulo 2^20. A recovery adds a random amount to the floor's epoch, and a restart of the
discontinuity numbers adds 1. Within an epoch the existing rules make both numbers rise, so a URL follows its channel into later broadcasts. An edge answers 410 for another stream.

These options were compared on paper:

| Question | Chosen | Rejected |
|---|---|---|
| Where does an edge learn the stream? | From the high bits of the newest record's timeline. No message or header changes, and a record cannot be served under the wrong name. | The barrier's result: a successor serves its predecessor's end, which may be another stream's. |
| Path or query? | Query. Released players already pass `swipe` on, and no proxy's path rule changes. Media paths name the stream through their timeline. | A path element, which rendition reports would inherit for free. Edges now render those for each form of the URL. |
| What ends a URL? | 410 | 404: caches give it to all coalesced requests. `EXT-X-ENDLIST`: the playlist would need numbers, which the edge cannot know, and players would stop for good. 503: it never succeeds. |
| One stream per broadcast? | No | Stock players would not follow a channel into its next show. |

Costs: a stock player that could have outlasted a recovery must now reload `index.m3u8`. A timeline has 44 random bits instead of 64. Two recoveries choose the same stream once in a million.

## A lost timeline adds 10, not 4,800

Names alone would have needed a checker that compares discontinuity numbers only within a stream, and URLs without a name would have gained nothing. The scenario's fall had a cause of its own: without
etcd, a writer could add one discontinuity per segment up to its sequence limit, so a takeover had to assume 4,800.

| Option | Result |
|---|---|
| Reserve 16 in etcd | Tried earlier. Without etcd, a channel stopped at its encoder's 17th restart. |
| Reserve 512, and a margin that grows with the logarithm of the backup's age | On paper it passes the scenario, whose backup is a minute old, and no repeated recovery from a backup of a day. |
| Ask a restarted member for the numbers on its disk | An old copy of the disk would give a wrong bound. |
| **Stay within 8 of a number that etcd or every member has** (chosen) | Any member that kept running bounds the lost timeline. No message and no write is added while all members keep up. |

Without etcd the lease already needs every member. The first version counted a member's *synced* records, so a channel without etcd stopped after 8 further discontinuities if one member
answered but could not sync. The previous release went on there. The bound needs only a running member's memory, so every append and probe now carries the writer's newest number,
and acknowledgements and reports return it. `TestDiscontinuitiesNeedNeitherEtcdNorEveryDisk` stopped at 8 before that change.
If every member has restarted, the bound is still 4,800, and the stream's name covers that case.

## Results

`new-timeline.yaml`, unchanged, on three cores of a shared machine. The numbers are the highest before the second recovery, and the first after it.

| Build | Violations | Discontinuity numbers | Longest interval at a viewer in a recovery |
|---|---|---|--:|
| The previous release | 2 of P2 | 52,284, then 42,732 | 3.0 s |
| Streams and the reserve | None | 42,708, then 42,742 | 46 s |
| With 410 in the players, two runs | None | 42,710, then 42,740; 42,698, then 42,726 | 3.5 s; 3.2 s |

The wrong guess was that players needed no change, because every fourth attempt of a failover asks the router. They back off between attempts, so a recovery cost some of them 14 s more, and others missed the 17 s between the two recoveries altogether. A 410 now
sends them to the router at once. Released players keep that delay, which a 404 would have avoided, at the price of a way to poison caches that lack `stream` in their key.

A player core that stays open through a recovery whose media sequence numbers are lower gets the new URL, but waits for its old position. In Chromium, the watch page
showed RECONNECTING for the 30 s of the test, with the previous release too. The browser `Player` now starts a session whenever its core requests another stream. Two triggers do not work: a 410 is missed
if the router is asked first, and a successful response never comes, because the old position is too far ahead. The picture must be cleared too, or the page stays at BUFFERING.
The Go player has no such wrapper, and at first waited for its caller. It now restarts its session when a router names another stream.

## The checker

All of its rules on numbers are unchanged, and still compare a channel's playlists across streams. A new one allows no fall under a named URL, even long after an end. A 410 is accepted only for a named
stream, and only after a deletion, a restore, or an end once some channel's discontinuity number has reached 500,000.

The first version of that exception was too wide. It accepted a 410 after any end, although a URL must follow its channel into the next broadcast. After one restore it also accepted
410 forever for a stream that never had a playlist, as from a router that lists a wrong ID. Its test passed only through that second gap, because the fixture's URL had two question marks.

## The resulting rules

This is the state at `27bc0500`.

One to two minutes after an ended broadcast's last parts expire, the origins forget the channel and a control node deletes
the key. The key's sequence limit is merged into one **floor** for the whole cluster, the key `floors/logs`, and every new log starts
above that floor. `channel restore` raises the floor to at least 10,000,000 above the limit in the backup, and each existing log's next timeline starts above it too.
It raises nothing in a cluster that still has the backup's numbers, and the same etcd or one of its channels.
A lost timeline skips the numbers up to its limit. The limit is therefore only 4,800 ahead for the first 172,800 numbers after a recovery, so that a second recovery
from the same backup, whose margin grows with the backup's age, starts above them.

Discontinuity sequence numbers continue in the same way, but stay small, because hls.js spends time in proportion to them. A writer sends no record whose
number is more than 8 above one that etcd or every member knows. Members learn it from probes, even if their disks have failed.
The loss of a timeline therefore adds about 10 if one member has kept running, and otherwise up to 4,800.
A restore continues them above the backup's, with a margin of a thousandth of the media sequence number.

Wherever a number could fall, the channel starts a new stream, and the playlist URLs of the old one end:

| Cause | Why the numbers can be lower |
|---|---|
| A recovery from a backup | It knows neither what followed the backup, nor the numbers of an earlier recovery. |
| A broadcast starts after the discontinuity number has exceeded 500,000 | That number starts at 0 again. Channels that have no key at that time get a new stream too. |
| A channel is created under a name that was used before | etcd may have been lost in between. |
