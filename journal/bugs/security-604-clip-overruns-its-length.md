# SECURITY-604: A private clip overran its Content-Length (D9)

**Found by** an independent test of edges, routers and CDNs.

**Symptom.** Below a prefix with a signed query, `clip.mp4` got a head with the length of 68 bytes of text. Its megabytes followed, in place of the next response on the CDN's connection. `recording.json` got a query appended.

**Cause.** Every 200 below that prefix was rewritten as a playlist, also the head of a streamed body. The server sent whatever chunks followed a head.

**Fix.** Only a response with a playlist's `Content-Type` is rewritten. Both servers count the chunks after `Begin`, and abort a body that would be longer or shorter than its head says, so no handler can repeat the mistake.
A cache gets no clip at all ([SECURITY-603](security-603-takedown-misses-downloads-and-caches.md)).

**Cost.** One subtraction per chunk.

**Tests.** `TestEveryResponseHasItsDeclaredLength` covers 13 resources, 5 prefixes, 4 forms of request, 3 protocols and both servers. `TestBodyOfAnotherLengthThanDeclaredIsAborted` covers the servers alone.
