# HANG-63: an edge with the name of an origin hides it

Found by reading the code.

## How it showed

With an external etcd, which checks no names, the directory listed only the later registration, and dropped both when it ended.

## Cause

The directory had one entry per name for two key ranges.

## Fix

It keeps both, and lists the origin or relay.

## Cost

None.

## Tests

`TestEdgeWithTheNameOfAnOriginDoesNotHideIt` in `internal/cluster/metadata`.
