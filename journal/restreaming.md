# Restreaming: outputs are cursors in a relay's window

## Problem

A seller streams to several platforms at once. An output must survive a failover with at most one reconnection, a slow target must delay nothing, and the URL comes from an API
client, so it must not reach the cluster's own network or show its key.

## Decisions

The options were compared on paper, and only the chosen ones were built.

**Relays send.**

| Node | Why not |
|---|---|
| The ingest node | It has frames before they are committed, so an output would not be what was broadcast. Native hosts have no ingest node, and every move of a host would reconnect all targets. |
| The writer | Each takeover would reconnect, and a target's bytes would compete with commits. |
| A new role, or the archiver | A deployment would need another process before the feature works. |
| **A relay** | It already has every rung in memory, follows takeovers, hears of a takedown with each barrier, and passes demand to the transcoder. |

**No ffmpeg.** A process per target would have the key in its arguments, resolve the name again after the guard had judged it, and need a copy of the stream through a pipe. The frames only change their container.

**No queue.** Each output is a position in the immutable window, so a slow one holds no memory and needs no policy for overflow, other than a skip at 10 s.

**The RTMP client is the server's reader.** The library's client decodes AMF0 of any depth, so a target could overflow a relay's stack, and its errors quote the server's description, which can have the key.

**A control node assigns, and the assignment stays.** Rendezvous hashing needs no state, but moves an output back when its relay returns, which is a second reconnection. A relay that claimed outputs in
etcd would wait 6 s for a lease, and need the right to write webhooks. Control nodes already have each relay's reports, which end with its process. The assignment names a boot ID: a relay that restarted
just before its outputs moved would otherwise connect, and be displaced.

**Gaps become gray.** Platforms end a stream after some seconds without media, and a host may be away for minutes.

**Backups omit outputs.** A backup is a response of the API, and the key is never returned. At first nothing said so, and a recovery lost every output without a sign.
A backup now lists them without keys, and both commands report that. Encrypting the URLs would need a secret that all control nodes share and that outlasts their disks. An admin token can be rotated, and `ca.key` is on no node.

## Measurements

One run on three shared cores, with ffmpeg as an RTMP and an SRT target. The time is until the target had written the start of a new file, which includes 0.5 s of its probing.

| Fault | Reconnections | RTMP | SRT |
|---|---|---|---|
| Kill or drain the writer; kill the control node | 0 | | |
| Drain the relay | 1 | 0.53 s | 0.91 s |
| Kill the relay | 1 | 2.65 s | 6.41 s, of which the listener needs 3 s to give up the old connection |

## What failed

A relay that was cut off from the control nodes, but not from the writer, kept its outputs. A target that prefers the newer connection got 10 in 25 s from that relay and its successor, and a deleted
output was still sent after its deletion had been confirmed. Stopping whenever etcd is silent would end all outputs with etcd's quorum. Each barrier now says whether the writer reaches etcd,
and a relay stops once the writer has done so for a lease's duration longer than itself.

The SRT library retransmits without pacing. A listener that reported all packets as lost every 20 ms made a relay send 205 Mbit/s for a rung of 5 Mbit/s, for as long as it liked.
Retransmissions now have a budget, beyond which the connection fails.

The first version took a keyframe with another SPS in band for the sign that a transcoder had not started the rung yet, and its unit test agreed. On a running cluster the target got 30 pictures of 72p before 240p,
because such a rung has the lower rung's init section. The converter now compares the SPS's size with the ladder's.

## What a target sees in each fault

This is the state at `27bc0500`.

| Event | The target |
|---|---|
| The writer or an ingest node fails or drains, or a new timeline starts | Keeps its connection |
| The relay drains | Reconnects once, within a second |
| The relay fails | Reconnects once, after about 3 s, or once a control node that failed with it has been replaced, which takes 6 s more. Media is lost or repeated around the reconnection. |
| The relay is cut off from the writer | Reconnects once, when that has lasted 6 s |
| Another target is slow or down | Is not affected. One that accepts nothing for 15 s is disconnected, and so is an SRT listener that requests retransmissions at over four times the bitrate and 20 Mbit/s. |
| etcd has no quorum | Keeps its connection, and can reconnect. No output starts, changes or moves. |
| The relay is cut off from the control nodes, but not from the writer | Gets a second connection from another relay after about 3 s. The first relay stops 6 s after the cut, and until then can reconnect, or send a deleted output. If the writer lacks etcd too, it stops once it reaches its successor. |
| The channel is suspended or deleted | Is disconnected within 2 s, and gets none of the media that waited for it |
