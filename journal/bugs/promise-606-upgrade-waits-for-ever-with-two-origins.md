# PROMISE-606: The upgrade's wait never ended in a region with two origins

**Found by** an independent test of the operator's tools.

**Symptom.** The guide waits after each origin until `vaselka_cluster_under_replicated_channels` is 0. With two origins per region, it was not within 60 s after any of six.

**Cause.** Control nodes are upgraded after the origins, and those of `e70ce452` count every channel with fewer than three stores. Upgraded ones [expect two there](loss-605-region-cannot-carry-its-shows.md).

**Fix.** The steps say to add a third origin first. With three, that release's metric was 0.

**Test.** None.
