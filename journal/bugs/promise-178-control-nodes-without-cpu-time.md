# PROMISE-178: control nodes that lack CPU time delay takeovers and registrations

**Found in** the project's own runs of [a zone's loss](../zone-loss.md#what-grows-with-the-cluster).

**Symptom.** With 90 machines and 2 cores for each control machine, takeovers took 2.8 s instead of 0.3 s.

**Cause.** Each takeover is a write to etcd, which fences the previous writer. It waits for an election and for the members' CPU time.

**Not fixed.** Seven changes have [reduced that load](../control-plane-scale.md#1750-nodes-through-a-zone-loss), which only moves the limit. A takeover
without that write could leave two writers. Nothing else was tried.

**Test.** The expected failure `PROMISE-178`, in which the surviving members get about 1% of the time.

**One write instead of two.** [With regions](../region-loss.md#takeovers-through-a-distant-etcd), the takeover of a failed writer omits its intent, which halves these writes. In one region it keeps the intent, so that an unreachable etcd never
leaves a channel sealed. Members that get 1% of a core cannot make the other write in time either, so the case remains.
