# LOSS-16: An origin over its capacity costs channels a copy and a zone

**Found in** the project's own journal.

**Symptom.** Three origins had `--store-capacity=1`. When further shows started, a running channel fell from three stores to two.

**Cause.** Placement made a member over its capacity ineligible as a third store, whether or not another peer could replace it.

**Fix.** Such a member only ranks below a peer with room that keeps the channel's zones. Origins still take no new third copy in the last tenth of their capacity.

The changed placements made the simulation show a second way to lose a zone. After a takeover, both stores were in one zone, and the move to a full peer in another
zone was subject to the draw that spreads optional changes: it had not happened after 4 s. A channel that has only one zone now skips the draw.

**Cost.** An origin can hold 1.3 times its capacity, or 1.5 times if all shows start within one ping interval (calculated). The documented capacity is three quarters of the disk's rate.
Beyond that rate, the rules for an overload drop the third stores that fall behind.

**Tests.** `TestOriginOverItsCapacityKeepsACopyThatNoOtherCanTake`, and the check of every write in `internal/partlog`, which no longer exempts full origins.
`TestPlacementConvergesAtAnyRatioOfReplicasToCapacity` required that third copies are dropped. It now requires that no store is over its capacity while a peer in its zone has room.
