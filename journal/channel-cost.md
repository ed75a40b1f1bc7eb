# What a channel costs on the origins

## Problem

A channel cost three origins 0.018 cores and 62 MiB, and a third of that CPU time even without viewers and with a fiftieth of the bytes.
[Earlier attempts](origin-data-path.md) had aligned probes and removed processors, and gained little. In a profile of unwatched channels, half of the samples
were in the Go scheduler and the kernel's wake-ups. A record crossed about 20 goroutines, and a channel had 30 reads of frames, 20 writes to its encoder and 60 probes and answers a second.

## Design

| Was | Is |
|---|---|
| A connection passed each frame to the broadcast's goroutine | It packages the frame itself, under the broadcast's mutex. |
| Every task was queued for the log's goroutine | A goroutine that finds the loop idle runs its task. Under load, the queue returns, and up to 64 tasks share their writes. |
| Every send woke the connection's writer | `Flush` encrypts and writes on the caller's goroutine. What the kernel does not take is kept, and only then does the writer run. |
| Ten rounds of probes per channel and second | One probe per pair of origins and 100 ms shows that they run. A channel's own round renews its lease every 400 ms. |
| A heartbeat to the encoder every 50 ms | The acknowledgements, and heartbeats only once one is overdue |
| A write per frame from the encoder | An acknowledgement says which frames cannot complete the next part. Adapters, and encoders of unwatched channels, send those with the part's last frame. |
| A replication and a sync per record | Records without viewers wait for the next tick, and share them. |
| The writer kept 23 s of payloads in memory | It keeps five segments, as an edge does. Older ones come from the stores. |
