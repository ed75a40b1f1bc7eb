# Journal

One entry for each design decision: the problem, the options with their figures, the choice, and the wrong guesses. An
entry's figures belong to the commits that it names. [`docs/`](../docs) has the current ones.

[`bugs/`](bugs) has one entry for each bug, and [what the fixes cost](cost-of-the-fixes.md) together is measured separately.
[Open bugs](open-bugs.md) says what each remaining fix would take, and lists the unconfirmed leads.

| Subject | Entry | Question |
|---|---|---|
| Whole system | [Baseline](baseline.md) | What did the first complete pipeline achieve? |
| | [Where the time goes](where-the-time-goes.md) | How does the main job run at full size? |
| | [Earlier measurements](earlier-measurements.md) | What did earlier releases measure that has not been repeated? |
| | [Peak load](peak-load.md) | What did each large run break? |
| | [System cost](system-cost.md) | What does a long tail cost, and what do batches and timer slack save? |
| | [Many channels](many-channels.md) | How many small channels survive the loss of a zone on one machine? |
| | [Many machines again](scale-after-the-redesigns.md) | What did the redesigns do on hosts that withhold CPU time? |
| | [Helm chart](kubernetes.md) | Which workloads and upgrades are safe on Kubernetes? |
| Regions | [Loss of a region](region-loss.md) | What fences a lost region, and how does a takeover use a distant etcd? |
| | [The cost of an arbiter](region-arbiters.md) | Why does one arbiter's failure rewrite every state, and what limits that? |
| | [Viewers](region-viewers.md) | How do viewers and media get around a lost region or link? |
| | [Timeouts for listed parts](listed-part-timeouts.md) | Why did an edge leave such requests unanswered? |
| | [Moving hosts](moving-hosts.md) | How do hosts and shows change their region? |
| | [Real sites](real-sites.md) | Do the results hold on separate machines? |
| Confirmed state | [The order of updates](order-of-updates.md) | Which bid is the last, without synchronized clocks? |
| | [Confirmed history](confirmed-history.md) | How does the history follow the confirmations through a new timeline? |
| | [Access while sending](access-while-sending.md) | How does a takedown reach a response that its client does not read? |
| | [Client shares](client-shares.md) | Who yields when an edge's clips, thumbnails or queues are full? |
| Ingest | [Encoder adapters](encoder-adapters.md) | How do RTMP and fragmented MP4 become frames? |
| | [Normalizer](normalizer.md) | What happens to pauses, jumps and changes of format? |
| | [Classifier](classifier.md) | Who decides what is a frame, a pause or a loss? |
| | [Capture time](capture-time.md) | When was a frame captured, if it arrives late? |
| | [Ingest isolation](ingest-isolation.md) | When does an ingest node release its hosts? |
| | [SRT receiver](srt-receiver.md) | When is a packet delivered, and what does a viewer see when the uplink is too slow? |
| | [WHIP](whip.md) | How does a browser's stream enter, and how does it reconnect? |
| | [WHIP bitrate](whip-bitrate.md) | Who chooses a browser host's bitrate and resolution? |
| | [Transcoder](transcoder.md) | How does one rendition become a ladder that survives crashes and overload? |
| | [Pacer](pacer.md) | Why does the transcoder hold decoded pictures? |
| | [Encoder effort](encoder-effort.md) | Which rungs are encoded, and with how many bits and cores? |
| | [Remaining levers](remaining-encoder-levers.md) | What else lowers the bits of a large channel? |
| | [Rate factors](rate-factors.md) | Which scaler and which rate factor does each rung get? |
| | [Backup streams](backup-streams.md) | When does a second encoder take over? |
| | [Audio holes](audio-holes.md) | How is lost audio told from a clock that drifts? |
| | [Deferred pictures](deferred-pictures.md) | What happens to the pictures that a still overtakes? |
| | [Ingest failover](ingest-failover.md) | How does an encoder follow its writer? |
| | [Part boundaries](part-boundaries.md) | Where do parts and segments end? |
| | [Loss marking](loss-marking.md) | When is media lost, and how are frames dated? |
| Storage | [Replication](replication.md) | Why generations and seals, and not Raft? |
| | [Store format](store-format.md) | How are records laid out on disk? |
| | [Numbered fields](numbered-fields.md) | How do headers and messages gain fields? |
| | [Data path](origin-data-path.md) | Where do a commit's time and an origin's CPU go? |
| | [Channel cost](channel-cost.md) | Why does a channel wake an origin only for its records? |
| | [Placement](placement.md) | Who chooses a channel's stores? |
| | [Fencing](fencing.md) | How soon may a writer be replaced, and how do numbers keep rising? |
| | [Collapse](collapse.md) | Why did an overload sustain itself, and what is shed first? |
| | [Steal](steal.md) | When is a slow origin worth a takeover? |
| | [Order of an overload](overload-order.md) | What bounds the work for a channel that cannot be served? |
| | [Shedding signal](shedding-signal.md) | What tells a shortage of CPU time from stalls? |
| Delivery | [Fan-out tree](fanout-tree.md) | How does an edge find its parent, and know that it is current? |
| | [Far edges](far-edges.md) | BBR or QUIC, and what does a narrow link shed? |
| | [Cost of a channel in the tree](fanout-channel-cost.md) | What is sent per pair of nodes, and what per channel? |
| | [Retention](retention.md) | When do a name's 16 s start? |
| | [Routing](routing.md) | Which edges serve a channel? |
| | [Regions](regions.md) | Where is a broadcast stored, and what does a distant etcd cost? |
| | [Router snapshot](router-snapshot.md) | How does a router select among 1,000 edges without blocking? |
| | [Playlist shape](playlist-shape.md) | What does a playlist list? |
| CDNs | [Responses](cdn-responses.md) | What may an ordinary cache share? |
| | [Audience](cdn-audience.md) | How are viewers counted behind a CDN? |
| | [Player](cdn-player.md) | When does a player leave a pathway? |
| Recording | [Archive](archive.md) | How do two archivers write one recording? |
| | [Replay](replay.md) | How are replays, clips and thumbnails served, and what do they cost live viewers? |
| | [Origins' spool](origin-spool.md) | Who keeps what no archiver has? |
| | [Catching up](archive-catch-up.md) | How do archivers return without stopping live channels? |
| | [Replay usage](replay-usage.md) | How are replayed seconds counted once? |
| | [Restreaming](restreaming.md) | Which node sends a show to other services? |
| Edge | [Requests](edge-requests.md) | How is a held request answered? |
| | [Server](edge-server.md) | Why an event loop, and not `net/http`? |
| | [Overload](edge-overload.md) | What does a full edge refuse, and what does it send first? |
| | [Bitrate ceiling](bitrate-ceiling.md) | How does an edge shed bitrate before viewers? |
| | [Measured admission](measured-admission.md) | What does a viewer cost, and whose congestion is it? |
| | [Handshake threads](handshake-threads.md) | What happens when a zone's viewers reconnect to busy edges? |
| | [Starved edges](starved-edges.md) | Why did a host that withholds CPU time cost deal reach? |
| | [Bitrate at peak](peak-bitrate.md) | Why did a zone's failure or a crowd take most of the bitrate? |
| | [One write per round](one-turn-per-connection.md) | Why did a small shortage of CPU time delay parts by over a second? |
| | [Interface window](interface-window.md) | How does an edge stay on time on a full link without a configured rate? |
| | [Next part](next-part.md) | Why is a playlist update one tag? |
| | [Slowest 1%](edge-tail.md) | What delays the end of a burst? |
| | [Send queue](send-queue.md) | Can a playlist wait behind media on a slow link? |
| | [Link detection](link-detection.md) | Is the edge's link full, or are its viewers slow? |
| | [Saturation](edge-saturation.md) | Why did a busy edge answer late, and collapse? |
| | [Watched rungs](watched-rungs.md) | What do a channel, a session start and an unknown name cost? |
| | [Deadlines](edge-deadlines.md) | Why were answers late on busy machines? |
| | [TLS records](tls-records.md) | Why does each response end its record? |
| | [Record layer](record-layer.md) | Why our own AES-GCM, and what limits a core now? |
| | [Scheduler](deadline-scheduler.md) | In which order does a worker do its work? |
| | [Benchmark](edge-benchmark.md) | How is the edge compared with other servers? |
| Control plane | [etcd client](etcd-client.md) | How do caches stay current when members fail? |
| | [Role certificates](role-certificates.md) | How is each role limited in etcd and on peer services? |
| | [Node certificates](node-certificates.md) | How is a certificate bound to a name, and revoked? |
| | [Health](health.md) | How are failed nodes and viewers without a picture found? |
| | [Scale](control-plane-scale.md) | What do 1,000 nodes cost? |
| | [Shared reads](coalesced-reads.md) | What do 20,000 channels cost etcd and the admin API? |
| | [etcd election](etcd-election.md) | Why does a killed leader cost 50 ms? |
| | [etcd admission](etcd-admission.md) | Why does an overloaded etcd keep confirming reads and takeovers? |
| | [etcd witnesses](etcd-witnesses.md) | Why can old etcd data neither vote nor answer? |
| | [Zone loss](zone-loss.md) | Who must learn of a takeover, and what waits after many at once? |
| | [Mass takeover](mass-takeover.md) | Why does a member take over, with one write, and why are writes batched? |
| | [Confirmed changes](confirmed-changes.md) | Why does nothing that was revoked, sold out or ended come back? |
| | [Access fails closed](access-fails-closed.md) | Why does no node serve a private channel without a token, whatever its settings and its view of etcd? |
| | [Ended window](ended-window.md) | How does an ended broadcast stay retrievable for its whole window? |
| | [End order](end-order.md) | Does a connection belong to a broadcast that has ended? |
| | [Deals](deals.md) | Where does a running deal live? |
| | [Auctions](auctions.md) | How do 20 updates a second fit playlists and etcd? |
| | [Takedown](takedown-and-revocation.md) | How do suspensions and revoked viewers reach every edge? |
| | [Copy of access](access-copy.md) | How does a recovery learn the restrictions that followed its backup? |
| | [Webhooks](webhooks.md) | How does an event survive the failure of its sender? |
| | [Event outbox](event-outbox.md) | Who owns a broadcast's phase and its events? |
| | [Named streams](named-streams.md) | Why does no playlist URL from a router show a lower number? |
| Players | [Fetching](player-fetching.md) | What is requested, and when? |
| | [Deal reach](player-deal-reach.md) | Where do missed frames come from? |
| | [Crowds](player-crowd.md) | How do thousands of players share one link? |
| | [Server delay](player-server-delay.md) | How does a player tell a late edge from a congested link? |
| | [Upstream delay](player-upstream-delay.md) | How does a player learn the delay from the writer to its edge? |
| | [Stock players](stock-players.md) | What do other players need during an absence or a drain? |
| | [Switching](player-switching.md) | Which parameters matter, and should edges steer a crowd? |
| | [Source delay](player-source-delay.md) | How much margin does the deadline need? |
| | [Retry budget](player-retry-budget.md) | When does a player race or leave its edge? |
| | [Weak links](player-weak-links.md) | What did the reference mix hide, and what does bitrate cost? |
| | [Limits of deal reach](player-reach-limits.md) | What is left between the player and the ceiling, and does hedging help? |
| | [Outages](player-outages.md) | What delays the picture after an outage, and does a warm backup help? |
| | [Swipes](swipes.md) | What is prefetched, and when does a swipe stay on its edge? |
| | [Browser sockets](browser-sockets.md) | How does Chromium get a second socket to an edge? |
| | [Port](player-port.md) | How do two players stay identical? |
| | [Baselines](player-baselines.md) | How are other players compared fairly? |
| | [Watch page](watch-page.md) | How does hls.js leave a failed edge? |
| | [Captions](captions.md) | How does timed text reach every player at no cost to other shows? |
| | [Page state](page-state.md) | How do the pages show only confirmed state? |
| | [Browser player](browser-player.md) | How do real viewers get the Go player's decisions? |
| | [First visit](first-visit.md) | What does a shopper with an empty cache lose, and where? |
| | [Media element](media-element.md) | How is a `<video>` moved when seeks and changes of rate stop its picture? |
| | [Stock player tuning](stock-player-tuning.md) | What do hls.js and Shaka Player reach with their best settings? |
| Test equipment | [Synthetic encoder](synthetic-encoder.md) | How does a receiver know the right bytes? |
| | [Load generator](load-generator.md) | How does one machine run thousands of players? |
| | [Peak load of the first release](peak-load-first-release.md) | What did its largest runs measure? |
| | [Valid runs at peak](valid-peak-runs.md) | What keeps a load generator on time, and how are shards sized? |
| | [Shard density](shard-density.md) | Why did generators fall behind while cores were idle? |
| | [TCP model](tcp-model.md) | How cheap can a faithful model of TCP be? |
| | [Packet shaper](packet-shaper.md) | How is the kernel's TCP shaped? |
| | [History checker](history-checker.md) | How are the promises checked from outside? |
| Verification | [Fault testing](fault-testing.md) | How are faults injected, and what did they find? |
| | [Merge gate](merge-gate.md) | Which tests decide a merge, and how do they share a machine? |
| | [Uplink scenarios](uplink-scenarios.md) | Why did the scenarios miss false dates and undone changes? |
| | [Independent check](independent-check.md) | What did a check that started from the documents find? |
| | [Rolling upgrade](rolling-upgrade.md) | How do origins of two versions share a channel? |
| | [Feature timing](feature-timing.md) | What do recordings, lists and commands cost at sizes that nobody tuned on? |
| | [Soak](soak.md) | What grows in an hour of channel churn? |
