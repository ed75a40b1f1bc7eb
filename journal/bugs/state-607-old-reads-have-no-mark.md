# STATE-607: A control node without etcd gave old answers with no mark (B11)

**Found by** an independent test of the admin API.

**Symptom.** A cut-off control node showed a suspended channel as not suspended, with its revoked key. Its list of channels lacked `stale` for 2 to 3 s. Revoked viewers and archived channels got 503.

**Cause.** Each handler fell back to its cache by itself, and only one had a mark, which came from the cache's age and not from the failed confirmation.

**Fix.** The two functions that fall back record that in the request's context. `runQuery` then marks the response, and turns a 404 into 503. Revoked viewers and certificates,
of which a control node has no cache, are read from its own etcd member.

**Rejected.** A cache of up to 100,000 revocations on each control node, whose member already stores them.

**Cost.** An optional field in eleven responses and in a single output. A single broadcast and the list of cues have none: they come from the store and the writer.

**Test.** `TestEachReadWithoutEtcdIsMarkedAtOnce`.
