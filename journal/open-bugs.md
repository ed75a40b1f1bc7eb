# What the open bugs would take

Each line belongs to one row of the [known issues](../docs/known-issues.md), in the same order. It summarizes the entry that it links, and adds no measurement.

| Basis | Meaning |
|---|---|
| Attempt | A fix for this remainder was built, and failed, cost too much or was undone. |
| Argument | The entry reasons about it, and nothing was built. "No fix" means that two cases which need different answers give the nodes the same input. |
| None | It has not been analyzed. |

## Lost data

| ID | Case | A fix would take | Basis |
|---|---|---|---|
| LOSS-601 | Clock from the boot | An outside clock. [No fix](bugs/loss-601-deletion-without-evidence.md#a-single-clock) exists without one. | Argument |
| LOSS-602 | Undone date range | [Listing no change before etcd has it](bugs/loss-602-undone-date-ranges.md), which delays every deal and stops deals without etcd. | Argument |
| LOSS-604 | Mount point | [The operator's confirmation](bugs/loss-604-absent-store-is-empty.md) in every upgrade with a `file://` store, until which nothing is recorded. | Argument |
| LOSS-606 | Full zone | [Committing nothing](bugs/loss-606-slow-write-leaves-one-zone.md) meanwhile. No placement has a third choice. | Argument |
| LOSS-608 | Failed link | [A second path that is always open](bugs/loss-605-region-cannot-carry-its-shows.md#what-remains), at twice the traffic between regions. Ending the detour is not analyzed. | Argument |
| LOSS-609 | Spooled again | A new writer needs [its predecessor's reports from the archivers](bugs/loss-609-restarted-origin-keeps-collected-chunks.md). Guessing could delete a cue's only copy. | Argument |
| LOSS-609 | Long gap | [More than 86,400 reserved numbers](bugs/loss-609-long-gap-is-not-filled.md#what-remains), which a wrong clock would reserve too, or renumbering, which caches forbid. | Argument |
| LOSS-610 | Long suspension | [Spare capacity, or an unbounded backlog](bugs/loss-610-brief-suspension-loses-frames.md). The single runs are not analyzed. | Argument |
| LOSS-611 | Lost region | [A copy in a second region before each listing](bugs/loss-611-edge-drops-parts-of-a-lost-region.md#what-remains): one more round trip per part, and every rung on the far link. | Argument |
| LOSS-611 | Earlier archiver | The archivers' upgrade. [No filter at an origin reaches it](bugs/loss-611-second-region-loss-drops-listed-parts.md#what-remains). | Argument |
| LOSS-613 | Waiting cues | [An unbounded queue, or writes to etcd](bugs/loss-613-encoders-cues-are-dropped.md) that the limits exist to prevent. | Argument |
| LOSS-613 | Restream | [No exact fix](bugs/loss-613-relay-failure-interrupts-a-restream.md): neither protocol says what a target has played. Only a process that exits is replaced at once. | Argument |
| LOSS-613 | Stall in a pause | [Its cause](bugs/loss-613-stall-within-a-pause.md), which is not traced. | None |
| LOSS-613 | Assumptions | [No fix](etcd-witnesses.md#what-remains) for restored witnesses. [Keeping a still's pictures](deferred-pictures.md#reversed) gave them false dates. | Argument; attempt |

## Security

| ID | Case | A fix would take | Basis |
|---|---|---|---|
| SECURITY-601 | Reused name | [Requiring `vaselka_channel`](bugs/security-601-token-without-a-channel-id.md), which stops backends that omit it, or keeping every name, at 1.5 GB a year. | Argument |
| SECURITY-601 | Recovery without the store | [Making takedowns and recoveries wait for the store](bugs/security-601-recovery-lifts-later-restrictions.md). Outputs need a copy that edges cannot read. | Argument |
| SECURITY-601 | Forgotten key | [Remembering every revoked key](bugs/security-601-key-revoked-after-a-mistaken-restore.md#what-remains) of a restored channel, without a bound. | Argument |
| SECURITY-603 | CDNs | [A prefix for private channels outside `/cdn/`](bugs/security-603-takedown-misses-downloads-and-caches.md#still-open), which breaks existing distributions, and a purge at each vendor. | Argument |
| SECURITY-603 | Pages | [A check each second](bugs/security-603-recipes-keep-a-suspended-show.md) by playing viewers too. Varnish would have to authorize again after a wait, which is not analyzed. | Argument |
| SECURITY-603 | Cut-off relay | [Stopping restreams in each outage of etcd](bugs/security-608-remaining-defaults.md). | Argument |
| SECURITY-605 | Power loss | [A hook for etcd's outgoing connections](bugs/security-605-earlier-control-node-writes.md), which it lacks. | Argument |
| SECURITY-606 | One client | A `viewer_id` for everyone. [Shares by address](bugs/security-10-budgets-of-one-client.md) broke four promises, and no fix keeps them. Forged SRT handshakes have no key to check. | Attempt |
| SECURITY-606 | Cache misses | [Redirecting or refusing media with a query](bugs/security-606-one-client-takes-the-service.md), which slows or stops players that send CMCD there. | Argument |
| SECURITY-606 | Cached 503; forged reports | The first is the vendor's setting. [Bills from the CDN's logs](bugs/security-606-forged-usage-reports.md): a bound per address undercounted honest viewers. | Argument; attempt |
| SECURITY-608 | Certificates | [Refusing shared certificates](bugs/security-608-remaining-defaults.md), which stops clusters at their upgrade; a protocol that tolerates lying origins; a sidecar or a StatefulSet per pod. | Argument |
| SECURITY-608 | Cut-off nodes | [Stopping shows in each outage of etcd](bugs/security-608-remaining-defaults.md). | Argument |
| SECURITY-608 | SRT; ffmpeg | [No fix](bugs/security-608-remaining-defaults.md) for stock SRT encoders. Confinement without Landlock is not analyzed. | Argument; none |

## Wrong answers

| ID | Case | A fix would take | Basis |
|---|---|---|---|
| STATE-601 | Far bids | [Awaiting every control node](bugs/state-601-bids-between-regions-are-refused.md#what-remains) cost each bid 50 ms, and 430 ms in a stall of a link. A wrong clock on an asymmetric path has no fix. | Attempt; argument |
| STATE-601 | Repeated bid | Requiring `sequence`, since [arrival cannot order a retry](order-of-updates.md). That would refuse existing backends. | Argument |
| STATE-602 | After the show | [A broadcast's ID in each bid](bugs/state-602-repetition-after-a-cue-has-left.md#after-the-show), and request IDs that outlast the show. | Argument |
| STATE-602 | Pending revocation | [A repetition that continues the confirmation](bugs/state-602-restriction-stays-pending-between-regions.md), with proof that nobody has lifted the restriction. | Argument |
| STATE-602 | Repeated caption | [The request's arrival at the writer](bugs/state-602-caption-repeated-into-a-pause.md#what-remains), and a memory of dropped captions that outlasts a takeover. | Argument |
| STATE-603 | Labels; CDN viewers | [A copy of each change in the archive](bugs/state-603-labels-of-an-unwritten-show.md#what-remains), and [the CDN's logs](bugs/security-606-forged-usage-reports.md). | Argument |
| STATE-603 | Stall | [An archive that deducts the overlap itself](bugs/state-603-new-timeline-bills-a-stall-twice.md#what-remains). A rule on dates billed too little. | Attempt |
| STATE-603 | Superseded writer | [The same](bugs/state-603-superseded-writers-parts-are-billed.md), for either order of two timelines' uploads. | Argument |
| STATE-603 | Replay usage | [A disk on each edge, or its writes to the store](bugs/state-603-drained-edge-loses-replay-usage.md). | Argument |
| STATE-603 | Webhook | [A write at each planned end](bugs/state-603-late-webhook-has-later-labels.md), or trust in two clocks. The lower totals, 14 s for 15 in an independent test, are not analyzed. | Argument |
| HANG-610 | Lowest rung | Shedding whole channels at a far link. [The entry](bugs/hang-610-pass-through-show-blocks-a-far-link.md) has no design for it. | None |
| HANG-610 | Full queue | [Limits on headers, barriers, probes and standby links](bugs/hang-610-far-viewers-stop-the-home-region.md#what-remains) too. A window per link and a limit on the lowest lane both failed. | Attempt |
| HANG-610 | Slow writer | [A message that says whether a store's arbiters answer late too](bugs/hang-610-late-arbiters-keep-an-unreachable-writer.md). | Argument |
| HANG-610 | Fence | [The arbiters' upgrade](bugs/hang-610-far-viewers-stop-the-home-region.md#what-remains). | Argument |
| MEDIA-601 | Ranges at a router | [Refusing them all](bugs/media-601-resumed-and-slow-downloads.md), which stops players that read in bounded ranges. No answer is right for both kinds of client. | Argument |
| MEDIA-601 | A stall's gaps | [Ranges that are more than one run of numbers](bugs/media-601-clip-in-a-stall-starts-gray.md), in clips and playlists. | Argument |
| MEDIA-602 | Unrelated encoders | [Decoding both streams](bugs/media-602-switch-repeats-frames.md) to align them. Hashes of pictures misaligned slates. | Attempt |
| MEDIA-602 | Forgotten backup | [No fix](bugs/state-607-reconnection-after-an-end.md) but the operator's `rotate-key`. | Argument |
| MEDIA-602 | Late primary | [An encoder's clock, or a switch back](bugs/media-602-late-primary-stays-on-the-air.md). A switch by the queue replaced healthy primaries. | Attempt |
| MEDIA-603 | Dates after a switch | [An encoder's clock, or a declared delay](bugs/media-602-switch-repeats-frames.md). No fix exists without. | Argument |
| MEDIA-603 | No clock; restart | The same. After a restart, the successor would have to [measure the former writer's node first](bugs/media-603-dates-jump-at-a-takeover.md), which explains one of the two runs. | Argument |
| MEDIA-603 | Caption on gaps | [Holding or repeating the caption](bugs/state-caption-repeated-in-a-backlog.md#what-remains), which loses or doubles others. | Argument |
| MEDIA-603 | Pause in a ladder | [One resume time for all rungs](bugs/media-603-early-picture-before-a-pause.md#what-remains). A limit for each rung lost pictures. | Attempt |
| MEDIA-604 | Shaka Player | [A lead-in of gaps](bugs/media-604-clips-and-replays-in-players.md), which shifts other players' times. `EVENT` stopped it at the playlist's end. | Attempt |
| MEDIA-604 | Seeks | [Joined segments](bugs/media-604-groups-fail-in-upgrades.md), served one release before they are listed, and paced. | Attempt |
| MEDIA-604 | Last gaps | [A query for the final playlist](bugs/media-604-growing-replay-shrinks.md#what-remains), which changes playlists that caches hold. | Argument |
| MEDIA-604 | Filled gap | Not analyzed. [Only the URIs](bugs/media-604-renamed-segments-outside-browsers.md) have been made stable. | None |
| STATE-606 | Early value | [Playlists that say what their oldest revision has changed](bugs/state-606-price-precedes-its-frame.md), or hiding the lot, which costs deal reach. | Argument |
| STATE-606 | Chromium's client | A change in that client, which [repeats segments if playlists have dates](bugs/media-282-native-client-repeats-segments.md). A cue needs them. | Argument |
| MEDIA-605 | Falling numbers | [No fix](bugs/media-5-numbers-after-reclamation-and-restore.md) below 2^31 without `stream`. Two other margins failed in a model. | Attempt |
| MEDIA-605 | Returning ID | [A writer that unlists a broadcast which a deletion has ended](bugs/media-605-final-playlist-lowers-numbers.md#what-remains), whatever the catalog has by then. | Argument |
| MEDIA-606 | Restream after a stall | [A paced output that skips only to a keyframe which it has](bugs/media-606-restream-gains-a-stall.md). Dropping up to a predicted keyframe lost on-time media, and targets timed out. | Attempt |
| MEDIA-607 | Marks | [Comparing the minima of long windows](bugs/media-607-false-marks-and-rung-changes.md), with marks up to 8 s late. One long window hid losses. Late audio would need [later parts](bugs/media-607-audio-follows-its-part.md). H.265 is not analyzed. | Attempt |
| MEDIA-607 | Drift | [A discontinuity at each correction](audio-holes.md): one every four minutes for a clock that is 100 ppm slow. | Argument |
| MEDIA-607 | Unwatched rung; Chromium | [Encoding every rung, or a discontinuity for all viewers](encoder-effort.md). [Segments of at least 1 s](bugs/media-282-native-client-repeats-segments.md) worked, but not for video that passes through. | Argument; attempt |
| MEDIA-607 | Untraced findings | A reproduction. [Three runs](bugs/media-13-unexplained-violation.md) gave none for the first. | None |
| STATE-607 | Usage without etcd | Not analyzed. | None |
| STATE-607 | Idle edge | [A finished upgrade](bugs/state-607-idle-edge-lacks-a-final-playlist.md). The changed format is not analyzed. | Argument |
| STATE-607 | Hosts after an end | No fix for [the order](end-order.md) or [the reconnection](bugs/state-607-reconnection-after-an-end.md). | Argument |

## Overload and scale

| ID | Case | A fix would take | Basis |
|---|---|---|---|
| HANG-601 | Onset | [Queues that are ordered by audience](shedding-signal.md#what-remains), for which Go's scheduler has no priorities. | Argument |
| HANG-601 | Cut-off edge; drain | [More connections](overload-order.md#what-remains) during a shortage. A faster drain [suspended channels](bugs/drain-suspends-channels.md). | Argument |
| HANG-601 | Starved origin | [An encoder that asks the successor](bugs/starved-origin-keeps-channels.md#what-remains) while it keeps its connection. | Argument |
| HANG-601 | Paused writer; host | Shorter timeouts, which [bring needless takeovers back](steal.md#how-long-to-wait). [Keeping the encoder during the query](bugs/hang-601-slow-query-restarts-a-takeover.md) gained little. Telling the host is not analyzed. | Attempt |
| HANG-601 | Cost of a suspension | [Fewer wakeups and messages](shedding-signal.md#what-a-suspended-channel-costs) per suspended channel. Skipping ticks gained nothing measurable. | Attempt |
| HANG-602 | First stop | [No fix](bugs/hang-16-takeovers-at-the-onset-of-an-overload.md) within 800 ms; a timeout of 1.2 s still had takeovers. A referral would have to name its child. | Attempt |
| HANG-602 | Later stall | The same. [Announcing more of each stall](steal.md#what-remains) left as many takeovers. | Attempt |
| HANG-602 | Starved control nodes | [A takeover without etcd](bugs/promise-178-control-nodes-without-cpu-time.md) that still allows only one writer. | Argument |
| HANG-602 | Late confirmation | [Limits on reads, watches and handshakes](etcd-admission.md#costs-and-what-stands-in-the-way) may help. One of the two delays is not traced. | None |
| HANG-602 | Whole log states | [Separate keys](mass-takeover.md#what-was-not-built), and [one lease key per process](region-arbiters.md), with both forms written through an upgrade. | Argument |
| PROMISE-601 | Zone's loss | [A larger reserve, or joins on other cores](one-turn-per-connection.md#what-stands-in-the-way). Each lower weight for new connections cost deal reach. | Attempt |
| PROMISE-601 | Crowd | [A weight that rises only after new connections have waited](one-turn-per-connection.md#what-stands-in-the-way). Equal weights kept 91%, and failed with 11,000 viewers. The full interface is not analyzed. | Attempt |
| PROMISE-602 | Late answers | [No fix](bugs/promise-1-late-answers.md) for a process that does not run, or for bytes in a remote queue. [First events](one-turn-per-connection.md#the-late-answers) need a deadline. The soak is not analyzed. | Argument |
| PROMISE-602 | Starved edge; nginx | More CPU time: [the edge gives up bitrate](starved-edges.md) to keep its deadlines. A fix for nginx is not analyzed. | Argument; none |
| PROMISE-602 | No CDN secret | Not analyzed. Only the secret identifies a cache. | None |
| PROMISE-602 | CDNs; long holds | [Lifetimes of under a second](cdn-responses.md), which `Cache-Control` cannot express. Without `hold=long`, each stock player reaches an edge whenever a part is late. | Argument |
| PROMISE-602 | Moved viewers | [Keeping every viewer on a starved edge](starved-edges.md), which then never gets less load. | Argument |
| HANG-603 | Archivers | [A prefix of reviews per shard](bugs/hang-603-janitor-scans-the-catalog.md), which the fifth release does not list. | Argument |
| HANG-603 | Long history | [Paging](bugs/hang-603-history-in-memory.md), which changes the API, and a cache that counts bytes. | Argument |
| HANG-603 | Revoked viewers | Not analyzed, only measured. | None |
| PROMISE-603 | Full size | [More than 2,048 cores](where-the-time-goes.md#what-stands-in-the-way); both runs with that many were invalid. One worker per edge raised the worst second, for a sixth of the bitrate. The other goals have their own entries. | Attempt |

## Other hangs and broken promises

| ID | Case | A fix would take | Basis |
|---|---|---|---|
| HANG-604 | Two regions | [No fix](region-loss.md#the-fence): the third cannot tell that from being cut off. The pause and `POST /end` are not analyzed. | Argument |
| HANG-604 | Lost arbiters | Not analyzed. Each change of arbiters [rewrites every state](region-arbiters.md). | None |
| HANG-605 | Witnesses; two members | [Giving up the protection from old disks](etcd-witnesses.md). `node remove` [without a quorum](bugs/hang-293-retiring-one-of-two-control-nodes.md) is not analyzed. | Argument |
| HANG-605 | Full disk | [etcd in a child process](bugs/hang-605-full-disk-stops-a-control-node.md). Thresholds on free space stopped whole quorums. | Attempt |
| HANG-607 | Sockets | [A probe that always opens a connection](bugs/hang-17-player-stays-in-backoff.md), such as a WebSocket. More sockets only moved the limit. | Argument |
| HANG-607 | Chromium's client | [Attaching only early in a segment](bugs/hang-154-native-client-and-long-keyframe-intervals.md) would narrow it. Attaching one rung kept viewers at 240p. | Attempt |
| HANG-607 | Stock players | [Weaker P1 to P4](bugs/promise-4-playlists-and-stock-players.md), or changes in those players. | Argument |
| HANG-607 | CloudFront | Not analyzed. It needs a test on an Apple device first. | None |
| HANG-607 | Far edge | [A redirect to a near edge](bugs/hang-441-listed-parts-behind-a-narrow-link.md), or listing only what has arrived, which breaks P3. | Argument |
| HANG-607 | Weights; lost UDP | Not analyzed. | None |
| HANG-608 | Store without etcd | [No fix](bugs/hang-9-no-resumption-without-etcd.md): a restarted store that renewed the lease broke P3. A longer reserve after a recovery lowered numbers. | Attempt |
| HANG-608 | A day without etcd; all stores lost | [A larger reserve of numbers](bugs/hang-9-no-resumption-without-etcd.md), which only moves the limit. No node can tell lost stores from cut-off ones that still serve. | Argument |
| HANG-608 | Firewall | [A read before each seal](bugs/hang-608-regional-takeover-seals-without-etcd.md), with which a kill took 620 ms instead of 400. | Attempt |
| HANG-608 | Lost record | [The log's decision that it is lost](bugs/hang-80-lost-record-blocks-playlists.md). A timeout made edges disagree. | Attempt |
| HANG-608 | Short segments | [Keeping closed generations by their duration](bugs/loss-restarted-holder-proves-an-early-end.md), not by their count of segments. | Argument |
| HANG-608 | One origin | [A second kind of writer](bugs/hang-162-one-usable-disk.md), without a generation. | Argument |
| HANG-608 | Isolated edge | [Deletions that take 17 s](bugs/hang-130-isolated-edge-refuses-media.md) instead of 2. | Argument |
| HANG-608 | Silent cluster | [No fix](bugs/hang-608-silent-cluster-disconnects-hosts.md) without an ingest node in another zone. The one refusal has no log. | Argument |
| HANG-609 | Another authority | [No fix](bugs/hang-609-restore-revokes-another-authority.md): that backup names none. | Argument |
| HANG-609 | Rollback | [Trust in one wall clock](bugs/hang-609-recovery-undoes-grants.md#what-remains), which could lift a takedown. | Argument |
| HANG-609 | Dropped key | [A secret in that backup](bugs/hang-609-key-that-was-added-again.md#what-remains), or hashes of valid keys where edges can read them. | Argument |
| HANG-609 | Mistaken restore | [A record outside the channel's value](bugs/hang-609-recovery-undoes-grants.md#what-remains), which could lift a takedown that the fifth release repeats. | Argument |
| HANG-609 | Readmitted viewer | [An exact identity of the restored backup](bugs/hang-609-restore-revokes-a-readmitted-viewer.md#what-remains). Its time admitted revoked viewers. | Attempt |
| HANG-609 | Own tokens | [No fix](bugs/security-601-token-without-a-channel-id.md): they equal the other channel's. A warning is not analyzed. | Argument |
| PROMISE-604 | Stall ratio | [A lower lowest rung](bugs/promise-2-stall-ratio.md). Two searches of the player's settings failed. | Attempt |
| PROMISE-604 | Fairness | A signal that tells a shared queue from a dip. [Six designs](player-crowd.md) missed the goal on most links. | Attempt |
| PROMISE-605 | Arbiters | [No fix](bugs/promise-3-failover-times.md): a shorter wait broke P3, and a shorter lease stopped channels. | Attempt |
| PROMISE-605 | Drain | [Its cause](bugs/promise-264-slow-drain.md), which is unknown. | None |
| PROMISE-605 | Other failovers | [Spare CPU time and quick syncs](bugs/promise-3-failover-times.md) for a kill. The other three are not analyzed. | Argument; none |
| PROMISE-605 | Stalling origin | [More needless takeovers](steal.md#how-long-to-wait); six settings were compared. | Attempt |
| PROMISE-605 | Regions | [A takeover without etcd's leader](bugs/promise-605-regions-miss-their-time-targets.md#what-remains); a shorter timeout missed the target too. The recipe needs [shorter waits](bugs/promise-605-hlsjs-recipe-stops-in-a-silent-region.md). The outliers are not traced. | Attempt |
| PROMISE-605 | RTMP uplink; backup | [Transcoding at each silence](capture-time.md#why-a-step-of-2-s-in-delay-still-misses-its-target), which an origin cannot do. The backup's 0.1 s and the restream are not analyzed. | Argument |
| PROMISE-606 | Recipes | [Kubernetes 1.30](bugs/promise-606-deleted-router-is-unready-early.md), and the kubelet's `singleProcessOOMKill`, which a chart cannot set. | Argument |
| PROMISE-607 | Pages | Not analyzed. | None |
| PROMISE-609 | Rollback | [A new lease whenever the members' releases change](bugs/promise-609-resumed-leader-revokes-leases.md). | Argument |
| PROMISE-609 | Upgrade | The same. | Argument |

## Checks

| ID | Case | A fix would take | Basis |
|---|---|---|---|
| CHECK-601 | Checker | Not analyzed. | None |
| CHECK-602 | Measurements | [Repeating them](bugs/check-602-late-generator-counts-as-valid.md) on idle cores. | Argument |
| CHECK-603 | Extended suite | The fixes of HANG-610, PROMISE-601 and PROMISE-605. | Argument |
| CHECK-603 | Weak tests; platforms | An exemption only for fenced timelines, regular runs with more seeds, and the devices and vendors. None was tried. | None |

## Unconfirmed

Independent tests of the last fixes saw these, and did not repeat or trace them. They may be bugs, or faults of those tests.

| Lead | Evidence |
|---|---|
| Chromium's own client got `DEMUXER_ERROR_COULD_NOT_PARSE` at a seek in a repaired growing replay. | 4 of 5 runs on d8a342b5, and 0 of 2 on ecf6602c. With only such clients, 0 of 12 on 5dc8b727 and on ecf6602c, where one stayed at 0. |
| After a transcoder's restart, 2 s of silence had its discontinuity one keyframe late. | Once, on saturated cores |
| A restarted control node needed 48 s to become ready. | Once, on saturated cores |
| An edge that had been cut off for 35 s answered 503 until 5.3 s after the partition's end, against a target of 4. | Once, on busy cores |
| Listed parts got timeouts or 503. | 20 requests of one run, whose recorder was late for over half of the time. An earlier run had 139. |
| Two stalls of a host, each with a reconnection, were billed 62 s for 58. | One pattern of eleven, also on ecf6602c |
| A restarted relay needed 35 s to become ready. | With 150 to 300 ms of jitter on another region's egress. ecf6602c needed over 60 s. |
| Four transcoded parts had no audio. | One run of faults with ingest nodes of the fifth release |
| A transcoded MP4 of 1 frame a second, with B-frames, kept 6.2 of 16 s of its audio over HTTP. | One run each on 5eb32800 and its parent |
| A backup stream's lag, measured against an earlier primary, still applied 10 s after that had restarted and the show had changed its region. | One run of random faults |

Those tests ran no wrong wall clocks, and judged no time target in their random faults.
