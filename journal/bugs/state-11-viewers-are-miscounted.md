# STATE-11: health and deal reach miscount viewers

**Found by** an independent test of the players.

**How it showed.** A viewer who had waited for the show and could reach no edge left health at `ok`. Three outages of 8 s were counted as 55
to 82 s.

**Cause.** The page keeps its state, such as `offline`, `failed` or `away`, until the picture moves, and only `connecting` was reported as
starting. The times of a request that failed were added to the next report, although an aborted request can still arrive.

**Fix.** Once the router lists a broadcast, a viewer without a picture is reported as starting, whatever the label says. `away` ends 3 s
after the host's return at the latest. Times are sent once, and only to a server that has answered since the last request to it, so an
outage is reported when it is over.

**Cost.** The first request to each server in an outage takes its times with it, so the start of an outage can go uncounted. Counting
exactly would need cumulative reports and state for each viewer across edges.

**Tests.** The cases `waiting viewer` and `outage report` of `TestWatchPageStates` in `e2e`.

**Failed attempt.** Sending the whole outage in one report counted 4 of 18 s: an edge spreads such time over a connection's later reports,
and the player soon left the backup. Spreading it at 1.5 s to a report counted 11.5 of 17.3 s: the first report on a connection
counts as no time, so each change of edge still lost one. The player also dropped the playback that the outage replaced.

**Second fix.** A report has all of the time that was on time, and as much missed time as has passed since the previous report to that edge.
The first has none. An edge therefore never has missed time left over when the player leaves (`web/test/reporter.test.ts`).

**Third fix.** An edge credited a connection with no more time than it had lasted, so on a new connection the outage still replaced playback.
Time on time and missed time now have that limit each. Credit for time before the connection would have let a client that reconnects count as many viewers.
The cost is that a false report can count as one viewer who is on time and one who is not, instead of either.
`TestOutageBeforeAConnectionIsCountedInFull` expected the replacement, and now expects all of the reported time.
