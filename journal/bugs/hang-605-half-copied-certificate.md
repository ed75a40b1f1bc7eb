# HANG-605: A half-copied certificate cost etcd its quorum later (O7)

**Found by** an independent test of the operator's tools.

**Symptom.** Only the `.crt` files of a renewal were copied. All nodes logged that they kept the previous certificate. After the next fault of the Raft ports, etcd had no quorum for good.

**Cause.** etcd got symbolic links to the operator's files, and reads them for each connection that it opens.

**Fix.** etcd gets a copy of what the node has loaded. The certificate and the key are in one file, which is replaced atomically.

**Rejected.** etcd's `TLSInfo` has no exported hook for a certificate. A memory file works only on Linux, and a temporary directory is read-only in the chart's pods.

**Cost.** A control node's data directory has a copy of its key, with the mode 0600. It already had all of etcd's secrets.

**Test.** `TestEtcdReadsOnlyCertificatesThatHaveLoaded`.
