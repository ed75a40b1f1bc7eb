# HANG-605: A power loss emptied the keys of `up` (F8)

**Found by** an independent test of disks, power loss and wall clocks.

**Symptom.** After a power loss 8 s into its first run, all 51 keys, certificates and tokens were empty, and `up` did not start again.

**Cause.** They were written in place, with no sync. So were the files of `vaselka certificate`, and a founding member's token.

**Fix.** `durablefile.Replace` writes and syncs all files of a change, and only then renames them, so a full disk also leaves a key and its certificate matching.
A write in place had kept an operator's owner, mode and symbolic link, so the replacement keeps them too.

**Tests.** `internal/transport/durablefile`.
