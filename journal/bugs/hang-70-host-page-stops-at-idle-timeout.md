# HANG-70: The host page sometimes stops for good at the idle timeout

**Found by** an independent test of the pages, in one of three runs.

**How it showed.** After the idle timeout, a returning page usually started a new show, but sometimes said that someone else had ended it.

**Cause.** The writer refused a session that was still connected with `ended`, which is final, and one that returned later with `timed_out`. A silent WHIP session
lasts 30 s, so only a shorter `--idle-timeout` meets one. With 5 s and a stopped camera it repeats.

**Fix.** A silent session of an ingest node gets `timed_out` too. The node does not report that to the page, which therefore asks for the same broadcast when
its media returns. Had it started a new one at once, a later `channel end` could not have kept it off the air.

**Test.** `TestHostPageReturnsAfterAnIdleTimeoutDuringItsSession` in `e2e`.

**Another lead that is no bug.** A page that was never live can end a show whose host is away, by "Go live" and a confirmed "End show". A page that has been
reloaded is in that same state, and must be able to end its show. Its key also lets it go live first. `testEndFromASecondPage` requires this behaviour.
