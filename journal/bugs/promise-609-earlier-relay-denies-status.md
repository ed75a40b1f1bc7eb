# PROMISE-609: A relay of the fifth release logged `access denied` during an upgrade

**Found by** an independent test of upgrades. Outputs were not affected.

**Symptom.** While etcd was paused for 8 s, a relay of `e70ce452` logged 6 errors and counted 6 denials. One raises `VaselkaAccessDenied`.

**Cause.** A relay that has outputs and lacks etcd [reads the other relays' reports](media-606-restreams.md), which that release's policy does not allow.

**Fix.** A relay registers with `reports_to_relays`, and only those are asked. The same run had no denial, and an upgraded relay was still asked.

**Cost.** A successor without that field is not seen. For the fifth release that was so before, and it now also applies to the unreleased builds since.

**Test.** `TestRelayRequestsNoStatusFromARelayOfTheFifthRelease`.
