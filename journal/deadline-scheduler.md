# One budget and fair shares, in place of four modes

## Problem

A worker's order of work depended on a starved flag that crossed three packages, an overloaded flag, a scan of all
connections for old answers, and two slice lengths. Handshakes had one step per 10 ms on a busy worker, so a refused
TLS viewer waited up to 10 s for its 503.

## The design

The hold is the only input. Reads and answers are due at fractions of it, and run oldest first. A task that runs because it
is due writes no media, which replaces the overloaded mode. Five classes share the time by start-time fair queueing.

Plain earliest-deadline-first was not built: under overload every deadline has passed, media would then compete with
answers, and a flood of accepts would always be the oldest work.

## Results

`edgebench stress` over HTTP/2 with TLS, on one core of a busy virtual machine, in alternating runs:

| Experiment | 310412d | Now |
|---|---|---|
| `overload`, 8,000 viewers of 240p: longest wait for a refusal, ms | 6,684, 10,312, 8,848 | 798, 1,130, 1,051 |
| `inherit`, 1,560 viewers of 480p: longest delivery delay, ms | 532, 1,391, 756 | 209, 180, 171 |
| `inherit`, 2,400 viewers of 240p: the same | 283, 221, 204 | 158, 148, 147 |
| The last newcomer's first part, s | 3.4, 6.2, 2.6 | 6.1, 6.1, 7.2 |
| `inherit`, 990 viewers of 720p: longest delivery delay, ms | 386, and twice over 500 | 183, 170, 180 |
| The last newcomer's first part, s | 2.1, 1.7, 1.0, of those that got one | 2.3, 2.0, 2.0 |
| `starved`, 650 viewers for 30 s: late answers | 299, 143, 389, 59, 172 | 227, 257, 0, 140, 204 |

Neither version had a late answer in `overload` or `inherit`. At 480p and 240p, `inherit` had a handshake limit of 700 ms.
The scheduler by itself (9c66797 in its first form, against 9d097e8) gave 357, 0 and 0 late answers in 8 s of `starved`,
against 329, 376 and 418, and raised the longest delay of `inherit` from 254, 156 and 171 ms to 320, 215 and 198. So the
gain in that delay comes from the [record layer](record-layer.md).

**Resetting old handshakes costs the last newcomer time** if it has no other edge: this client waits 1 s before it dials again,
and the queue runs empty meanwhile. The `starved` pattern has clusters of over 500 ms, which no hold survives.

## What failed

- **A quarter of a burst for handshakes** raised the admitted viewers' p99 under `overload` from 282, 283 and 174 ms to 488,
  468 and over 500. It is now an eighth.
- **All handshake time counted as spare**, so admission gave the handshakes' share to viewers too. Only the time between
  bursts counts now.
- **Admitting viewers up to 95% of a core** leaves too little under a stream of refused handshakes. The admitted viewers' p99
  was over 500, 320 and over 500 ms, and a refusal took up to 1,184, 1,074 and 1,113 ms. At 80% these were 163, 168 and 173 ms,
  and 912, 802 and 753 ms, with 4,041, 3,898 and 3,234 viewers in place of 4,129, 4,682 and 4,538. At 85%, the
  present limit, they were 620, 334 and 167 ms, and 798, 1,130 and 1,051 ms.
- **A limit of 700 ms** let a refusal take up to 1,084 ms, because a viewer can pass at its playlist and fail at its first part.
  It is now 600 ms, which still leaves the longest near 1 s.

## The hold

The estimator keeps one reduction where it had two, and five constants where it had eight. It still needs a sum of stalls, to
tell a series from one pause. In a model of 25 minutes of stalls, with the journal's [measured lengths](edge-deadlines.md) in
clusters of one to three:

| Estimator | Clusters every 0.5 s: late answers per viewer | Time with a hold under 200 ms | Every 2 s: late | Time |
|---|---|---|---|---|
| 310412d | 7.3 | 95% | 6.7 | 32% |
| **Gain 5 above a sum of 120 ms** (chosen) | 7.4 | 91% | 6.4 | 32% |
| Gain 5 above 140 ms | 7.8 | 89% | 6.7 | 26% |
| Gain 2 above 100 ms | 9.8 | 84% | 7.2 | 18% |

## The resulting rules

This is the state at `27bc0500`.

A blocking playlist request must be answered within 600 ms of reaching the machine, which includes the waits for `accept`
and for the worker. It is held for up to 400 ms. On a busy worker, accepting a connection or reading a request becomes *due* after half
of that hold, and writing its answer after five sixths. The worker shares its time among classes of work by weight, and each class may
use what the others leave:

| Class | Weight |
|---|---|
| Due accepts, reads and answers, oldest first. A due answer is written ahead of the burst, and takes its media along only if that is at most 32 KiB and no request has been unread for 300 ms. | 35 |
| The burst; other sockets' events | 7 each |
| New connections: accepts, handshakes and their first eight events | 70 with credit, and otherwise 7 |
| Closing sockets | 1 |

A worker is *behind* while open connections have waited for it for over 100 ms. It then has a credit of 600 ms for new connections, which
covers the viewers of a lost zone and refills in 19 s. Without credit they get a weight of 1, so a lasting crowd waits and the playing viewers do not.

A *stall* is a time in which a worker cannot check its deadlines. A stall of 20 ms or more shortens the 400 ms hold by its own length,
but by no more than 100 ms. Repeated stalls, as when a hypervisor withholds CPU time, shorten the hold further, until only 100 ms is
left. That applies also to requests that are already held.

While its hold is below 300 ms, the worker is *starved*. It stays so until about 4 s after its last stall. Three stalls of 60 ms in half
a second are enough to cause that, but a single pause never is.

A starved edge reports less capacity than it has viewers, so routers prefer others. A request that outlasts its hold gets
`503 overloaded`, so the player tries its backup edge.
