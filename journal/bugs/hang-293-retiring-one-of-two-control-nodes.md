# HANG-293: One of two control nodes cannot be retired

**Found by** an independent check of the operator's tools.

**Symptom.** The guide's steps took a cluster from three control nodes to two. At the next one, `node remove` and every other change
failed with "etcd is unavailable".

**Cause.** `node remove` accepts only a stopped node. Removing a member needs a quorum, which one of two members is not.

**Not fixed, and not attempted.** The member would have to be removed while it runs, which the command refuses so that a wrong name
cannot take a working member's vote. The guide now states the precondition.

**Test.** `TestKnownIssueOneOfTwoControlNodesCannotBeRetired`.
