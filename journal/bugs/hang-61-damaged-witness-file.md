# HANG-61: a damaged `etcd-witness` keeps a node from starting

Found by `scenarios/faults/storage.yaml`, before the [witness](loss-12-old-control-disk.md) was released.

## How it showed

An origin that returned with a corrupted disk never became healthy. Each of its probes was refused: "the role origin may not read the etcd
keys from `/vaselka/v5/logs/bench-4`". By reading, a flipped bit in a revision or checksum would have stopped etcd for all clients instead.

## Cause

The file was plain JSON, and most flipped bits leave JSON valid.

## Fix

The file ends with a CRC-32. One that does not match is ignored with a warning, as a missing one is.

## Cost

None.

## Test

`TestWitnessFileWithAFlippedBitIsIgnored` in `internal/cluster/metadata`.
