# HANG-24: An edge found no origin while the origins were cut off from etcd

**Found by** a test of the cluster under partitions.

**Symptom.** The origins kept writing their channels, but an edge that still reached etcd answered 503 for each channel that it did not already have.

**Cause.** Relays and edges took their candidates from the registrations, which expire 6 s after an origin has lost etcd. The same
hid a single writer that other origins named.

**Fix.** If the registrations lack the named writer, or have no origin at all, the fan-out tree uses `roster/origin/`, whose keys have no lease.
Remembering expired registrations would not have helped an edge that starts during the partition. A node begins to watch the roster when it
first needs it, so a healthy cluster has no further watches.

**Cost.** Relays and edges need to read `roster/origin/`, which control nodes of the last release refuse. Until those are upgraded, the fix has no effect.

**Tests.** `TestEdgeFindsAWriterWhoseRegistrationHasExpired` and `TestEdgeFindsOriginsThatHaveLostEtcd`.
