# STATE-609: ordinary responses violate openapi.yaml

**Found by** an independent test of the admin API (B15).

**Symptom.** A strict client could not read an auction's history: the end reason `updated`, and `null` in three fields, were not in the schemas.

**Cause.** The only test compared the schemas with Go's types, and never with a response.

**Fix.** The schemas have those values. Validation also showed that the 202 of a channel's creation was missing, as were those of six other operations.
The descriptions now give the spelling of attribute names, the 409 of an update beyond 2 KiB, and the 200 of an update whose values an ended cue already has.
That 200 stays, because 404 would tell a client that repeats a pending bid that it has lost.

**Tests.** `openapitest` validates each response of every test that uses the API's fixture, and the responses and webhooks of `TestAuctionKeepsEveryConfirmedBidThroughATakeover`.
`TestOpenAPIMatchesTheHandlers` requires a 202 for each change that can be pending.
