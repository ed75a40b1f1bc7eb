# Comparing with other players fairly

## Problem

Published players aim at other goals. With its defaults hls.js never catches up, so beating it on a 3 s deadline shows
nothing. Each baseline therefore also has a `-tuned` variant, from the same search as ours:

```sh
vaselka tune traces --abr lolp-tuned --min-bitrate-share 0.74 --generations 16
```

The search changes only what an integrator can configure, including target latency, catch-up, seek threshold and
request timeout. It maximizes deal reach at the bitrate floor, with no limit on latency, stalls or switches, and with no
crowd goals. Each baseline had 10 to 20 generations of 24 simulations. Started from its defaults, the search for hls.js
ended at 90.6% on the tuning half; all of them now start from a plausible guess, which gave it 91.1%.

## What each baseline is

| Name | Fetch | Estimator | Rule | Catch-up |
|---|---|---|---|---|
| `hlsjs` | Listed parts, one at a time; a playlist before each switch | Two moving averages | Throughput, with its abandon rule | Off by default |
| `exoplayer` | Up to the hint, one at a time | Sliding median; no sample from hinted parts | Throughput | 3%, and no seek |
| `bola`, `lolp`, `l2a` | Chunked segment | dash.js's | As in dash.js, with its abandon rule | dash.js's; LoL+ has its own mode |
| `robustmpc` | **Ours** | Harmonic mean over our measurements | Five-segment plans | dash.js's |

Where they differ from their sources:

- All get our live clock, and move to the backup edge on a timeout.
- Rungs change only at segment boundaries or when a download is abandoned.
- BOLA's buffer levels are scaled from 10 s and 20 s to 0.5 s and 2 s, since it would otherwise never leave the lowest rung.
- LoL+'s search over weights is replaced by its result in closed form, and its first weights are fixed and not random.
- L2A uses one unit for bitrates, where dash.js appears to mix two.
- RobustMPC has no live player, so it gets our fetch, which favours it.

The real hls.js in Chromium does worse than its baseline here ([simulation.md](../docs/testing/simulation.md)).

## Results

Simulated, reference mix. The current comparison of the tuned variants is in [player.md](../docs/reference/player.md).

| Baseline | Defaults | Tuned | What tuning changed most |
|---|--:|--:|---|
| RobustMPC | 86.9% | 94.3% | A seek at 3.0 s, a 1 s timeout, and planning as if the buffer were 1.8 s shorter |
| LoL+ | 88.1% | 94.1% | A seek at 3.1 s, a 0.8 s timeout, and 18% of rate range instead of 50% |
| BOLA | 87.4% | 93.8% | A seek at 2.9 s, a 1 s timeout |
| L2A-LL | 87.8% | 93.6% | A seek at 3.0 s, a 0.9 s timeout |
| hls.js | 35.7% | 91.7% | Catch-up and a seek. Its serial fetch falls behind when a round trip and a part take over 200 ms. |
| ExoPlayer | 47.9% | 71.9% | 24% of rate range. It cannot seek, so every outage is followed by a long time behind the deadline. |

Every search that could set a seek found one at the deadline, and the four best bitrate rules then end within 0.7
points of each other. The rule matters less than what happens after a stall. Tuned hls.js and ExoPlayer stay under the
bitrate floor.
