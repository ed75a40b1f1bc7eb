# STATE-604: `channel set` took the nodes' `VASELKA_REGION` (O9)

**Found by** an independent test of the operator's tools.

**Symptom.** In a shell with a node's environment, a change of labels moved the show, and a takedown failed.

**Cause.** Variables applied to every flag, and `--region` means another thing for a node than for a channel.

**Fix.** An admin command's own flag takes no variable if any role has a flag of that name.

**Rejected.** Variables only for the connection's flags would break scripts that keep a secret out of `ps` with `VASELKA_STREAM_KEY`.

**Test.** `TestChannelSetIgnoresTheRegionOfTheMachinesNodes`.
