# Keeping two players identical

## Problem

The browser ran the Go player as 745 kB of WebAssembly, and a first visit could not wait for that
([browser-player.md](browser-player.md)). The TypeScript port was 12.0 kB with Brotli when it was first committed. But all tuning
happens in Go, so its results hold for browsers only while both players take the same decisions.

## How to compare them

| Option | Verdict |
|---|---|
| Run the port in the simulator, and compare deal reach | Not built. Seeds differ by 0.03 points, which hides most mistakes in failover. |
| Replay event logs through a port that counts floating-point milliseconds | Not built. A timer fires exactly at its deadline, so `now >= deadline` is a tie at every timer, and one rounding changes every later request ID. |
| **Replay them through a port that counts whole nanoseconds** (chosen) | Requests, cancels, connections, decoded parts, the playhead and the next wake time must be identical after every event. |

Nanoseconds since 1970 exceed JavaScript's safe integers, so the port counts dates from the first one that a session sees.
Only the throughput, which passes through each language's logarithm, and the live date have a tolerance, of 10^-12 and
10^-15 of their values. The log carries the Go player's random numbers. Go had to change in one way: it visited
connections in the order of their array slots, and now visits them in the order in which they were opened.

The port leaves out what only Go needs: the baseline algorithms, three of the four fetch modes, parameters and interval reports.

## What the replay detects

The first run passed, which I did not trust. So 300 mutations, drawn from the 848 possible changes of an operator, a
`min`, a `max` or a named constant in the bundled port, were replayed one by one against the 60 logs at `e86e768`.
**286 failed the replay.** The other 14:

| Survivors | Count |
|---|--:|
| Limits and thresholds that the logs do not come near, such as 256 queued parts or 300 attempts, or a change with no effect | 8 |
| Text that no edge renders: a segment without a date, or of zero length | 2 |
| Rare branches of prefetching, failover and migration | 4 |

The port has only the branch for a connection pool, so the logs are recorded with `HasConnectionPool`.

## Bugs that the new tests found in both players

- The wider set of random faults found a part that was decoded with the wrong init section. A predicted request that was
  still unlisted took on the newest part's init ID without requesting that init section.
- Corrupted playlists made the port hang. After a date 57 years in the past it skipped late segments one at a time. A skip now takes one step.
- A change of the jitter's formula failed the test of a player that both edges refuse. That test had passed by its seed: the
  player alternated between the backup and the router at 8 s each. It now asks only the router while the backup is full.
