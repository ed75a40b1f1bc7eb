# CHECK-604: Chromium sometimes crashed at its start, and failed a test

**Found by** the extended suite, and two runs of the pages' tests, on a busy machine.

**Symptom.** `start Chromium: Target.createTarget: EOF`, before any page had loaded.

**Cause.** All three crash dumps show a segmentation fault at the same address in `getenv`, outside the main thread. A trace of `setenv` showed that Chromium 148 adds `FC_FONTATIONS` when it has 14 threads.
glibc 2.36 then moves the environment's array and frees the old one.

**Fix.** The variable is set before the start, so that `setenv` replaces it in place.

**Test.** None: 60 starts in a loop did not repeat the crash, so the fix rests on the dumps and the trace.
