# What the whole system costs on a long tail

## Problem

With 120 channels and 4,000 viewers, origins took 2.3 of 5.2 cores. A profile with the kernel had no hot function. Three origins with 45 channels made
12,500 context switches a second, which is 55 for each record.

## Method

The host's speed varied by 2x within minutes, so one cluster ran throughout, and a temporary switch in shared memory changed its behaviour every 1.5 s. A figure is the median
ratio of the threads' CPU time in 7 to 14 such pairs. Equal settings differed by up to 6%.

| Change | Origins | Edges | Control nodes |
|---|--:|--:|--:|
| A timer slack of 0.5 ms | 0.83 | 0.88 | 0.83 |
| With it, appends every 20 ms | 0.90 | 1.02 | |
| With it, appends every 40 ms | 0.81 | 1.02 | |
