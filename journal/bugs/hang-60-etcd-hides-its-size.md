# HANG-60: no limit on cues with an external etcd 3.6 and a user for each role

Found by an independent test of the operator's tools.

## How it showed

A cue was accepted with etcd at 85% of its quota.

## Cause

That version answers `Status` only for root, and the monitor dropped the error.

## Fix

Not fixed. Nodes log the denial, and the manual asks for 3.7. No other request gives the quota, and refusing all cues would stop clusters that work today.

## Cost

None.

## Tests

The expected failure `HANG-60`.
