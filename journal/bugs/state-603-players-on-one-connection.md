# STATE-603: Players on one connection counted as one viewer (D12)

**Found by** an independent test of edges, routers and CDNs.

**Symptom.** Four players on two channels, which shared a connection as on HTTP/2, counted as one viewer of one channel.

**Cause.** A connection had one channel and one session ID, which each request replaced.

**Fix.** It has up to 16 players. An ID that changes its channel moves at once. A request without an ID belongs to the channel's newest player, because our page sends the ID only with its reports. Players that never send one still count as one per connection.

**Cost.** A client that forges IDs needs 16 times fewer connections for the same count.

**Test.** `TestPlayersOnOneConnectionCountSeparately`.
