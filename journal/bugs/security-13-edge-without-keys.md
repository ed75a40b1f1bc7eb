# SECURITY-13: "private" is confirmed although an edge has no playback keys

Found by an independent test of the operator's tools.

## How it showed

During the rolling restart that turns tokens on, `channel set --public=false` succeeded while one edge served anyone.

## Cause

The confirmation compared only cache revisions.

## Fix

Edges and routers report that they lack keys. The change is then pending, and the control node logs the node's name. The creation of a channel, which is
private at first, lacked this check, and is now pending too.

## Cost

One more field in status reports.

## Tests

`TestPrivateIsPendingWhileAnEdgeLacksPlaybackKeys` in `e2e`.

## The later fix

The edge still served the channel. [Access fails closed](../access-fails-closed.md) makes it refuse, and removed the pending answers and that test.
