# PROMISE-609: A leader that resumes from a pause revokes the leases of healthy nodes

**Found by** an independent check of clients' records.

**Symptom.** Just after etcd's leader resumed from a pause of 8 s, 5 or 6 of 6 healthy origins and edges lost their registrations, in 2 of 6 runs of nine pauses. The fifth release did so in 3 of 4.
With one control node, it happens at each such pause.

**Cause.** etcd expires leases by the leader's clock, which runs during a pause. It checks the leadership before it revokes, but skips that check if Raft has ticked within 150 ms, as it has just after
the resume. A replaced leader then forwards the revocations to its successor. One that is still the leader revokes leases that nobody could renew.

| Option | Result, by reading |
|---|---|
| Make etcd always check its leadership | It has no such setting, each renewal would wait for a read, and a leader that stays one still revokes. |
| Drop forwarded revocations from Raft's connections | It must parse every message, and also misses a leader that stays one. |
| Take a new lease in each term | Every node would write, and every watch fire, during each failover. |
| Count the time outside etcd | Chosen. |

**Fix** (`internal/cluster/metadata/etcdserver/lease_expiry.go`). A member adds 10 minutes to each lease that it grants. Twice a second the leader confirms its quorum, and looks for leases that are over 2 s old.
It revokes one at the ninth such check in succession. A dead node is thus removed after 6 to 6.5 s, as before, and a pause counts as one check.

**Result.** The tester's script lost no lease in three runs, with 18 pauses of 8 s and 6 of 20 s.

**Cost.** Two linearizable reads a second at the leader. After a pause, a dead node stays registered for 4 s more.

**Limits.** A pause of over 10 minutes still revokes all leases. While a member of an earlier release answers, new leases are not extended, because it could become the leader.
If one becomes the leader after a rollback, a node that dies with an extended lease stays registered for up to 10 minutes, or until it restarts. No failover waits for that.
An independent test of the media path confirmed the second: the node was still `unreachable` after 20 and 40 s, while the takeover took 0.6 s.

A lease cannot change its TTL, so both limits last until the node has a new one, and the upgrade's steps ask for a restart. A fix, which has not been tried, needs a node to move its key to a new lease
whenever the members' releases change. `TestKnownIssueDeadNodeStaysRegisteredAfterARollback` and `TestKnownIssuePausedLeaderRevokesLeasesFromTheUpgrade` show the limits, and that a restart removes them.

**Tests.** `TestPausedLeaderRevokesOnlyTheLeasesOfLostNodes`, `TestLeaseExpiresOnlyWhileItsLeaderRuns` and `TestClientsSeeTheTTLThatTheyAskedFor`.
