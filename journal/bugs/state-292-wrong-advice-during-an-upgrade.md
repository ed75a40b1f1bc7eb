# STATE-292: Origins ask for etcd 3.7 during an upgrade

**Found by** an independent check of the operator's tools.

**Symptom.** Beside control nodes of `87da2dd`, a new origin that got a cue logged the error "use etcd 3.7", although etcd was embedded.

**Cause.** Those control nodes deny origins etcd's status. `SpaceMonitor` took every denial for that of an external etcd 3.6.

**Fix.** A denial by control nodes gives a warning that names their upgrade. Only the message changes, so it costs nothing.

**Test.** `TestSpaceMonitorAsksForAnotherEtcdOnlyIfThatIsExternal`.
