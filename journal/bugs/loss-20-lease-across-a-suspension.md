# LOSS-20: A writer's lease does not expire while its machine is suspended

**Found by** a review, from reading. It was not reproduced, because that needs a suspended machine.

**Cause.** The log assumed that monotonic clocks run during a suspension. Go reads Linux's `CLOCK_MONOTONIC`, which does not. A writer and one store that resumed
together could confirm barriers for the rest of the lease, although a new timeline had replaced theirs.

**Fix** (`internal/transport/suspension`). An origin's clock adds the difference to `CLOCK_BOOTTIME`. Confirmations from etcd carry Go's time, so those from
before a suspension are ignored. An edge could likewise serve its last playlist after it had resumed. It now ignores the barriers and
confirmations that started before a suspension.

**Cost.** At most one system call every 0.2 ms on an origin or an edge.

**Test.** `TestUptimeIncludesASuspensionAndEarlierConfirmationsDoNot` and `TestBarrierFromBeforeASuspensionJustifiesNoPlaylist`, with a model of the two clocks.
