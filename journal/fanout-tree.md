# The fan-out tree: one mechanism for freshness, failure detection and finding the writer

## Problem

An edge must receive each committed record once, must know at every moment whether it is current (P2 and P3), and must
find another parent when its own fails. Relays and edges do not watch the channels' etcd keys, because 1,000 watchers
of 2,000 changing keys would make etcd traffic grow with the product of the two. After a writer is killed the whole
pipeline has 200 ms to resume, so finding the next writer may take only a few tens of milliseconds.

## Decisions

### Barriers double as probes

The starting design had three mechanisms: a 100 ms heartbeat for liveness, a read barrier for freshness, and some way
to locate the writer.

| Option | Why not |
|---|---|
| Heartbeats decide liveness | A backlogged relay sends heartbeats on time, so a second rule is needed anyway. At 600 edges with 20 links of 2 connections, 100 ms heartbeats are 240,000 messages/s in each direction (calculated). |
| Subscribe to a second parent when the first is late, and keep the winner | It doubles an edge's inbound traffic exactly when the cause may be that the edge is overloaded. |
| Origins notify waiting children when etcd shows a new writer | It needs a third kind of state at origins, and still needs a retry when that origin fails too. |
| **Send the same barrier to other nodes** (chosen) | A barrier is about 40 bytes. An origin that is not the writer answers with the writer's name, and a relay holds the barrier until it has found the writer. The node that passes becomes the parent. |

A channel is in trouble when its parent's last satisfied barrier started more than 400 ms ago, or when the connection
fails. Heartbeats remain only to remove dead connections, at 500 ms.

**A wrong first version.** Trouble was first measured on the window's confirmation, from whichever parent. The
simulation showed that after a pause of the writer, 18 of 20 seeds had no subscriber at the new writer 100 ms after
its election. The probe passed at the new writer with a position that the window had already reached, the window
counted as confirmed, and so the relay no longer considered itself in trouble and kept its dead parent. A parent is
now judged only by the barriers that it passed itself (`route.healthyAt`); all 20 seeds pass.

### The barrier's ID is its start time

A child sends the reading of its monotonic clock, and the parent echoes it. The child then needs no table of
outstanding barriers and no timeouts for them, and a late answer is harmless: it proves freshness as of that reading.
A relay answers a child only from a barrier that it started strictly after the child's arrived. Removing that rule was
at first not detected by the simulation, because all simulated barriers took 2 to 6 ms and so almost never straddled a
commit. With a fault that delays barriers by up to 1 s, the same mutation fails 67 tests.

### No barriers on demand

A plain playlist request must wait for a barrier that started after it. Starting one for each such request would save
100 ms on average, but would tie the origin's load to the join rate. Edges therefore send one every 200 ms, and relays
forward at most one per 50 ms, whatever the number of edges and viewers. Our player avoids the wait by naming a
position in the past on its first request.

### Headers are pushed, old payloads are pulled

A playlist needs the headers of 6 s of records, about 30 kB. The payloads of the 16 s window are 20 MB at the full
ladder. Pushing the window in order would delay a cold channel's first playlist by 110 ms on a 1.5 Gbit/s link, and
when an edge inherits 100 channels at once, by up to 11 s (calculated). So a subscription delivers all headers in one
message, and the child fetches payloads newest first, with channels taking turns and four fetches outstanding per
parent. That bounds what is queued ahead of a live record to about 1 MB, without a rate setting.

The first version fetched the whole window. A zone-loss rehearsal on virtual machines (96 channels, 9 edges) showed the
cost: the routers add a third edge to most channels at once, each of which pulled 20 MB per channel while the origins
were busy with takeovers, and the edges' heaps doubled on machines where the first touch of a page is slow. A
subscriber now fetches the last 3 s (3.8 MB) unasked, and older payloads when a request names them. Such a request
waits for the fetches from the newest missing record back to its own.

### Windows merge by union

Every record in the tree is committed, and positions increase across timelines. A window is therefore a sorted set,
and records from any parent can be merged in any order. A change of parent needs no agreement about where the last one
stopped. Expiry counts media time, not clock time, so all replicas hold the same records, and the names of an old
timeline stay retrievable for exactly one retention period of the new one.

### Who skips the relay

An edge cannot know whether a channel is small. The writer does: it reports in each barrier result whether it has room
for a direct subscription (fewer than `--direct-edge-limit` edges). An edge that is choosing a parent takes that offer.
Asking origins first would cost each cold subscription two more connections, and most would be refused.

**A wrong first version.** The writer made no offer once a relay carried the channel, an edge never left a working
relay, and an edge left the writer whenever its window was 400 ms late. That was a ratchet. In a zone loss with 500
channels on 60 machines, the writers' records were late for a few seconds, so their direct edges moved to the relays,
which added a subscriber to each slow writer. The two surviving relays went from about 20% and 45% CPU to over 80%,
with their machines' networks saturated, and the edges never came back. Now an edge stays with a writer whose barriers
pass, the offer ignores relays, and the edges of a small channel probe an offered writer once a second and return to it.

### Probing must not spread an overload

A channel in trouble first rotated its probes through all relays, one every 100 to 200 ms, and after 300 ms an edge
could subscribe at the writer without any bound. With 3 relays neither rule did harm. On 240 machines with 251 relays,
350,000 viewers played normally until a flash crowd made about 480 edges subscribe to one channel in the same second.
Within 20 s no viewer of any channel was playing, and nothing recovered. The machines' tunnels were at 86 to 94% of one
core, and even a relay that carried almost nothing used half a core.

The likely chain, which the simulation reproduces in its two parts: edges that the first relays answered late fell back
to the writer together and saturated its machine; the other channels on that machine became late; each of their edges
opened two TLS connections to another relay on every probe, and each probed relay did the same to origins; that made
more machines late. Now probes rotate among two candidates, plus one for each 4 s of trouble, an edge's probes slow down
to one a second, fallback starts after 1.5 s, and a writer accepts at most 16 fallback edges while relays are registered.

### A crowd of edges

When a cold channel gained 150,000 viewers, deal reach fell to 86.5% for a second. A player's own start does not explain
that: on a local cluster, 60 viewers with a 60 ms RTT started in 0.31 to 0.39 s (median) on a cold channel, and in 0.32 to
0.34 s on a warm one. So the simulation was given a 15 ms handshake and 1 Gbit/s of spare link per node, with 125 origins
and 125 relays. An edge is ready when it is confirmed and has 12 payloads, which takes 0.11 s if it is alone. Edges
arrive within 200 ms. A cell is the median and the worst time, from the worst of three seeds.

| Change, cumulative | 125 edges | 375 edges | Queue on a relay's link | Writer's children at 375 |
|---|---|---|---|---|
| Degree 32 | 1.04, 1.77 s | 1.87, 4.26 s | 380 ms | 17 |
| Degree 20 | 0.69, 1.54 s | 1.76, 3.96 s | 195 ms | 23 |
| The random jump is kept until a parent has delivered | 0.78, 1.43 s | 1.26, 2.35 s | 195 ms | 26 |
| **The refusal says how many relays to skip** (chosen) | 0.68, 1.37 s | 0.82, 1.50 s | 195 ms | 28 |
| Two outstanding fetches per parent, not four | 0.65, 1.05 s | 0.73, 1.57 s | 117 ms | 34 |

- The random jump after a refusal never grew. It was reset as soon as the edge had a parent, which is before the
  refusal arrives, so edges walked the relays one at a time, and each step waited behind that relay's backfill.
- Two fetches would halve the rate of backfill on a long path, for little gain.
- A relay first counted refusals for 5 s. Edges that came five at a time then jumped at random, and gave the writer 35
  children. Counting for a minute gives 26.
- What remains is bytes: 20 edges need 0.48 s of a relay's link for 12 records each. A new viewer needs only the lowest
  rung, 3% of those bytes, so fetching by rung would be the next step.

These are simulated figures. The dip on real machines was not traced to these causes.

### Candidates in different zones

Probes rotate among two candidates. In one channel of nine, both were in the zone that was lost. Killed processes refuse
connections and are skipped, but a zone that is cut off is silent, so the search waited for its third candidate. The
order now alternates zones. Simulated for such a channel, from the election of the next writer to the edge's confirmation:

| Fault, and duration of the takeover | Rendezvous order | Zones alternate | New links, with zones alternating |
|---|---|---|---|
| Killed, 0.4 s | 30 to 45 ms | 30 to 45 ms | 26 |
| Killed, 3 s | 90 to 970 ms | 40 to 100 ms | 109 |
| Silent, 0.4 s | 5.7 to 6.0 s | 55 to 85 ms | 6 |
| Silent, 3 s | 3.1 to 3.4 s | 295 to 495 ms | 9 |

The links beyond those of the silent case are attempts on killed nodes, which cost no handshake. A link is two connections.

### Small packets

Calculated for a machine with 22 subscriptions, each to a different parent, and as many children: barriers, their results
and heartbeats are 260 messages/s sent, and the writers' confirmations with their stores at most 440 more. With TCP
acknowledgements that is of the order of 1,000 packets/s, against a limit of 25,000, so they were left as they are.

### Memory

An edge allocates each record afresh. With five channels it took 200 to 550 page faults a second, and 200 to 300 with
`GODEBUG=madvdontneed=0` (one run each). Reusing payloads would need reference counts across windows, responses and
socket queues, where a mistake serves wrong bytes, so it was not built.

### Explicit states

The choice of parent was implied by 20 fields. It is now five states, a `route` that each change of parent replaces, and
a `search` that outlives it. Each channel has a timer in a heap, where every event used to visit all channels.

The rewrite showed why a pause of all relays was slow. Probes had backed off to 750 ms by the time that origins became
eligible, so the first one came up to that much too late. It now comes on time, and goes to the first locator. The longest
age of a confirmation, as the median and the worst of 60 simulated seeds:

| Fault | Before | After |
|---|---|---|
| Relay killed | 238, 301 ms | 238, 301 ms |
| Relay paused | 482, 513 ms | 482, 515 ms |
| Relay backlogged | 482, 511 ms | 482, 511 ms |
| All relays paused | 2,306, 2,690 ms | 1,959, 1,961 ms |
| 375 edges subscribe at once (time until ready, 2 seeds) | 810, 1,470 ms | 805, 1,595 ms |

On real processes, `relay.yaml` passed with parts at most 574 ms apart. In `etcd-outage.yaml`, the pause of all relays took
1,998 and 1,851 ms instead of 3.6 s; both runs were invalid by their timer delay.

### The edges of a failed relay

A zone loss cost more on 250 machines than on 18, and one thing that grows is the largest channel, which needs one relay
on 18. The edges of every failed relay asked the channel's first relay, which was full, and then walked on. Each step is a
connection, a barrier and a refusal.

The simulation has 250 origins and relays, a takeover of 150 ms, and five seeds. A cell is the longest time from a
record's commit to its arrival at any surviving edge, in ms, with the writer lost; and with the writer surviving.

| Change, cumulative | 9 edges | 40 | 120 | 375 |
|---|---|---|---|---|
| Before | 118; 23 | 205; 41 | 444; 214 | 722; 464 |
| A relay takes up to twice its degree of edges that already have a window | 118; 23 | 127; 41 | 255; 194 | 606; 229 |
| **An edge starts its search where its refusals had led it** (chosen) | 118; 23 | 127; 41 | 362; 126 | 407; 151 |

The median edge is unchanged, at 60 to 130 ms with the writer lost. Keeping each edge on a relay of its own zone would
remove the search after a zone loss, but triple the relays of every channel with a few edges. It was not built.

## The resulting rules

This is the state at `27bc0500`.

**Subscriptions.** A child receives the headers of a channel's window, and then each new record. It fetches older payloads on request. A relay takes all rungs, or
from a far writer those that its edges take. An edge takes the lowest, and any other for 3 s after a request for it, so the first viewer of a rung
waits for one round trip to the parent. A child that does not keep up is disconnected.

**Shape.** A writer serves up to `--direct-edge-limit` edges itself, so that a small channel skips the relay. Other edges take the first relay with room in the
channel's rendezvous order, which starts with their region and alternates zones. A relay serves one channel to at most 20 edges, the square root of the number of edges,
or twice its share of them, whichever is most. It keeps as much room again for edges whose parent has failed.

**Retention.** A name stays for 16 s from its first listing. An edge counts that time from when it is confirmed. A writer
cannot know when its edges are, so it and its stores keep a record for 17 s after it has left the playlist.

**Freshness.** Each edge starts a **read barrier** every 200 ms, in one message per parent for all of its channels. The barrier travels to the writer, which answers with its last
committed position once two stores have confirmed that no takeover has sealed them. An edge serves a playlist only if it has reached the position of a barrier that
started within the last 600 ms. A relay sends at most one barrier per 50 ms for all of its children. The answer also says whether the channel is private.

**Connections.** A child has one connection to each parent, and a second for barriers while media delays them by over 100 ms. Far links have more.

**Change of parent.** Relays and edges do not watch channels in etcd. They find a parent by sending barriers to
candidates: an origin that is not the writer names the writer, and the node that passes becomes the parent.

A silent channel or a lack of CPU time starts no search, because probes add load. A child also moves, without a gap, when its relay drains or a nearer parent has room.

## A worked failure: a relay is paused

1. Its edges receive nothing, and their barriers go unanswered. They keep serving what they hold.
2. After 400 ms the relay is **suspect**. Each edge probes two other candidates, and after 1.5 s the origins too.
3. Another relay passes a barrier that the paused one has not. The edge adopts it 50 ms later, and fetches what it has missed.
4. If that takes longer than 600 ms from the last good barrier, the edge answers `503 unconfirmed` meanwhile, and players try their backup.
5. The relay resumes with old answers in its sockets. They belong to barriers that started too long ago, so they confirm nothing.
