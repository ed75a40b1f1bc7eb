# Takedowns, and viewers who can be revoked

## The problem

Eight seconds after `rotate-key`, a new anonymous client still downloaded the show, and its replay stayed for 30 days. Only deleting the channel stopped that, and
moderators then lost the evidence too. A token named no viewer, so removing one person meant replacing the cluster's playback key.

## A suspension

It is one more field on the [two paths of privacy](access-fails-closed.md): the catalog, and the writer's barrier. The writer also treats it as a revoked key, and
ends the broadcast. That stops the transcoder, the thumbnails and the restreams without code of their own, and the ended writer's barriers still reach an edge that is cut off.

- **A private channel's thumbnail used to need only a valid token** at a router without etcd. A valid token no longer proves access, so it needs a recent catalog too.
- **A stale catalog that says "suspended" gives 503.** With 403, a lifted suspension would have stopped the players of that edge, although their backup worked.
- **A moderator gets only the recording.** Live media would have needed the scope in every held request, for a broadcast that has ended anyway.
- **Issuing a moderator's token needs `channels`.** The scope `playback` is on every storefront server.

## Where revocations are

These were compared on paper.

| Option | Result |
|---|---|
| A list in the channel's catalog entry | Each revocation sends the whole list to every edge, router, origin and ingest node: 200 MB for 10,000 viewers and 1,000 nodes. |
| The list in the barrier | The same bytes five times a second. |
| A table of its own | Another watch and probe on each edge, and two caches whose ages must be compared. |
| **One key per viewer inside the catalog, and a random ID of the set in the channel** (chosen) | One small event, in order with the entry. The barrier carries 8 bytes. |

An edge compares the ID with the one at which it last looked the viewer up, so a request costs one comparison, and a public channel's none. An edge whose catalog is
stale compares it with the writer's. If they differ, it cannot know who is meant, and answers 503 to all named viewers of the channel. A counter would be wrong after a restore.

**A revocation is of the viewer, not of the tokens issued so far.** Comparing `iat` with the time of the revocation fails open when a backend's clock is ahead, and a page that
renews its token would let the viewer back in. State is bounded because a token with `viewer_id` is refused while its expiry is over 30 days ahead.

**CDNs.** A signed URL is valid until it expires. Signatures of 2 s would need a router request per viewer every second, and no stock player makes one. Named viewers of a private
channel therefore stay on the edges. The cost is the CDN's capacity for them. A cache that asks for `authorize` does work, and gets a key per viewer while the edge may lack a revocation.

**Batches.** Each revocation rewrites the channel, and a takeover's transaction depends on the channel's revision. A control node therefore writes up to 100 revocations of a channel
at once, at most every 100 ms. 9,990 concurrent ones took 14 s.

**The hot path.** The first version wrapped the authorization in another function, and a public request for a part took 429 ns in the handler instead of 406. With the checks as
branches inside it, that is 421 ns. These are medians of 14 alternating runs of a loop without sockets. The remaining 15 ns, twice per part, are 0.1% of the 31 µs that a part costs an edge.

## The budget

Admission counts connections that play, with a delay of 200 ms, and admits an established one without asking. A limit there would let a client establish connections slowly and then
use them all. So a connection takes one of its viewer's 16 leases before any request, and renews it once a second. Counting open connections instead would lock out a phone
for the 5 minutes in which its dead ones stay open.

## Renewing a token

Both players replace the prefix as they send a request, so their cores are unchanged. The first version stopped the page when a request that was held with the old token got its 403 after
the renewal. `TestPlayersFollowRenewalsRevocationsAndTakedowns` found that. The page grew by 0.3 kB with Brotli.

## An edge that is cut off

This is the state at `27bc0500`.

| Case | Result |
|---|---|
| An edge is cut off from etcd, and the writer says that the channel is suspended | 403 |
| An edge is cut off, and last heard from etcd that the channel was suspended | 503, because that may have been lifted |
| An edge is cut off, and the writer has a revocation that it lacks | 503 for all named viewers of that private channel, who move to their backup edge |
| etcd is down, and the edge has the writer's revocations | Everyone else keeps watching live |
| A revoked viewer's token on a public channel | 403, but the channel still plays without a token |
| 10,000 revoked viewers in a channel, or 100,000 in the cluster | A further revocation gets 429. Readmit viewers whose tokens have expired. |
