# The edge's request logic: one evaluation, and a playlist chosen at write time

## Problem

P2 and P3 have no exceptions, and the code that keeps them must run under two very different servers: net/http, with a
goroutine per request, and an event loop that may neither block nor allocate per woken request. Two copies of the rules
would drift apart, and only one of them would be tested under faults.

## Decisions

### One function decides

A held request is a value in a slice, one slice per channel and worker. The same function evaluates it on arrival, on
every change of the channel and at its deadline, from an immutable snapshot. Under net/http a worker is a mutex.

| Option | Why not |
|---|---|
| A channel that is closed per snapshot, and a goroutine per waiter | The usual Go design, but it cannot run on an event loop |
| Lists indexed by the awaited part, a list for barriers, and a deadline queue | Three structures to keep in step on cancellation. A waiter needs a part *and* a barrier, so it moves between them. |
| **Scan all of a channel's waiters on each change** (chosen) | About 2% of the edge's CPU in profiles, including the responses that it queues |

The scan first asked each stream whether it was canceled. That was a cache miss per waiter per barrier, 0.5% of the CPU,
so only waiters older than 300 ms are asked now.

### The server pulls the playlist

The first sketch checked freshness when a waiter woke, and queued the bytes. But waking 3,000 waiters takes 2 ms and
writing to them takes 150 ms, the process can be paused in between, and a slow client's socket can stay full for
seconds. Attaching an expiry to the queued response would be safe, but it sends a 503 to exactly the viewers who are
recovering from an outage. So the handler queues a *source*, and the server asks it for a response when the first byte
can be written. It then checks the barrier again and returns the newest playlist.

### Arrival is an interval

The 600 ms count from arrival, which user space does not see. A request may have been in a socket buffer while the loop
was busy or stopped. The two rules need opposite bounds:

- The deadline counts from a **lower** bound: the start of the last poll that did not report it. After a pause, a
  waiting request is already expired and is answered at once.
- "A barrier that started after the request" uses an **upper** bound: the clock after the read.

Kernel receive timestamps would be exact, at the price of a control message per read. They were not tried.

The hold is 500 ms, not 550. hls.js aborts at 800 ms including the round trip, and a burst needs the remaining 100 ms.

### Cases that the plain rules get wrong

Each has a test in `internal/delivery/edge`.

| Case | Naive result | Rule |
|---|---|---|
| The playlist has ended, and the viewer saw a new timeline at another edge | HLS says to ignore directives after ENDLIST, so the viewer goes backwards | A target past the end waits for a barrier |
| A new record arrives after a hole, while the last barrier is still fresh | A shorter playlist than other edges serve | No playlist until the listed records are contiguous |
| A part is older than the window of a cold edge | 404, although backfill is about to deliver it | 404 only if the window is full; otherwise 503 |
| A new timeline interrupts a segment | The streamed segment ends early, and another edge may have sent more under that name | It is aborted, never completed |

### Two faults that the history checker found

**A 404 without evidence.** To give mistyped names a 404, the first version answered 404 at the deadline if the window
had no hole. With a split brain, the old writer kept committing while the other side started a new timeline whose window
was, correctly, without holes. A part that had been listed 7 s earlier and lay intact on two disks got a 404. Now only
16 s of one unbroken timeline prove that something older is gone. The price is a 503 for a mistyped name during a
broadcast's first 16 s.

**Late answers on a busy machine.** In a zone loss on machines at 90% CPU, ten responses took 601 to 737 ms: the loops
stalled for 100 to 240 ms while the heap grew. No fixed hold covers that without causing a 503 in every takeover, after
which stock hls.js waits a second. Each worker now measures the lateness of its ticks and shortens the hold by twice the
recent maximum, down to 260 ms. The first stall of a series can still break the bound if it exceeds 100 ms and spans a
deadline; only CPU headroom prevents that.

Seven late answers remained after that: five on 256 virtual machines (620 to 776 ms) and two in a test on oversubscribed
cores (610 and 637 ms). Five of the seven were under 650 ms, so the longest hold is now 450 ms. That still outlasts the
takeover after a kill (278 ms at worst). [The real causes](edge-deadlines.md) were found later, and the hold is now
300 to 400 ms.

### Tokens in the path

| Option | Why not |
|---|---|
| Query parameter | Relative URIs drop it, so each viewer would need its own playlist |
| Cookie | Needs credentialed CORS and a shared domain for all edges; ffmpeg and native players differ |
| **Path prefix** (chosen) | Every player inherits it, and a connection verifies its token once |

A cache must leave the token out of its key, and then has to check it. Stock Varnish has no HMAC. Asking the edge for
`index.m3u8` would have worked, but that request is held for up to 1.8 s while the edge is unconfirmed, which would delay
blocking requests behind it. Hence the `authorize` resource, which depends on no channel state.

### Errors behind Varnish

Varnish treats a `no-store` response as hit-for-miss, and then sends each coalesced request to the edge separately, where
it would be held for another 500 ms. The configuration gives errors a lifetime of 1 ms instead. Varnish compares it with
each request's arrival time, so exactly the waiting requests share the error. The end-to-end test sends 100 viewers with
100 tokens, and requires that the edge sees fewer than 10 requests.
