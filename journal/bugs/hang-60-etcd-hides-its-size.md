# HANG-60: no limit on cues with an external etcd 3.6 and a user for each role

Found by an independent test of the operator's tools. **An external etcd is [no longer supported](../etcd-witnesses.md), which closes it.**

## How it showed

A cue was accepted with etcd at 85% of its quota.

## Cause

That version answers `Status` only for root, and the monitor dropped the error.

## Fix

After a denial, nodes read the size and the quota from `/metrics` on the client port, which needs no role. That refused cues at 79% on etcd 3.6.4.

It stays open if `--listen-client-http-urls` moves that page, because no request names its address. Nodes log that. No other request gives the
quota, and refusing all cues would stop clusters that work today.

## Cost

With such an etcd, each control node, and each origin with encoders' cues, scrapes a member once a second.

## Tests

`TestSpaceMonitorReadsTheMetricsOfAnEtcdThatDeniesItsStatus` in `internal/cluster/metadata`, and the expected failure `HANG-60`.
