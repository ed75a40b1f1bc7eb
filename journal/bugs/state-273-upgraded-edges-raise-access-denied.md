# STATE-273: Upgrading the edges raises `VaselkaAccessDenied`

**Found by** an independent test of the operator's tools, in three of three upgrades from the third release with viewers.

**Cause.** Newer edges and relays read `roster/origin/`, which earlier control nodes refuse. The rule recognized an upgrade only by the versions of control nodes and origins, which are upgraded later.

**Fix.** The versions of relays and edges count too. With that alone, an independent test still saw the warning briefly in 4 of 8 upgrades, probably because
the denials were scraped before the new version. The rule now also waits for 2 minutes.

**Cost.** The warning is 2 minutes later. A control node's denials raise no warning while any of these roles has another version.

**Test.** `deploy/prometheus/alerts_test.yaml`.
