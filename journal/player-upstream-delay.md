# The delay from the writer to the edge

## Problem

A player estimates a frame's age as the source delay, plus half of its own round trip, plus the time since the part's earliest arrival. That took
the edge for the writer. Behind a round trip of 350 ms between them, both players were 175 ms later than they believed, which is more than
their margin: the Go player settled at 3.03 s, with a deal reach of 0%.

## Options

- **Compare the part's date with the edge's wall clock.** It needs synchronized clocks, on which no promise may depend. Not built.
- **Add the delay to the playlist's source delay.** A playlist's bytes would differ between edges, and no longer be a function of the log. Not built.
- **The round trip of the edge's connection to its parent.** It misses the hop from a relay to the writer, which is usually the long one. Not built.
- **Half of the least round trip of the channel's barriers**, in `Server-Timing`. A barrier takes the records' path in both directions, five times
  a second, and its result already echoes its start, so no message changes. **Chosen.**

The minimum is over 5 to 10 s, so that it follows a writer that moves away. A relay's batching adds up to 25 ms to the estimate, and the
writer's check of its stores half of their round trip. Both make video look older. A path that is slower towards the edge than back is
understated by half of the difference, as the viewer's own link is; no measurement without synchronized clocks can see that.

An edge omits the field below 5 ms, so a cluster in one region sends the same bytes as before, and its players take the same decisions.

## In the player

An increase moves the live clock's offset later by the same amount, and a decrease leaves it to the next sample. Moving it both ways, as for the
source delay, is wrong here: when an edge corrects an overestimate, the parts come no earlier, and the player would see a lasting lag. An
offset that is too late is corrected by one sample, and one that is too early by only 5 ms in 10 s.

Only an increase beyond the share that the offset already holds counts, because [a CDN alternates between edges](bugs/hang-607-players-drift-or-stay-on-a-bad-path.md).

## Result

One edge behind a delayed link with a round trip of 350 ms, a relay beside the origins, and Chromium beside the edge. The edge reported 175 ms.
The figures are medians of 50 samples after 35 s, in one run each on three shared cores. The true latency is from the machine's one clock.

| Watch page | Reported | True |
|---|--:|--:|
| 219071b | 2.84 s | 2.99 s |
| With the field | 2.83 s | 2.80 s |

`vaselka play` had median latencies of 2.78 to 2.96 s in three runs, and 2.99 to 3.24 s in eight without the field or without its use. `simulate` gives the same
figures as 219071b on 18 generated traces. On that link, either player stayed on the lowest rung with the servers of this change and with
those just before it, but mostly played 700 to 1,400 kbit/s with the servers of 219071b. That is not explained.

The buffer is 175 ms shorter, so the selector asks for more spare capacity, as it does for a longer source delay. The load generator's
stream-level model decodes no header of a playlist, and so still ignores the delay. `vaselka play` and the packet-level shaper count it.

**Tests.** `TestEdgesEstimateTheDelayFromTheWriter` in `fanout`, `TestUpstreamDelayIsAServerTimingMetric` in `edge`,
`TestLatencyIncludesTheDelayFromTheWriterToTheEdge` in `player`, and the replay of the Go player's sessions through the port.
