# STATE-25: a public channel's viewers get 403 just after its deletion

**Found by** an independent record of clients' requests.

**Symptom.** With playback keys, 28 to 65 requests of 40 viewers got "playback token is missing", from 3 to 177 ms after each deletion.

**Cause.** The catalog loses the channel at once, and an unknown name needs a token. The [last access rule](state-25-end-of-a-deleted-channel.md) applied only from the end record, which arrives up to a part later.

**Fix.** While the edge still has the window of a channel that the catalog lacks, that channel's last rule applies too.

**Cost.** A request that would be refused for an absent name takes the lock of the edge's channel registry once.

**Test.** `TestLastAccessRuleAppliesBeforeADeletedChannelsEndArrives`.
