# A playlist behind media on a slow link

## Problem

With 24 Chromium viewers on steady links of 450 kbit/s, edges counted up to 74 late answers. P3 counts from a request's arrival at the edge,
so the question was whether an answer could still be *inside* the edge after 600 ms, for a reason that the edge controls.

**The counted answers and the late ones were different sets.** The counts came from a [wrong verdict](link-detection.md) that the edge's own
link was congested, after which the counter included the client's round trip. The truly late answers were not counted at all, because the
counter stopped at the return of the write. The earlier belief that `TCP_NOTSENT_LOWAT` bounds the kernel's queue at 16 KiB was wrong: the
kernel checks it only before it starts a buffer, and a buffer holds 64 KiB. In `TestAnswerOvertakesMediaOnASlowLink`, 92 kB of media preceded a playlist,
which is 1.6 s at that rate.

## Options

Each run has 40 Go players over TLS through the packet shaper at 450 kbit/s with round trips of 60 to 200 ms, under BBR, for 30 s. That makes about
3,100 blocking requests. The count is of answers that TCP had not transmitted after 600 ms. All runs were valid.

| Media that a socket is given | Answers still in the edge | Deal reach, % |
|---|---|---|
| Whatever the kernel accepts | 35, 37, 24, 37 | 96.7, 94.6, 95.5, 95.3 |
| The free congestion window and 100 ms more, within 100 ms of the pacing rate | 8, 6, 5 | 96.1, 91.9, 95.7 |
| The window and 50 ms | 2 | 92.9 |
| The window alone, and at least one segment | 1, 2 | 97.4, 96.5 |
| **The window and 25 ms; 16 KiB above 2.6 Mbit/s** (chosen) | 0, 1, 1, 3 | 95.1, 96.6, 98.4, 98.1 |

At 900 kbit/s the chosen rule had none. Eight Chromium viewers at 450 kbit/s had one in 1,100 requests, in a valid run. What remains is a closed congestion window, most often when BBR shrinks it to four segments to measure the round trip.
No server can send then, so those answers have a counter of their own.

The window alone was rejected because a fast connection that fills its window would wake the worker for every acknowledgment. A slow one does that
now. Its cost was too small for these runs to resolve: the edge used 0.07 cores, against 0.06. A smaller fixed `TCP_NOTSENT_LOWAT` was not tried,
since it leaves the 64 KiB. The client's receive window is ignored, because a client that does not read delays only itself.

In Chromium on the reference mix, two seeds gave 3.6% less and 2% more bitrate with the limit (at 25 ms on every link), equal deal reach, and a first picture 0.05 s later.

## The cost of asking

Reading `TCP_INFO` before every write raised a viewer-part at 240p over TLS from 16.7, 16.2 and 17.5 µs to 17.7, 17.7 and 18.8, with both versions on
one core at once. A connection now keeps its unused allowance for up to a second, and asks only when that falls below its batch limit. That gave 17.3, 15.5 and
17.0 µs, against 18.0, 16.2 and 16.2. The price is that a fast link which fails can be given up to one old allowance, and that answers written on it are not checked for transmission.

## With loss

Forty Go players ran for 35 s over TLS through the packet shaper, on links of 0.45 to 20 Mbit/s with round trips of 60 to 200 ms and 1 to 5% loss. Each cell is one
valid run. The edge counted no late answer in any; its blocked answers were not collected.

| Deal reach, and kbit/s | `--unsent-limit 0` | The default |
|---|---|---|
| BBR | 99.8%, 996 | 99.7%, 1,038 |
| CUBIC | 85.7%, 407 | 81.1%, 374 |

CUBIC's window cannot carry the lowest rung on some of these links. One run each does not show whether the limit costs it reach.
