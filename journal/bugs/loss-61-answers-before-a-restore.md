# LOSS-61: a rebuilt cluster gives final answers before its restore

Found by an independent test of the operator's tools.

## How it showed

A scheduled backup succeeded with no channel. A deletion or revocation got 404, which means that it is certain, and the restore then undid it.

## Cause

Only hosts and viewers were told to retry until etcd is populated.

## Fix

A backup, a deletion or end for a missing channel or token, and an issued token in a cluster without any, get 503 until then. A read of a channel still gets 404: a
rebuilt cluster cannot be told from a new one, where a program that creates a channel after a 404 would otherwise wait for good. The first
version refused every change of a missing channel, and so stopped `vaselka encode`, which adds a key and creates the channel after a 404.

## Cost

A new cluster has no backup until it has had a channel.

## Tests

`TestClusterThatAwaitsItsRestoreConfirmsNoAbsence` in `internal/control`.
