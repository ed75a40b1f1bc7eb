# One hour with channel churn

## Problem

Every other run lasts minutes and keeps its channels. State that a deleted channel or a departed viewer leaves behind
shows only over time.

## Method

`vaselka up` at `78b434b`: 12 nodes, on 10 cores of a 32-core AMD EPYC virtual machine that other jobs overloaded
throughout. The commit precedes the fixes of the [independent check](independent-check.md).

| Load | Command |
|---|---|
| 3 permanent channels, and 240 shaped viewers who stay 60 s and swipe every 20 s on average | `vaselka bench --cluster`, seed 90417 |
| 2 more channels at any time, each for 8 to 22 s. One series reuses two names, and the other never reuses one. A third are deleted under their encoder, a third are ended and deleted, and the rest are left to the next broadcast or deleted. | `vaselka encode`, `channel end`, `channel delete` |
| 2 minimal clients per such channel, and every origin's files | `vaselka record` |

Every 30 s a script read each node's `/metrics` and the size of its data directory.
