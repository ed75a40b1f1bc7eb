# SECURITY-60: a revocation does not wait for a control node that has not registered

Found by an independent test of the operator's tools.

## How it showed

A revocation got 204 while a control node whose member could not join still accepted the token.

## Cause

The admin API served once the other members had filled its caches, and a revocation waits only for registered nodes.

## Fix

It serves after the registration, and after one more confirmation of the tokens.

## Cost

A control node whose member cannot join serves no admin API. A start takes up to 0.1 s longer.

## Tests

`TestControlNodeThatCannotJoinServesNoAdminAPI` in `e2e`.
