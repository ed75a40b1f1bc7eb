# Regions on separate machines

## Question

The regions were developed on one machine, behind an emulator that this project wrote, with one clock and one kernel. Do the nine pairs, the loss of a region and the
way through a third region hold when the delay comes from outside, between three machines? One machine per region is the smallest cluster that answers that.

## Answer

`961c141a` ran with `bench machine` on three virtual machines with 8 cores, packets of 1,500 bytes, and round trips of 80, 170 and 250 ms that the network between them added. Each case ran once, and each run was valid.
The machines were in one data centre, and their links lost no packets.

| Case | Result |
|---|---|
| `scenarios/regions/steady.yaml`, 360 viewers on the reference traces | 93.9% of a ceiling of 95.3%. The three local pairs were 0.6 to 1.4 points under their ceilings, and the six distant ones 1.2 to 2.1. A ladder crossed 0.98 times. |
| A region is killed (`loss.yaml`, 60 viewers on steady links) | Its channel's viewers had 3.4 s between parts and stalled for 0.9 s. No frame was lost. |
| A region is paused | 4.4 s, a stall of 1.9 s, and 30 frames lost. **That misses the target of 3.5 s.** |
| The channel of the region that never failed | 100% for the viewers of two regions, and 99.8% for those of the killed one |
| The link of 250 ms is cut; that of 80 ms is cut in one direction | Deal reach fell to 93 to 97% for 2 s each. No takeover and no lost frame. |

The checker found no violation of P1 to P4. The run with faults still exited with an error: an edge that had been paused for 15 s counted 46 late answers, and the report of that commit attributed only 43 of them to the pause.
Each pair has its own traces, so the first row cannot resolve the goal of one point.
