# CHECK-250: A test assumes that etcd's use of its quota never falls

**Found by** a run of `TestCopiesStopBeforeEtcdRefusesCues` on a busy machine.

**Symptom.** States were still copied 10 s after the test had seen etcd use 52% of its quota.

**Likely cause.** That figure includes pages that etcd is about to free. In ten runs it fell by up to two points between reads, which is the test's whole margin over the limit of 50%.

**Fix.** The test refills etcd to the same 52% while it waits. Its limits are unchanged.
