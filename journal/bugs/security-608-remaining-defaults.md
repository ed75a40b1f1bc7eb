# SECURITY-608: Cut-off nodes, shared certificates, SRT's key and ffmpeg's network (K31, K34, K35, K36)

**Found by** a review of the manual's warnings and of the journal.

## Fixed: ffmpeg had the network on most kernels

Landlock denies TCP from its version 4, and UDP from version 10. A node with an earlier one started without a flag, and an exploit of ffmpeg could reach the cluster's network.
A seccomp filter now denies it every socket except Unix and netlink ones, on amd64 and arm64. A network namespace was rejected, because containers seldom allow one.
The cost was not measured, and no hardware encoder was tried. `TestProgramCannotCreateANetworkSocket` shows the filter on any kernel.

## Safe by default already

Outside loopback, SRT and an ffmpeg without Landlock need a flag. SRT cannot be made safe: its stream ID is in the handshake, before any encryption, and stock encoders have no other field for the key.

## No fix is possible without giving up an outage of etcd

A node that is cut off from etcd receives the same messages as in an outage of etcd, in which shows, restreams and reads must go on. So it cannot learn of these changes:

| Change | What bounds it |
|---|---|
| A revoked certificate or admin token (K35) | The revocation is pending until that node has confirmed it. |
| A channel made private after a recovery (K31) | It needs a writer, its stores and an edge that all run through the recovery cut off. The new cluster cannot tell them from stopped nodes, so it cannot wait for them either. |
| A deleted output (K36) | The relay stops after 6 s if the writer has etcd, and otherwise once it reaches its successor. A shorter lease would stop restreams at each election of etcd's leader. |

## Open, and not attempted (K34)

Each has a fix, and none is small. `TestKnownIssueCertificatesPermitOtherNodesKeys` shows all but the third.

| Exposure | What a fix needs |
|---|---|
| `vaselka certificate` without a node issues shared certificates | The guides name their nodes. Refusing the short form would break the released upgrade procedure, and nodes whose names are not known in advance. |
| Any origin can write any channel's log state | Any origin may take over any channel, so a write would need a proof from the channel's stores. Requiring that an origin names itself as the writer gains nothing: it would take the channel over first. |
| A role's pods share a Secret | A StatefulSet has one template, so each pod would need a certificate that is issued at its start. Mounting only its own files by `subPathExpr` would end renewals without a restart, because Kubernetes does not update such a mount. |
| Every relay can read all restream keys | Each output's key would be encrypted for its assigned relay, and again at each reassignment, or be in a table of that relay. Relays of the fifth release watch `outputs/` for the URLs, so it must stay readable through the upgrade from it. |
