# SECURITY-5: A deleted channel's media and thumbnail were still served

**Found by** four independent tests: of the log, of clients' requests under faults, of the admin API, and of edges, relays and routers.

**Symptom.**

| Case | Served after the deletion for |
|---|---|
| The name is on the air again within 1 s. If the successor is public, no token is needed. | 5 s, or 17 s behind a relay |
| The edge is cut off from the origins | Over 40 s |
| The show has ended, and the origins are cut off from etcd | Over 40 s |
| The thumbnail, under a public successor | 13 s |

**Cause.** Windows, grants and thumbnails were kept by name. An edge learned of a deletion only from a barrier that found no broadcast.

**Fix.**

- A barrier's result has the channel's ID and its first media sequence number. Relays and edges drop earlier records, also those
  that arrive later. A comparison of IDs alone would have missed records in flight, and those of a parent that is behind.
- The catalog has the ID, and every edge reads it. A window is not served under another channel's entry, or from 1.5 s after a current
  catalog has lost the name. That delay lets viewers see the end.
- Thumbnails, connections' grants and the tokens that the admin API issues are bound to the ID.

**Cost.** One catalog lookup per request, and the catalog's memory on edges without playback keys. An edge that is cut off from etcd answers
503 for a name that was created again meanwhile.
The barrier result, the log state, the catalog, the thumbnail report and the token each have new optional fields. Nodes of the
previous release ignore or drop them, so the fix is complete once all nodes are upgraded.

**Tests.** `internal/delivery/edge/access_test.go`, `TestWindowsDropTheRecordsOfADeletedChannel` and
`TestThumbnailIsNotServedForASuccessorOfItsChannel`.

## Behind a cache, and on an isolated edge

**Found by** a review of the first fix.

**Symptom.** Varnish accepted a deleted channel's token for 60 s, and served that channel's cached parts to the viewers of its successor. A
request without a token that was coalesced with another got its segment 3 s after the channel had become private. An edge that reached
neither etcd nor an origin served its parts for as long as that lasted.

**Cause.** The cache kept objects by name, checked a request only on arrival, and kept that answer for 60 s. The edge asked for evidence of
a deletion, and for none of the channel's existence.

**Fix.**

- `authorize` lasts 1 s, and returns `Vaselka-Cache-Key`, which Varnish adds to every key. It is the channel's ID while etcd has confirmed
  the catalog within 2 s. Otherwise it changes every second, so the edge decides on each object again and the cache needs no rule for deletions.
- Varnish authorizes a request again if it has waited for media for over 1 s. Varnish compares lifetimes with a request's arrival, so that
  second lookup has the current second in its key. Doing so for all requests would make all tokens expire at the same instant.
- An edge serves nothing unless a barrier or a confirmation of the catalog is at most 2 s old.

**Cost.** An edge behind a cache gets one `authorize` request per token and second, instead of one a minute. A cache stops serving its
media 1 s after its edge has failed. While etcd is down, its objects last for only a second. An edge that has lost both etcd and the
writer answers 503 for listed parts after 2 s.

**Tests.** `TestVarnishSeparatesChannelsOfOneName`, `TestVarnishAuthorizesAWaitingRequestAgain`,
`TestCacheKeyIsStableOnlyWhileTheChannelIsKnownToExist` and `TestMediaNeedsARecentAnswerFromTheWriterOrFromEtcd`.
