# A playlist must not share a TLS record with a part

## Problem

Over cleartext, the model and the kernel agreed on every trace set. Over TLS, the real run lost 3 points of deal reach
on the 3G traces, and a third of the bitrate on `mahimahi-3g-4g`. That run was also marked invalid, with 9% of its
packets late, but earlier late runs had cost these traces under 1 point.

The edge wrote a playlist and the hinted part in one call, and TLS cut that into records of 16 kB. A client can
decrypt only a whole record. At 500 kbit/s the playlist therefore became readable 260 ms late, and the player, which
times the live edge by playlists, took that for a queue. The model had given each response its own records.

## Options

We first changed the model to cut records per write (commit 3f8159a), which reproduced the real run. It could then
price the alternatives, on all 310 traces:

| Records | Reference mix | `norway-3g` |
|---|---|---|
| 16 kB per write, real TCP (late run) | 94.16%, 2,784 kbit/s | 74.66%, 416 kbit/s |
| 16 kB per write | 94.19%, 2,851 | 74.38%, 439 |
| 4 kB per write | 94.62%, 3,023 | 77.56%, 550 |
| 1.4 kB per write | 94.68%, 3,052 | 77.73%, 566 |
| **16 kB, ended after each response** | 94.66%, 3,067 | 77.58%, 568 |
| 4 kB, ended after each response | 94.71%, 3,064 | 77.89%, 573 |
| Cleartext | 94.70%, 3,081 | 77.84%, 577 |

## Choice

The edge ends the record after each response (commit f6d4f68). That costs one more record per part, in the same system
call, and recovers nearly all of the loss. Small records would cost 4 to 12 times as many for no further gain. The
model follows the edge, so it has per-response records again.

With real TCP and the new edge, the mix reached 94.79% and `norway-3g` 78.07%, both as simulated. That run had 5% of its
packets late, and its bitrate was 8% under the model's. A valid run of the three slowest sets alone agreed within 2.3%.
