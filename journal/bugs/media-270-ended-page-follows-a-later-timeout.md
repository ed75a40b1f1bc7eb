# MEDIA-270: A host page whose show was ended returns after a later show's idle timeout

**Found by** an independent test of the clients. The third release has it too.

**How it showed.** A live page lost its network, and an operator ended its show. Another host's show then ended by the idle timeout. When the page's network returned, it
went on the air by itself.

**Cause.** The origin answered `timed_out` from the state of the last broadcast, whichever broadcast the session had named.

**Fix.** Only a session of the last broadcast gets `timed_out`. The released state keeps that ID in the optional field `timed_out_broadcast_id`. A session that names no broadcast
still gets `timed_out`, and so does any session if an earlier release wrote the released state, or if the last broadcast was the first since a restore.

**Cost.** A page whose own show timed out, and which stays offline throughout another show, now needs "Go live". It already did if it returned during that show.

**Test.** `TestTimeoutIsReportedOnlyToSessionsOfItsBroadcast` in `internal/partlog`. On a running cluster, the page now stops with `ended`.

**Second fix.** Those three exceptions are gone: [only the ID decides](../end-order.md).
