# PROMISE-608: A control node at a new address was healthy, but confirmed no change

**Found by** an independent test of the operator's tools.

**Symptom.** After a control node was added or moved, each change through it took 5 s and got 202, until the origins restarted. The pending deletion was logged without its channel's name.

**Cause.** Witnesses report only to the addresses of their `--etcd`, and a member confirmed only from the reports that it got itself.

**Fix.** A member that has not heard every witness also asks the other members to confirm. Their confirmation starts after the change, so it covers it. A pending request is logged with its path.

**As etcd's leader,** such a member also replaced no witness, because only the leader selected them. After 6 s without the reports that it needs, it now says so in its status, and the other members select them.
Each one first confirms the current set through its own reports, and the write is conditional. They prefer incumbents, so different views cause no alternation.

**Test.** `TestControlNodeThatTheOriginsDoNotKnowConfirmsChanges` and `TestWitnessIsReplacedUnderALeaderThatTheOriginsDoNotKnow`.
