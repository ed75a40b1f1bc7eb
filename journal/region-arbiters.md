# The cost of an arbiter

## Problem

The [region lease](region-loss.md#the-fence) belongs to a writer's process, but each log state names its arbiters, and all origins use the same ones. A review of the design found that an arbiter's pause of 3 s
rewrote 25 of a region's 30 channels. Extrapolated to 20,000 channels, replacing one arbiter is 13,300 writes.

## Options

| Option | Result |
|---|---|
| One key per writer process, to which states refer | Not built. It is the only one that removes the writes. A takeover's transaction must then compare a second key, which the batches of swaps, the origins' permissions and the simulation's etcd all lack. Origins of `e70ce452` read the arbiters from the state, so both forms would have to be written through an upgrade. |
| Other arbiters for each writer | On paper. A restart rewrites fewer states, but a rolling restart as many, and a takeover no longer has connections to the arbiters. |
| **Keep one silent arbiter while the other three answer** | Kept. Three suffice for a fence, and leave the writer a spare grant. It is replaced when its connection is refused, it drains or leaves the directory, a second one falls silent, or after 10 s. |

In the simulation, a pause that ends before the arbiter's registration does now changes no lease, in six worlds. Before, the first world's changed. This was not measured with many channels.

**Cost.** For those seconds, usually the registration's 6, the loss of the other region leaves a writer one grant. Its channels then stop until etcd has their new leases. Before, each was exposed for 0.6 s plus its wait at the
rate of repairs, which is 2.5 a second per origin.

## What remains

- A restart or a drain of an arbiter still rewrites the states of two regions, at that rate.
- For 20 s after a region's loss, both remaining arbiters are needed. If one stalls, every state needs an urgent write within 400 ms.

**Tests.** `TestShortPauseOfAnArbiterRewritesNoState` and `TestSecondSilentArbiterIsReplacedAtOnce`, in the simulation.
