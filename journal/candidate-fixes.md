# Candidate fixes

These commits are reverted, because the whole test suite has not run on them. Their bugs are open.

| Commit | Bug | What it still needs |
|---|---|---|
| 953ac9b | An empty control node replaces its cluster | The recovery, upgrade and external etcd tests; a review of the change to `TestQuorumOfThePreviousEtcdIsRefused`; the changelog |
| 7c4fe36 | A title line in a secret, and the advice for a pending creation | Seeing its tests fail; the changelog |
| 6f310f5 | LOSS-12: a member with newer data crashes the leader | An independent test, because its first version crashed a joining member |
| f575633 | PROMISE-50 | The race detector, the log's tests and the upgrade test |
| 6ee5d7f | MEDIA-72 and MEDIA-6 | It is unfinished. |
