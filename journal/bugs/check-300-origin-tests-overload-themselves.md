# CHECK-300: The origin's tests overload themselves

**Found by** CI, where six tests of `internal/origin` failed.

**Symptom.** Channels never got their third store, hosts were replaced, and requests to etcd timed out. On a machine that lost a third of its CPU time,
`TestViewersReceiveVerifiedPartsFromEachPeer` also got no part for 20 s.

**Wrong guess.** The same failures had been put down to the machine alone, and nothing was changed.

**Cause.** The tests' load grew with the core count.

- On 32 cores, about thirty tests each started etcd and four origins in one process under the race detector. The origins detected an overload, as they should.
  [CHECK-1](check-1-replication-tests-on-a-busy-machine.md) had the same cause in another package.
- `.ci/run` meant to give each package four cores, but each ran as many tests as there are cores. The log's simulation, with 720 s of CPU time, ran beside the origin's tests.
- The roofline server starts one loop per core, and each copies every part.

**Fix.** The origin runs two tests at a time. `.ci/run` runs the packages without real timers first, and then the others with four tests each. The peers' test uses two loops.
No limit, timeout or assertion changed.

**Check.** With `GOMAXPROCS=32` on six cores, three of the origin's tests failed before. Afterwards all packages with real timers passed there, although `SIGSTOP` withheld about 45% of their time in bursts of up to 80 ms (one run each).
With bursts of up to 300 ms on one core, the peers' test took 10 and 28 s with 32 loops, and 5 and 6 s with two. Its failure was not reproduced.

**Cost.** The origin's package takes 60 to 90 s instead of 45.
