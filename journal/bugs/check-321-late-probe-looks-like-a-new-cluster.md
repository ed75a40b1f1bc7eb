# CHECK-321: A late probe makes a node refuse etcd after the cluster's first channel

**Found by** a developer, who slowed the unit tests with `SIGSTOP`. `TestHealthNamesAFullDisk` failed in 1 of 4 runs of its package.
On busy cores without stops, `TestRestoreOfADeletedChannelIntoItsOwnClusterAddsNoMargin` failed in the same way in 1 of 210 runs.

**Symptom.** A write failed with "etcd is refused until it has a restore or a channel, because it is a new cluster".

**Cause.** The product was wrong. One probe read etcd before the first channel was created, and a second one afterwards. If the second was answered first,
the client took the first answer for that of another, empty cluster. It logged a rollback, and refused all requests until its next probe.

**Fix.** If the client has first seen a populated etcd while a probe was in flight, and that probe's answer is empty, it asks the member again. The second answer is judged as before.

**Cost.** One more read for such a probe.

**Test.** `TestProbeFromBeforeTheFirstChannelIsNoSignOfAnotherCluster` holds back the first answer. It fails without the fix.
