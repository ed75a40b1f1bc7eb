# CHECK-320: The tests of origins in one process race the real clock

**Found by** a developer, who gave the unit tests about a fifth of their time, with `SIGSTOP` for up to 0.25 s and sometimes 0.8 s.

**Symptom.** `internal/origin` failed in 4 of 4 runs, in seven tests. Channels got no third store, no origin took one over, or a report had too low a bitrate.

**Cause.** The product's timeouts start at 200 ms. On a slow machine, origins rightly detect an overload and replace each other, and the test's host misses its frame rate.
[CHECK-1](check-1-replication-tests-on-a-busy-machine.md) and [CHECK-300](check-300-origin-tests-overload-themselves.md) only reduced the tests' own load.

**Fix.** The tests run on the fake clock of `testing/synctest`. CHECK-1 had called that impossible, but only sockets prevent it: files, TLS, gRPC and etcd's server all work.
Package `memnet` replaces the sockets. This covers the cluster tests of `origin`, `origin/native`, `partlog/replication`, `control`, `control/admin` and `cluster/status`.
No assertion, timeout or workload changed. Each case of `TestBroadcasts` now has its own cluster, because a bubble cannot have subtests.

**Failed attempts.**

- Without any latency, three tests failed because two events had equal times, or a delay was 0. A write now takes 50 µs, and a request to etcd 1 ms.
- With several threads, the race detector aborted after 9 s with `ThreadSanitizer: CHECK failed`. Go 1.26.8 runs all timers of a bubble in one race context
  (`bubble.timers.raceCtx` in `runtime/time.go`). `memnet.RunTest` sets `GOMAXPROCS` to 1.
- `TestCopiesStopBeforeEtcdRefusesCues` did not end without latency. It had never failed, and keeps the real clock.

**Check.** No run failed afterwards:

| Package | Slowed, race detector | Race detector | Neither |
|---|---|---|---|
| `origin` | 15 | 22 | 42 |
| `partlog/replication` | 10 | 30 | 58 |
| `control` | 10 | 30 | 23 |
| `origin/native`, `control/admin`, `cluster/status` | 10 | 150 | |

Of 32 random mutations that each disable one condition of the product, the tests detect 20. The previous tests detect none of the other 12 either.
With stops of up to 1.5 s, `TestUpdateWithALostResponseIsAppliedOnce` exceeded a request's 3 s in 1 of 6 runs. On the fake clock, it and its sibling passed 10 of 10.
The other tests of `cluster/metadata`, and those of `cluster/access` and `node`, keep real sockets, so a stall of about 3 s can fail them.

**Cost.** These tests no longer use TCP or run goroutines simultaneously, which the tests in `e2e` do. The product has three hooks for them:
`wire.DialSocket`, the options of `metadata.NewClient`, and `replication.Config.ReadBootTime`. Without the race detector, `internal/origin` takes 10 s instead of 95.
