# CHECK-303: A test's click misses a button that has moved

**Found by** CI, where `TestClusterPageOnAPhone` failed once.

**Cause.** Just after a cluster's start, nodes are `unreachable` until their first report (10 of 10 starts). A page that loads that early lists them above the channels. The next poll
removes that list, and the button moves from under the test's mouse. The failed run's page was not recorded, so this is inferred for that run.

**Fix.** The test waits until no node is listed as failed before it reads the button's position. No assertion changed.

**Check.** With a node that was unreachable at that moment, the click was lost in 5 of 5 runs before, and in 0 of 5 afterwards.

**Cost.** None.
