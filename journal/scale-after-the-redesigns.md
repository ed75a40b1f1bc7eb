# Many machines, after the redesigns of admission, fan-out and the log

## Question

Since `219071b`, nothing has run on more than one machine. Several changes behave differently there: a link's round trip selects its connections and timeouts,
an edge watches its network interface, witnesses are on other machines, and heartbeats are per pair of nodes. Loopback cannot show whether they
cost deal reach or failover time on a real network with a round trip of 3 ms.

The smallest test is `bench machine` on nine machines with three control machines, at the density of 250, alternating with `219071b` on the same machines.
