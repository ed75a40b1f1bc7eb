# CHECK-1: The tests of the replication service fail on a busy machine

**Found by** a review of the tests: one run of four failed with the race detector on two cores.

**Symptom.** "The writer was superseded", or a channel that never got its third store. With 24 tests at once on two cores, 5 of 90 failed.

**Cause.** The origins did what they should. Round trips of over 200 ms made a writer hand its channel over, or count the cluster as
overloaded and add no third store. The tests expect the first origin to stay the writer of three stores.

**First fix, undone.** Their services ran on a clock that was eight times slower, and the tests waited for 90 s instead of 20. That changed the timing of fault tests.

**Fix.** The clock and the wait are those of `87da2dd` again. The load came from the tests themselves, each of which starts etcd and three or four origins, so they now run one at a time.
With the race detector on two cores, 1 of 3 parallel runs of the package failed. Of 10 serial runs, two at a time on the same cores, none did.

A fake clock was not possible: the tests exist to cover real sockets, files and etcd, which `testing/synctest` cannot contain. A machine that stops them for over a second can therefore still fail them.

**Cost.** The package takes about 23 s under that load.
