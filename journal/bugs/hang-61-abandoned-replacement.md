# HANG-61: a replacement that never started blocks the next one

Found by an independent test of the operator's tools.

## How it showed

A second replacement, at another address, waited for good, and its log blamed its own port.

## Cause

The first one's member had no name and another URL, so it stayed, and etcd refused a fourth. The client returned the last member's error.

## Fix

A joining node removes the members that never ran and that its list lacks. A member's refusal takes precedence over a failed connection.

## Cost

None.

## Tests

`TestReplacementThatNeverStartedDoesNotBlockTheNext` in `e2e`.
