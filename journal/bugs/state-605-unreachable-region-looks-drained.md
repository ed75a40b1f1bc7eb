# STATE-605: A region behind a failed link looked drained

**Found by** an independent test of the operator's tools. e70ce452 has it too.

**Symptom.** With only the link between two regions down, one's control node listed the other as `drained 0 0` while a host was live there. An operator who then stopped that region would have ended the show.

**Cause.** `describeRegion` counted the nodes from which this control node had a report.

**Fix.** Nodes and broadcasts are counted from etcd. The list of fixed hosts still needs reports, but the region stays `draining` without them.

**Cost.** A killed node counts until its registration expires.

**Test.** `TestRegionsAreChecked`.
