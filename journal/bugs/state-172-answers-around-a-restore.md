# STATE-172: a valid token gets 401 during a restore, and a restore hides missing playback keys

**Found by** reading, and reproduced by their tests.

| Symptom | Cause | Fix |
|---|---|---|
| An admin token that a restore had not reached got 401, also between a failed restore and its repetition. | Retry-later applied only while the cluster had no token at all. | It applies to every unknown token that is not revoked, until etcd is populated. That is read before the token, so a restore that ends in between gives no 401. |
| A restore of private channels succeeded while an edge served them without a token. | Only a creation and a change of the setting checked the nodes' keys. | The restore is pending. |

**Cost.** A mistyped token gets 503 until a new cluster has a channel. A restore can get 202.

**Tests.** `TestTokenThatARestoreHasNotReachedGetsRetryLater` in `internal/control`, and `TestPrivateIsPendingWhileAnEdgeLacksPlaybackKeys` in `e2e`.
