# HANG-601: A slow query restarts a takeover

**Found by** pausing a simulated writer in the first seconds of a CPU shortage, with several seeds.

**Symptom.** Its most watched channel was replaced after up to 9.2 s.

**Cause.** A takeover that no encoder waits for is dropped after a second, because its reason may have passed. That second included the query of the writer, whose timeouts grow with the queue delay.
Members thus dropped each takeover at the moment at which it had found the writer silent, and started another. The encoder had left after a second too.

**Fix.** The second counts from the end of the query. The longest of 15 pauses is now 5.4 s, and the median 2.7 s.

**Still open.** An origin that has announced a delay of 150 ms may be silent for 2.4 s. Members and the query then add their own delays. Keeping the encoder at its origin during the query gained
up to 2 s in one seed and nothing in most, so it was dropped.

**Test.** `TestSaturatedMemberAdoptsTheChannelOfASilentWriter`.
