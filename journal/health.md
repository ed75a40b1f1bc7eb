# Health

**Problem.** A dead node left the list with its lease, so a cluster without edges looked healthy. A host whose origin died was
blamed for it. A viewer without a picture reports no stall, so such channels were `ok`.

## Failed nodes

| Option | Finding |
|---|---|
| Each control node remembers expired leases | Not built: it forgets at a restart, and a lost machine often has a control node. |
| Control nodes write a record at each expiry | Not built: three writers race with each other and with a removal. |
| **The node writes a key without a lease in its registration's transaction, and deletes it in its drain's** | No further Raft proposal and no race. A node that is stopped while etcd is down is listed as down. |

A new writer cannot know why its encoder is missing. Control nodes therefore follow which process reports each host's
connection, and blame it if it stopped before the connection left its report. That is in memory only: a control node that starts
after the failure blames the host until the broadcast ends.

## Viewers without a picture

Comparing routers' joins with edges' starts would need no player's help, but a prefetch is a join without a start, and a CDN hides
starts. It was not built. Players report their viewing time and the part of it that was on time. Times add up across edges and
routers, which sets of session IDs would not.

The first version counted a report in the period of its arrival, up to 10 s. With every edge's URL broken, Chromium showed as 0.18
viewers after 12 s, and health stayed `ok` for the test's 30 s: the player backs off to 8 s and asks the router every fourth time.
More frequent reports would load the routers during an outage, so a report's time is now spread over the following periods. The
count lags by about one such interval, in both directions.

A player that sent its session ID once a second counted as two or three viewers over HTTP/1.1. Keeping the ID per connection did
not help, because some connections never carried it. Every playlist request now has it.

## A control node that starts during an outage

A control node remembers which node held each host, because a writer cannot tell a failed ingest node from a host who left. One
that restarted during the outage had no such memory, and blamed the host.

| Option | Result |
|---|---|
| The ingest node names itself to the writer, which reports it | Not built. It changes the native protocol, and is lost in a takeover, which a host on a failed origin always causes. |
| Control nodes write the cause to etcd | Not built. One failed ingest node would cause three writes per show, and the keys would need reclaiming. |
| Control nodes put it into their own status reports, which their peers already receive | Chosen: 15 lines, and no write. Each node still drops an entry on its own evidence, so none circulates for ever. |

The cause is still lost if all control nodes restart at once.

For up to a second, such a node also listed every node as unreachable, because it answered before the first reports had arrived.
A state `unknown` would have reached every client of the API. The node instead answers 503 until each node has reported or timed
out, and the command-line client then tries the next control node.

## The writer records why a session ended

The control nodes' memory of the hosts' connections kept failing. A control node that was paused while a host returned and left blamed the cluster, and one that started after an isolation blamed
the host (STATE-271). Each fix had added a flag and a time window to a guess from two nodes' reports.

Now the node to which a host connects names itself in the hello, and reports why the connection ended. The writer puts both into each record, and its status report. `host_tracker.go` and the
control nodes' exchange of stopped nodes are gone. A session without a recorded end is the cluster's fault if its process no longer reports, and is `unknown` otherwise.

| Where the cause is kept | Result |
|---|---|
| The log state in etcd | Not built. A native encoder changes its node in every takeover, which would add writes to an overload. |
| The ingest node's status report | Not built. It is lost when that node restarts, and says nothing about native encoders. |
| **Each record's header** | Chosen: about 35 bytes a record, no write, and a successor has it. A writer that dies within 1.5 s of an end, before its next gap, loses the cause. |

| How it reaches the writer | Result |
|---|---|
| In the finish message | Not enough: an isolated node has no connection, and that is the case that matters. |
| **In a hello of its own, which is repeated for up to 3 minutes** | Chosen for ingest nodes. Like a request for an end, it can start no broadcast. A forwarder of a native encoder sends one message on its open connection instead, so a reconnection costs no extra handshake. |

With every ingest node drained, nothing had failed, so the page showed no fault and blamed the host. A host that left through an ingest node cannot return while none is up, so that is now the cluster's
fault, as it is without an edge.

## Irregular frames

Health took every long interval at the writer for the host's, also when the node's own ffmpeg had stalled (STATE-291). The host's node now measures the longest interval of its input and of its output,
in one report and on one clock, and the first stage that has half of the writer's interval gets the blame. Comparing only the writer's report with the node's input was not built: the reports are up to 1.25 s apart,
so the start of each stall of an uplink would have been the cluster's. That time is now `unknown`. A stopped camera made the transcoder look late, because its newest picture only aged; its figures now omit missing
video, and the age of the newest picture is a finding of its own.

## What one report weighs

This is the state at `27bc0500`.

An edge limits a connection's time on time, and its missed time, each to the time
since its first report. So a false report weighs at most as much as one viewer in either direction. Health and alerts count one stall in 2 s for
each viewer at a client address, and one in 8 s from an address without a viewer.

## Each condition

This is the state at `27bc0500`.

| Health | Condition |
|---|---|
| `offline` | The channel has no broadcast. |
| `cluster` | The writer does not report, a commit takes over 0.3 s, or no edge or no router is up. |
| `cluster` | No frames arrive, and the node that held the host's connection has stopped, was cut off from the origins, or could not transcode the stream. The same holds if that was an ingest node and none is up. |
| `host` | That node has reported that the host left, or sent invalid input. |
| `unknown` | No encoder is connected, and no node has recorded why, as when a native encoder stops during a takeover. |
| `host`, `cluster`, `unknown` | Frames reach the writer over 0.5 s apart. The host's node measures them as they enter and leave it, which names the host, the transcoder or the path to the writer. Until its report shows the interval, the health is `unknown`. |
| `cluster` | An edge has been unable for 1 s to confirm that it is current. If the same is true of its relay, the reason names the relay. |
| `host`, `cluster` | The host sends audio but no picture for 3 s, or frames that cannot be decoded. The uplink or the transcoder is over 0.5 s behind, the transcoder drops frames, the ladder is incomplete, the SRT latency is too high, or keyframes are too rare. |
| `network` | Over 5% of viewers have had no picture, over 5% of their reports show a stall, or deal reach is under 75%. A small audience must show a larger share of problems to count. Check the edges' public URLs and network links, and any CDN. |

The last row uses the reports that players have attached to their requests in the last 8 s, in the
standard CMCD format. A player that sends no CMCD is not counted. A stock player counts as having no picture if it reports that it is
starting up (`su`) for over 2 s.

In a cluster of over 300 nodes, control nodes take fewer reports, and a silent node can show as `up` for up to 5 s.
