# PROMISE-606: The upgrade's steps did not say when to change a store's permissions

**Found by** an independent test of the operator's tools.

**Symptom.** With a user per role, `chmod -R g+w` came before the archivers' upgrade. A channel's first show in between could never be held or deleted, in 2 of 2 runs.

**Cause.** An archiver of `e70ce452` creates directories with the mode 0750, and an upgraded one repairs a directory only when it writes in it.

**Fix.** The steps put the command after the last archiver's upgrade. That order worked in one run.

**Test.** None.
