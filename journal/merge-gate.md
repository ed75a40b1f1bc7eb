# The merge gate and the extended suite

## Problem

On 219071b, `.ci/run` took 1,682 s and had refused three of seven submissions. It ran its stages one after another. `e2e` was one package of over 100 files,
in which about 40 tests ran alone and the rest five at a time, on cores that they shared with each other. Its verdict included real-time targets, such as the 600 ms of P3 and
bystanders that may not stall. It never ran `scenarios/faults/`, so a regression of P2 landed.

## What the tests cost

Each top-level test of 219071b ran once as its own process in its own network namespace, six at a time on five cores that also compiled. The two tests of injected bugs and the
calibration were left out.

| | |
|---|---|
| Tests | 201; the first 199 took 4,745 s in sum, and 2,558 s of CPU time |
| Mean use | 0.54 cores per test; under ten tests exceeded 1 |
| Failures | 4: three in which bystanders or a transcoded host lost time or frames, and the edge benchmark, whose edge said `overloaded` |
| `fdatasync` of 250 kB meanwhile | Median 0.9 ms, maximum 20 ms, of 100 |

So the tests mostly wait, and their number of cores, not their CPU time, bounded the old run. Every failure under that load was a time target.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The unit of scheduling | One top-level test. A process and three namespaces cost under 0.1 s. | One package: `watch` and `ingest` alone take over 600 s each in sequence. |
| The mark of an extended test | A directive in its doc comment, which the runner parses. `go test -run NAME` runs any test, vet and the linter see every file, and a misspelt directive is an error. | A build tag moves tests between files. A call that skips hides the test from `go test`, and the runner would have to start every test to learn its suite. A prefix renames tests that the docs cite. |
| Ports | A network namespace per job | Ranges of ports: some tests need the documented ones. |
| Processes that outlive a job | A PID namespace | A process group, which a node can leave |
| Order | Longest first, and no job overtakes another | Filling idle cores with small jobs starves the wide ones until the end. |
| The disk | Shared, since it was not a bottleneck | tmpfs per job, which would remove the latency of a sync from every test |
| Other load on the machine | Tests without time targets | A higher priority, which hides the dependency instead of removing it |

## What each change gains

- **Tests as parallel jobs.** The gate's end-to-end tests hold 2 or 4 cores each, so 32 cores run 8 to 16 at a time, and none runs alone.
- **The simulation of the log without the race detector.** With the detector it took 683 s of CPU time, and 622 s on five cores beside four busy loops, which made it the longest job.
  Without it, the same seeds take 43 s. A run has one goroutine, so the detector has little to find; that job is now extended.
- **A fixed `RAPID_SEED`.** Property tests drew a new seed in every run, and [one such seed](bugs/check-1-player-backoff.md) refused an unrelated change. The extended suite draws new ones, with ten times the cases.
- **`TestSafetyHoldsUnderFaults`** has the nine faults of `TestPromisesHoldUnderFaults`, and judges every rule of P1 to P4 except "answered late". The original is extended, unchanged.
- **Injected bugs** are extended, but their replaced lines go stale within an hour of work on the edge, as one did. The gate checks that they still apply and compile.

## Result

One run of the gate's 258 jobs took 514 s on 24 cores that other work also used, with the packages installed and a partly warm build cache. The preparations took 42 s. The longest jobs were
the race tests of `fanout` (173 s) and `muxer` (165 s), so the sum of the jobs bounds the run, and more cores shorten it. Its three failures were a linter's finding, a failure of the pages' checks and missing journal entries.

## Known issues

A known-issue test used to pass when its bug did not show, so it could not fail. It now fails then, and a symptom that is an error must match a pattern. Some of these tests do not show their bug in a typical run:
those of MEDIA-13 and of HANG-170's slow start did not, and PROMISE-264's showed it by 9 ms. Expecting their bug would fail at random. They assert its absence instead, so a failure keeps the logs of a rare event.

## Virtual time

The guess was that many tests of the edge still used the real clock. Only two did. The test of the `CMSD-Dynamic` field now uses the virtual-time fixture, and the other compares headers on real sockets.
The standard server's tests of expiry and retention now run on `memnet`, and the first checks the time of the reset to 1 ms. The event loop cannot follow: it needs file descriptors, and takes a request's arrival time from the kernel.

## Failures under load

The gate's jobs ran on five cores, beside a busy loop on four of them, or with up to three runners on the same cores.

| Failure | Cause | Fix |
|---|---|---|
| A new cluster never selected its witnesses, once | A race in the product | c3260cc0 |
| `TestClusterPageOnAPhone`: the page listed a failed node for 30 s after the start, once | Unknown. Over 250 further starts, on a later commit and with up to eight clusters on three cores, listed none. | A browser test that times out now prints the page's text. |

## Cost

The gate no longer has the isolation tests, the deployment guide, or any test that requires `bench` or `check` to exit with 0, since all of these include a time target. A change that breaks them is found only by `.ci/extended`.

## The linter's cache

The gate failed in a fresh clone of a commit whose code had just passed in another. The linter's cache is keyed by content but stores absolute paths, and the other clone had been deleted,
so the exclusions no longer matched. Each run now has its own cache.
