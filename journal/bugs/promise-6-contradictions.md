# PROMISE-6: The documents contradict each other, and claim more than was shown

**Found by** listing every promise of the requirements and the manual, and comparing them.

**How it showed.** In 29 cases two pages disagreed, or one made an exception that the promise did not have.

**Cause.** A shortfall was written down where it had been measured, and the promise stayed as it was on another page.

**Fix.** A slip is corrected. Where the system falls short, the promise stays and the README lists the bug. No behaviour changed.

| | Subject | Outcome |
|---|---|---|
| CON-1, CON-2 | P3 under overload and on a full link | Open: PROMISE-1 |
| CON-3, CON-5 | P5 with equal weights, and in the simulated browser | Open: PROMISE-2 |
| CON-4 | P5 and the source; P5 under faults | Open: PROMISE-2. The README now says that the fault runs check P1 to P4. |
| CON-6 | Unmarked loss | The transcoder marks its losses (MEDIA-4). Open: MEDIA-20 for audio, and MEDIA-6 for held pictures. |
| CON-7 | Staleness and timeouts behind a cache | [Fixed](promise-6-stale-playlist-behind-a-cache.md) |
| CON-8 | A late part that expires early | Stores now keep it for its window, and the exception is gone. Open: LOSS-11, on a full disk. |
| CON-9 | Deleting a channel | The API's 2 s for removing its media is intended. The playlist answered 404 instead of ending, which is [STATE-25](state-25-end-of-a-deleted-channel.md). |
| CON-10, CON-11, CON-13 | Failover times without arbiters, and with a damaged disk | Open: PROMISE-3. The simulation's 18 s is its test's limit. |
| CON-12 | Playing without etcd | "Never stops" was about a takeover's seals, and now says so. Open: HANG-9, reserved sequence numbers can run out after 33 minutes. |
| CON-14 | Accuracy of dates | Open: MEDIA-14 |
| CON-15 | Encoder clocks | The README was wrong: RTMP and SRT can carry one. |
| CON-16 | A second process with one name | Corrected: the embedded etcd refuses it while the first runs. |
| CON-17 | Recovering from lost etcd data | Corrected: the deployment guide has the one procedure, which empties every node. |
| CON-18 | A stream that cannot pass through | Corrected: it is refused. |
| CON-19 | Long keyframe intervals | Corrected: they are accepted. |
| CON-20 | `ended` and `timed_out` | Corrected: both exist. |
| CON-21, CON-22 | Which alerts page; one host's uplink | Open: STATE-26. Raising the severity alone would page for one host's uplink. |
| CON-23 | Failover above `--max-viewers` | The manual's 5% is the code's. The 10% is in the changelog of an earlier release. |
| CON-24 | Channel names | Corrected: the first character is a letter or a digit. |
| CON-25 | Reusing a cue's ID | Fixed with STATE-5 |
| CON-26 | Webhook delivery | Fixed with LOSS-6 and LOSS-7 |
| CON-27 | How long a show is known to have ended | The page no longer has the limit of 20 s. The API's minute is about another state. |
| CON-28 | The lowest rung | The simulation's page now names the difference. P5 is measured with 150 and 300 kbit/s, on both sides of the transcoder's 200. |
| CON-29 | Scale | Open: PROMISE-5 |

The README's screenshot has been renewed, and nothing says any more that the project's players keep a connection to their backup edge.
Most figures in `docs/reference/measurements.md` predate these bug fixes.

Since the last release, the manual had also gained these exceptions:

| Exception | Outcome |
|---|---|
| P4, if an ingest node is paused before a session's first commit | Removed: fixed with MEDIA-1 |
| P3, on a full link without `--max-egress-mbps` | Removed. Open: PROMISE-1 |
| Deals, if the ingest nodes' wall clocks differ | Removed. Open: MEDIA-14 |
| A store that restarts without etcd | Removed. Open: HANG-9 |
| `MaxBitrate`, if all lower rungs lack a segment | Open: MEDIA-18. The alternative is no picture. |

**Tests.** `e2e/known_promise_issues_test.go` shows MEDIA-18, MEDIA-20, STATE-25 and STATE-26 as expected failures. No fix was tried for
them. No expected failure shows the 33 minutes, the differing wall clocks, the stop after 0.8 s, Varnish's timeouts or the alert for one host; they come from reading.
