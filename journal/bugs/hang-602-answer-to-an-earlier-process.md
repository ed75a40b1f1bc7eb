# HANG-602: An answer to an earlier process keeps a dead member alive

**Found by** seed 5014552 of the log's simulation, after two kinds of fault had been added.

**Symptom.** A restarted origin opened a generation with a member that had died, and never replaced it, so the channel stayed stopped.

**Cause.** A pong for the origin's previous process reached the new one. It echoed a time from the previous clock, which lay in the future, and so covered every later probe of that peer.

**Fix.** An answer whose time lies in the future is ignored.

**Test.** `TestAnswerToAnEarlierProcessDoesNotKeepADeadMember`.
