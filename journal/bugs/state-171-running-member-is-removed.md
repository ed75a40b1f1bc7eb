# STATE-171: `node remove` removes a running etcd member while etcd is full

**Found by** reading, and reproduced by its test.

**Symptom.** A control node had been restarted to raise the quota, and was healthy. `node remove` succeeded, and took its vote.

**Cause.** Only the registration showed that a node runs, and a full etcd accepts none.

**Fix.** The removal gets 409 while the member's Raft port answers. Refusing every removal from a full etcd was rejected: `node defragment`
needs all members, so a lost one must be removed first.

**Cost.** The removal of a silent control node takes 1 s longer.

**Test.** `TestControlNodeThatRunsWithAFullEtcdIsNotRemoved` in `e2e`.
