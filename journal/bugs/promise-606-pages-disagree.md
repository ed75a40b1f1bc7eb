# PROMISE-606: Pages of the manual disagree on limits and times

**Found by** listing every promise of the requirements and the manual at `e70ce452`, and comparing them.

**How it showed.** In 29 cases, two pages gave different limits, or one had an exception that the other lacked.

**Cause.** A change or a shortfall was written on one page, and another page repeated the old figure.

**Fix.** Each case was compared with the code. A wrong description is corrected. Where the system falls short of a promise, the promise stays. No behaviour changed.

| | Subject | Outcome |
|---|---|---|
| C-2, C-14 | Errors, backups and failover behind a CDN | Playback now refers to the CDN's page. The 1.5 s are for an edge, and the 2 s for a CDN. |
| C-6 | The longest hold of a part | Corrected: 4 s, or 16 s while a far link sheds a rung |
| C-15 | `404 no-such-channel` | Corrected: a player may stop or retry, and edges send it too. |
| C-16 | All nodes restart | Corrected: a new timeline, in the same region |
| C-101, C-103, C-112 | The rate of updates, the scope `playback`, and labels | Corrected: 25 a second, it covers `/viewers`, and 256 bytes |
| C-102 | Which changes get 202 | Corrected: holds, regions and pathways get 503 instead. |
| C-104 | Video without capacity for a repair | Corrected: it is gray. |
| C-108, C-113 | What the checker compares | Corrected: the history's cues, which are not thinned, and synthetic channels |
| C-8, C-110, C-111 | A cut-off region pauses others; a confirmed caption is lost; two webhooks for one update | Fixed in the code, with [PROMISE-605](promise-605-regions-miss-their-time-targets.md), LOSS-602 and STATE-601 |
| C-13 | The bitrate in a zone's loss | Corrected: the measurements omitted the worst valid run, which kept 12% with 6,500 viewers on 100 channels. |
| C-107 | Gaps at a recording's end | Only the host's absence is left out, which has no listed part. |
| C-1 | A far edge lists a rung before it fits. | Open: HANG-607 |
| C-4 | P2 for a URL without `stream` | Open: MEDIA-605 |
| C-9, C-10, C-11 | Limits without etcd, after a region's loss, and with one origin left | Open: HANG-608, which now lists the 24 hours without etcd and the loss of all stores, and LOSS-611. A deletion's 2 s take precedence over P1's window. |
| C-12, C-106, C-109 | A switch repeats frames, or takes over 1.5 s; unmarked audio | Open: MEDIA-602, PROMISE-605 and MEDIA-607, which now lists the frame that drift omits. |
| C-3, C-5 | P3 behind a CDN, and with `hold=long` | Open, and now listed as PROMISE-602: each tier adds 1 s, and such a URL is held for 3 s. |
| C-7 | A playing viewer is never evicted. | Open, and now listed as PROMISE-602: one in 32 refusals of a starved edge asks its player to move. |
| C-105 | A cue is in every playlist. | Open, and now listed as STATE-606: those for Chromium's own client have none. |

Six of these had first been left out of the known issues as "by design". Each breaks a released statement, so each now has a row there, and the page with the exception links to it.
A second reading found three more: the README's size of the page (30 kB for 31), the readers of an output's URL, and a run with 20,000 channels that the measurements lacked.

**Tests.** None compares the prose of two pages. The open bugs have their own expected failures.
