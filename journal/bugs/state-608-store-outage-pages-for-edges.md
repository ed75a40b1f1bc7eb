# STATE-608: an outage of the store pages with "has no edge"

Found by an independent test of the operator's tools.

**Cause.** A router counted a replay's 503 in `vaselka_router_responses_total`, where any 503 means a lack of edges.

**Fix.** Only `vaselka_replay_responses_total` counts replays.

**Cost.** No metric counts the replays that a router refuses before it has authorized them.

**Test.** `TestFailedReplayIsNotCountedAsALiveResponse` in `internal/delivery/router`.
