# HANG-610: Far viewers on a narrow link stop a show in its own region

**Found by** an independent test of the core.

**Symptom.** A region's egress fell to 1.1 Mbit/s behind a queue of 800 ms, with one viewer of 240p in each of two other regions. The viewer in the show's own region had 503 for 25 s,
and 294 to 408 frames were lost. Nobody took over, because the arbiters still heard the writer.

**Cause.** A grant counts for 1 s from its request, and is requested every 100 ms, so the region lease fails from a round trip of 900 ms, or at a retransmission. Two things kept the queue above that.
The lowest rung and the headers had no limit. And each late channel probed further candidates, with eight handshakes per link, which timed out after 2 s and started again.

**Fix.** The lease tolerates the queue, and nothing limits the viewers. So it also holds if other traffic fills the link, and a delay that the product does not cause costs far viewers nothing.

- A writer asks for grants that are postdated by three round trips, and at most 3 s, once its fastest arbiter's round trip is 500 ms, or would be if its growth recurred. It asks for none once replies have stopped for 600 ms and that extension.
- An arbiter postdates its own record by 1.25 times that, and says so in the grant. It then counts as hearing the writer, so a takeover of any release waits. One of an earlier release confirms no extension, and its grant counts for 1 s.
  A restarted arbiter assumes that its predecessor granted the longest extension.
- A log connection to another region does not time out in under four round trips, nor does its TLS handshake.
- Meanwhile the writer keeps its channels through a short lapse of the lease, referrals of far relays, and a late etcd. A successor would be behind the same queue, and each takeover waited 2 to 11 s for etcd.

Runs of 20 to 30 s, two or three at a time on four cores of a busy machine. A cell is the longest interval and the lost frames in the shows' own region.

| Change, cumulative | 1 show, 1.1 Mbit/s, 0.8 s of queue | 6 shows, 2 Mbit/s, 0.8 s | 8 shows, 2 Mbit/s, 3 s, hosts reach all regions |
|---|---|---|---|
| None | 7.2 s, 72 | | |
| Extensions from a round trip of 500 ms | 2.1 s, 0; 0.2 s, 0 | 2.3 s, 0; 0.5 s, 0 | 2.9 s, 0 |
| They start when the round trip grows | 0.2 s, 0 | 0.2 s, 0 | 4.9 s, 30 |
| A short lapse is no stall | | | 2.6 s, 0; 2.6 s, 0; 4.8 s, 54 |
| Referrals move no channel | | | 0.3 s, 0 (three runs); 0.7 s, 0; 22.6 s, 1,182 |
| Timeouts follow the round trip | | | 0.3 s, 0; 0.2 s, 0 |

We first blamed the pauses of 2 s on the lease. It lapsed for only 0.1 to 0.4 s; they were handovers. The last run's writer had lost its connection to etcd, which led to the rule for a late etcd.
The spikes, jitter and steady 460 ms that undid the first fix deliver every part, at most 1.3 s apart.

**Cost.** A region that is lost within an extension is replaced up to 3.75 s later, and so is one whose fence needs an arbiter that restarted in the last 3.75 s. One that can still send adds 3 s more. After 10 s of congestion and a partition, the old region listed its last part at 2.5 s, and the new one its first at 5.9 s (one run). A longest extension of 4 s failed an existing test of that.
The later takeover loses more frames: in an independent test, about 85 instead of 55 in a partition after 300 ms of delay, and 250 instead of 100 after 1 s.

**Not built.** A writer could drop late arbiters through etcd. That write crosses the same queue, and a region that is then lost could not be replaced at all.

**Tests.** `TestFullEgressQueueDisturbsNoChannelOfItsRegion`, `TestSuddenEgressDelayCausesNoTakeover`, `TestReferralsBehindAFullEgressQueueMoveNoChannel`, `TestFenceOutlastsExtendedGrants`, `TestFenceOutlastsTheGrantsOfARestartedArbiter`
and `TestCongestedSeeds`; `TestSilenceTimeoutFollowsTheRoundTrip` and `TestHandshakeTimeoutFollowsTheRoundTrip`.

## What remains

- The lease ends from a round trip of 3.9 s (`TestKnownIssueEgressQueueOfSecondsStopsAChannel`), and no connection opens from 2 s. Whatever needs etcd, such as a real takeover, waits behind the queue.
- Heavy loss. In `TestKnownIssueFarViewersStopAShowInItsOwnRegion`, both directions share 3 Mbit/s. About 6 were sent, a third of them by connections that carry no media, and TCP's backoff silenced arbiters for seconds.
  Alone on four busy cores, the viewer had 87 and 90% of its parts in time, where it had 3%. With two tests on those cores it had 9 and 57%, and with timeouts that follow the round trip 49 and 63%, and a fifth of the failed connections.
  Limiting a backlogged lowest lane to 8 KiB/s beyond a round trip of 700 ms gave 91 and 99% for that one channel, but another writer's lease still lapsed for 12 s, and a far archiver on a slow route would starve. It was not kept.
  It misses its 85% in four of six runs (37 to 94%), and then fails. `TestKnownIssueSaturatedFarLinkStopsAShowInItsOwnRegion` has 2 Mbit/s, where six runs had 11 to 62%, and is expected to fail.
  Replacing the first test with it was rejected in review, because nothing would have tested the wider link.
  A fix must also cut the copies of headers and barriers, the probes and the standby links.
- Arbiters of an earlier release extend nothing, so the protection needs one other region's upgrade. With the fifth release in one or both, a congested region was cut off and fenced in time (one run each).
- Far viewers get nothing while the queue is full, as before.
- A drain waits until an arbiter's extensions have ended. One that is killed instead, and runs an earlier release within 3 s, forgets them. If the writer's region is also cut off in those 3 s, a takeover that counts on that arbiter can start before the writer stops.
  An independent test killed all six far origins and restarted them as e70ce452: timelines overlapped by up to 0.34 s in 2 of 3 runs, and in none of 3 with the same release.
- A sudden 1.2 s of egress delay stopped 3 of 9 shows in their own region for 18 to 27 s, against 9 of 9 before the fix. The host is told `isolated` and leaves, and far takeovers time out.
  Far viewers regained 1 of 9 shows within 14 s, against 6 of 9, two of which had a writer elsewhere already.

## The first fix

It was built and undone. `943d7d68` has it, with both ends in `congestion.go`.

- A parent gives every connection of a link one window once the round trip exceeds 450 ms, from which no edge stays current anyway. It closes a link that is still congested at the smallest window.
- A child drops a new link after the TCP handshake if that took over 450 ms. For 10 s it then admits one link to that region per second, only into an empty queue, and asks the parent to start it with a window.

### Steps

One run of 30 s each, on two cores of a busy machine, with a queue of 800 ms. A cell is the longest interval and the lost frames in the shows' own region.

| Change, cumulative | 1 show, 1.1 Mbit/s | 6 shows, 2 Mbit/s | What `ss` showed |
|---|---|---|---|
| A window from 200 ms above the minimum round trip | 5.0 s, 66 | 7.0 s, 384 | New links took the full queue for their minimum, and had no limit. |
| An absolute threshold | 14 s | 5.0 s or more | Handshakes, and 25 connections at the smallest window. `bytes_sent` also counts what the local queue drops. |
| No link after a slow TCP handshake | 5.0 s, 0 | 4.1 s, 84 | All candidates connected together whenever the queue fell. |
| Links are admitted in turn, and closed at the smallest window | 1.3 s, 0 | 1.5 s, 0 | |
| Slow growth near the congested size, and a window from a link's start | | 1.8 s, 0 | The queue stayed under 570 ms after the onset, and had reached 815. |

A fluid model rejected three simpler rules of growth: by the distance to the threshold, by the time without a queue, and with a rate that follows a short round trip. Each overshot to 850 ms or more.
With the fourth step, 20 shows on 4 Mbit/s had 1.5 s and lost no frame.
With all steps, the original script lost no frame in three runs, with intervals of 0.8 to 1.5 s. The end-to-end test had 3% of its parts in time before the fix, and 94% and 23% in two runs after it, so it still fails at times.

**Cost.** After the link has recovered, far viewers need 4 to 5 s instead of 2 to 3. A parent measures three more connections of each busy far link every 50 ms.
A child of an earlier release admits all links, and a parent of one has no window, so the protection is complete only after the upgrade.

### What that fix left

- **The onset.** A parent learns of the queue only after its delay, and the cluster's own messages (about 750 kbit/s from a region of three origins) slow its draining. With 3 s of queue, 8 shows on 2 Mbit/s paused
  once for up to 4.4 s and lost 18 frames together. With 2 s of queue on 1.1 Mbit/s, before the last step, two paused for 6.5 s and lost 180.
- **Hosts that leave meanwhile.** In that test with 3 s of queue on 2 Mbit/s, hosts reach every region directly. Shows changed writers across the narrow link, origins forwarded uploads, which have no limit,
  and the viewer had 1% of its parts (two runs on an overloaded machine). The run with 23% had only 900 ms of queue, and origins of the other regions took its shows over too. A writer that dropped late arbiters from its lease, as it does silent ones, might prevent both. That was not built.
- **The lowest rung is not shed.** All channels behind the link are late or get 503 together, where some would fit.

### Why it was undone

An independent test of the fix raised the round trip of a wide link from 80 to 600 ms for 1 s. Every far viewer, also of 240p, then starved for 3.6 to 6 s (3 of 3 runs), and for 7 and 18 s if the route
stayed at 300 ms. Without the fix, that costs at most 1 s. A link that the application limits has almost nothing in flight, so the window began near its minimum and grew by 4% a step, and the minimum round trip never grew.
With jitter up to 550 ms, far viewers got nothing for 25 to 46 s, and at a steady 470 ms nothing at all: our guess that no edge stays current beyond 450 ms was wrong, since they play at 520.
A spike needs no overloaded link, and the fix left the old bug in one of its two test runs, so we judged the new bug worse.
