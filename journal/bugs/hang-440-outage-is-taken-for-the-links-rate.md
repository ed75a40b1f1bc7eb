# HANG-440: An edge refuses all viewers after an outage of its link

**Found by** `scenarios/faults/edge.yaml`. After a partition of 3 s, one edge answered "at its viewer limit" for the remaining 95 s, which the checker
reported 344 times under P1. The estimator was that of `219071b`.

**Cause.** The run kept no node's log, so this is from the code, and from the admission's simulation, which shows the same symptom. A socket counts as active for 1 s
after its last delivery. In the first second of an outage, all sockets therefore look congested and slowed, and three updates measure a rate of 0. The probe multiplies that
rate, so it stayed 0, and so did the number of viewers that fit. It takes retransmissions within that second, which is why most partitions do not show it.

**Fix.** An update in which the link delivered less than one viewer's playlists is an outage, and discards the samples. A floor on the measured rate was the other option. It would
have ended the refusals too, but only after the probe's climb, and with every viewer on the lowest rung until then.

`TestOutageOfTheLinkIsNotItsRate` fails without it.
