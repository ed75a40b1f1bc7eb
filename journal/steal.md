# Slowness must not move data

## Problem

On 250 machines whose hosts withheld 11% of the CPU time at the median and up to 57%, 2,000 channels had 909 takeovers in a minute without a fault. A second run counted them by cause,
from 25 s before the first viewer to 60 s after. Its hosts withheld 3 to 6% at the median. A third had 4,800 channels on 60 machines that were too small for them.

| Cause | 250 machines | 60 machines | Why |
|---|--:|--:|---|
| A store moves for balance | 541 | 114 | Channels that start together see stale loads, and a difference of 10% and one channel counted. |
| A member is "unhealthy" | 63 | 2,925 | One suspended channel made an origin degraded, for every channel that it stored. |
| A handover for CPU time | 90 | 737 | Half a second of delay offered half of the channels every 250 ms, without a budget. |
| A handover from an "unreachable" writer | 62 | | One late child's probes were enough. |
| A handover from an "isolated" writer | | 307, at the start | etcd was slow. |
| The writer is silent | 3 | | A stall of over 250 ms looked like a pause. This is the largest cause under the first run's steal, in the model below. |

## The model

A host's share is log-normal with that median, 32% at the 90th percentile, and a cap of 57%. It changes every 20 s on average. Stalls are uniform in the logarithm from 10 ms to
100 ms + 1.2 s times the share, which imitates the measured p99 of delivery. **No machine's stalls were measured**; `vaselka_log_stall_seconds` now does that.
`simulation/steal_test.go` has the model, with a child for each channel that probes other origins. On real processes, `SIGSTOP` and `SIGCONT` stopped an origin, a relay and an edge together in the same pattern.
The simulation had 0.7 to 1 takeover per channel and minute, and the machines 0.45.

## Design

Stalls and load were one number. They need opposite answers: a stall needs a longer timeout and nothing else, and load needs less work.

| Part | Rule | File |
|---|---|---|
| Stalls | After stalls in four half seconds of 16 s, a node expects the longest again, up to four times the fourth longest. It announces a sixth of that as its queue delay, from which peers, encoders and children already derive their timeouts. | `stalls.go` |
| Load | One of five states, with one table of what each permits. Every message has it. `Health` describes only the disk. | `cpu_state.go` |
| Saturation | It ends when three samples in a row are timely, and it must outlast three expected stalls before it suspends a channel. | `saturation.go` |
| Handovers for CPU time | The sender has a burst of 32 if most peers have spare CPU time, 16 after a failover and otherwise 4, and then its share of 50 a second. The receiver admits 8 and then 2 a second, and refuses when it is busy. A returned origin gets none for 5 s. A running channel moves once a minute. | `relocation.go` |
| A writer that only stalls | From 30% of 6 s, channels with two viewers for each origin of the cluster move to a peer with at most half of its delay. | `relocation.go` |
| Referrals | While barriers arrive, they count only if most of the node's watched channels have them. | `handover.go` |
| etcd | A confirmation may take twice as long as the last one, and half of the peers must have theirs. | `overload.go` |
| Balance | A member stays unless the difference exceeds 10% and twice the error of placement, 11 channels in a large cluster. No store moves for balance within 10 s of a peer's shortage. | `placement.go` |

## What each gained

In the simulation, 192 channels on 24 origins, for 60 s from the 5th second of steal, three seeds. Each row includes those above it. The stopped share is per viewer.

| Step | Takeovers | Of those, silent writers | Stopped |
|---|--:|--:|--:|
| Before | 183, 142, 183 | 79, 67, 87 | Up to 0.03% |
| Announced stalls, the state table, the sender's budget | 13, 21, 55 | 0, 0, 5 | Up to 0.45% |
| A stall's backlog is no saturation; a slow writer is known after 6 s instead of 16 | 26, 18, 23 | 1, 0, 0 | Up to 0.07% |
| A wider margin of balance; referrals | 20, 20, 12 | 0 | Up to 0.13% |

Half or more of the rest are stores that settle after the takeovers of the onset.

| One change | Before | After |
|---|--:|--:|
| The margin of balance: changes after 720 channels start together on 90 origins | 144 | 18. The fullest origin has 34 stores instead of 27, for a mean of 24. |
| `Health` without suspensions, and the sender's budget: takeovers in 30 s while a shortage moves every 3 s, two seeds | 446, 549 | 152, 156 |
| No balance during a shortage, in the same case | 164, 250 | 111, 130 |

On real processes and 32 idle cores, the commit before these changes alternated with the one after, three times each. The second also has that hour's changes to takeovers, suspensions and the fan-out tree.
Of the 24 runs of scenarios, four before and three after had a late load generator.

| Case | Before | After |
|---|---|---|
| Steal, 240 channels on 30 origins: takeovers in 45 s from the 5th second | 240, 119, 169 | 7, 29, 6 |
| The same, in the first 5 s | 53, 66, 30 | 33, 47, 19 |
| `starved-origin`: takeovers; longest interval between parts | 122 to 137; 0.8 to 7.4 s | 40 to 58; 0.9 to 1.2 s |
| `cpu-limit`: takeovers; deal reach | 59 to 98; 57 to 64% | 0 to 9; 65 to 69% |
| `cpu-limit`: frames lost at half; at a fifth | 174 to 1,639; 720 to 6,367 | 1,374 to 2,292; 8,207 to 9,330 |
| Nine pauses of a writer: longest interval between parts | 505 to 611 ms | 504 to 582 ms |
| Three losses and returns of a zone: the same | 394 to 508 ms | 335 to 351 ms |

## How long to wait

The figures above are for a quarter of the stall, which a node also added to its own timeouts. That nearly doubled the time in which a paused writer on such a host is replaced, because a query counted its own node's stalls three times.
These are six simulated seeds of 96 channels, for 60 s from the 15th second of steal, after which three writers were paused in turn.

| Announced share of the stall | Added to the node's own timeouts | Takeovers in 576 channel minutes | Median time to replace a paused writer |
|---|---|--:|--:|
| Before | | 647 | 0.95 s |
| A quarter | Yes | 2 | 1.75 s |
| A sixth | Yes | 18 | 1.5 s |
| An eighth | Yes | 27 | 1.4 s |
| A quarter | No | 8 | 1.1 s, and up to 4 s or more |
| A fifth | No | 11 | 1.85 s, and up to 4 s or more |
| **A sixth** | **No** | 40 | 0.8 s, and up to 2.2 s |
| An eighth | No | 33 | 1.0 s, and up to 2.6 s |

Each median is of 18 pauses on hosts with different shares, so neighbouring rows do not differ beyond chance. The chosen row extrapolates to 140 takeovers a minute for 2,000 channels, above the target of 50, and a quarter without own timeouts to 28. We chose the quick failover: it decides the deal reach in a fault, and the
machines that counted causes had only 3 silent writers, so the model's stalls are probably longer than theirs. `stallDelayDivisor` is the one number to change if a run shows otherwise.

## Costs

- **A writer whose host stalls it can be replaced later than 800 ms if it is paused or cut off.** Its encoder waits for 600 ms after stalls of 115 to 225 ms, 1.2 s after up to 450 ms, and 2.4 s beyond. Its peers wait for 220 ms
  and four thirds of the stall. A killed one is replaced as quickly as before, and so is any writer without recurring stalls.
- Children wait longer for a silent parent while the channel's writer announces stalls.
- Viewers of small channels on a stalling host wait its stalls out. In the simulation, the mean age of the newest part is unchanged.
- `cpu-limit` loses more frames. More channels are suspended there, but these runs cannot tell which change did that.

## What failed

- The first guess was that silent writers were the whole problem. On real processes, the first run had 5 of them among 97 takeovers: stalls had looked like saturation, and 54 suspensions then evicted stores.
- Without takeovers, viewers at first did worse. A takeover had been what moved a popular channel off a bad host, so the rule for a slow writer had to be quick.
- A fixed margin of 8 channels kept an added fourth origin nearly empty.

## What remains

- The first long stall of a host without a history [is a pause](bugs/hang-16-takeovers-at-the-onset-of-an-overload.md).
- So is a stall far beyond the prediction. When one host's share rose from 5 to 45% in 8 s, 6 of 20 seeds had 1 to 5 takeovers of a silent writer among its 8 channels, and one seed moved the least watched.
  `TestWriterThatKeepsStallingLosesOnlyItsWatchedChannelsOnce` had that workload, and now has stalls that grow by 5% each. `TestKnownIssueStallBeyondItsPredictionChangesWriters` keeps the other case.
- `TestStallsOfAllHostsMoveFewChannels` allows 9 takeovers, and so fails on some fresh seeds. Seed 4603834900 failed once, and has had none since later changes. Of it and the next 59, four had 10 to 15, each with 4 to 10 of
  silent writers. Announcing a quarter of the stall instead of a sixth left two such seeds, and 139 takeovers instead of 140, so it was not kept.
- An origin with one watched channel still cannot tell a late child from its own link, because a referral names no child.
- `isOverloaded`, which infers a shared delay from round trips and disks, is still separate from the state.
- A generation of two members replaces one that stalls for longer than it has announced. That does shorten the delay.
- The changes have not run on many machines.
