# SECURITY-608: Without keys on the control nodes, a cut-off edge missed a change to private

**Found by** an independent test of the clients and connectors.

**Symptom.** With playback keys only on the edges, `PATCH {"public": false}` got 200 at once, and an edge without etcd served the show without a token for good.

**Cause.** A barrier said only whether every node must require a token, which needs a control node with keys. The API waited for a confirmation only in that case.

**Fix.** A barrier also says that the channel is not public, which an edge with keys applies. The API confirms every change to private.

**Rejected.** Requiring tokens everywhere once any edge reports keys: a cut-off edge may report nothing, and edges without keys would stop serving during a roll-out.

**Cost.** That request takes 2 s also in a cluster without keys. A writer or relay of e70ce452 does not pass the field on.

**Tests.** `TestWritersPrivacyAppliesAtAnEdgeWithKeys` and `TestPrivateReachesACutOffEdgeAlthoughControlNodesHaveNoKeys`.
