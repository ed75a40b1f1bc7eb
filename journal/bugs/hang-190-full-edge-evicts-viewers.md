# HANG-190: A full edge evicted viewers who were playing

**Found by** a review of 9e66a16, an attempt to fix [SECURITY-10](security-10-budgets-of-one-client.md). No release had it.

**Symptom.** If most of a full edge's viewers shared an address, as behind a cache or a carrier's NAT, each viewer from elsewhere made one of them get `503 overloaded`.
That address also lost the allowances for failovers and swipes, new viewers from elsewhere exceeded `--max-viewers`, and viewers were refused while others had the top rung.

**Cause.** The attempt gave other addresses a claim to half of the edge, although an address does not tell one client from many.

**Fix.** Admission and ceilings ignore the address again. It only limits [reported stalls](state-131-one-client-raises-the-stall-page.md).

**Cost.** One client can fill an edge again.

**Tests.** `TestViewersOfOneAddressGetEachAllowanceAndAreNeverEvicted` and `TestViewersOfOneAddressAreRefusedOnlyWithEveryoneOnTheLowestRung`. They replace
two tests that required the eviction. The end-to-end test of a viewer at another address is now part of SECURITY-10's expected failure.
`TestConnectionsWithoutAWindowTakeNoCapacity` no longer has a case for the same address, because admission ignores addresses.

On a real edge with `--max-viewers=40`, 40 viewers at one address played while 10 others tried to join. The 40 got 20 refusals in 280 requests before the fix, and none after it.
