# HANG-61: a damaged or foreign witness file keeps a node from starting

Found by `scenarios/faults/storage.yaml`, before the [witness](loss-12-old-control-disk.md) was released.

## How it showed

An origin that returned with a corrupted disk never became healthy. Each of its probes was refused: "the role origin may not read the etcd
keys from `/vaselka/v5/logs/bench-4`". By reading, a flipped bit in a revision or checksum would have stopped etcd for all clients instead.

An independent test of the fix found the same symptom in an origin that shares its data directory with a control node.

## Cause

The file was plain JSON, and most flipped bits leave JSON valid. Both roles used one file name, although they may not read the same keys.

## Fix

The file ends with a CRC-32. One that does not match is ignored with a warning, as a missing one is. The name includes the role.

## Cost

None.

## Test

`TestWitnessFileWithAFlippedBitIsIgnored` in `internal/cluster/metadata`, and `TestOriginRestartsInTheDataDirectoryOfAControlNode` in `e2e`.
