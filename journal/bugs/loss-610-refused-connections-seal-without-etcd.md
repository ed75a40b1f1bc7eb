# LOSS-610: Refused connections seal a running writer while etcd is down

**Found by** an independent test of takeovers. No release had the bug.

**Symptom.** Just after etcd had failed, a firewall reset a writer's connections for 0.5 s. Its channel stopped until etcd returned, and lost 288 frames.

**Cause.** A takeover [omits its intent](../mass-takeover.md) if the writer refuses every member, and took a confirmation of up to 2 s ago as proof that etcd works. Nothing undoes a seal.

**Fix.** A disconnection requests a confirmation from etcd, and only one from after the disconnection saves the intent. The takeover waits for it for up to 100 ms, and then writes the intent.
The same script then had 1.2 s between parts, and no lost frame.

**Cost.** A takeover that starts at once after a kill waits for one read and up to one tick of 20 ms. All channels of an origin share that read.

**Not changed.** With regions, a refusal [still omits the intent](hang-608-regional-takeover-seals-without-etcd.md) on a confirmation of up to 2 s ago.

**Test.** `TestRunningWriterThatRefusesConnectionsIsNotSealedWithoutEtcd`.
