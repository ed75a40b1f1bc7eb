# SECURITY-608: Every relay could read all restream keys (K34)

**Found by** a review of the manual's warnings.

**Symptom.** A relay's certificate read each output's URL, with its key, from `outputs/`.

**Cause.** etcd's permissions were per table, and each relay watches the whole table to learn its assignments.

**Fix.** The member filters what it sends to a relay: a value keeps its outputs only if it is assigned to the boot ID that the request proves. The assignment is in the same value, so the event that moves
a channel has its URLs. Transactions and range streams may not touch the table, because they pass no filter, and comparisons could search for a value.

**Rejected.** Encrypting each URL for its relay, or a table per relay. Both change what is stored, and need a migration that waits for the last relay and control node of the previous release.
The filter stores nothing new. On real processes, one output moved through three relays, two of which had e70ce452.

**Cost.** A member decodes and encodes each change of that table once per relay, where all relays shared one encoding. That was not measured.

**Remains.** A relay learns the keys of each channel that it is ever assigned. A control node of the previous release filters nothing.

**Test.** `TestRelayReadsOnlyTheOutputsOfItsProcess`.
