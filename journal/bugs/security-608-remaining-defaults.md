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

## Fixed with one pod per zone: Helm gave a role's pods each other's keys (K34)

Each StatefulSet, of which a role has one per zone, now mounts a Secret of its own beside the role's. It is optional, so an earlier installation keeps working. `TestHelmChart` checks each pod's keys, and restarts relays with the earlier layout.

With `replicasPerZone` above 1, a zone's pods still share one, because a StatefulSet has one template. These were rejected, by reading:

| Option | Why |
|---|---|
| `subPathExpr` | Kubernetes does not update such a mount, so a renewal would need a restart. An ingest node's takes up to 4 h. |
| A StatefulSet per pod | It renames the pods, and so the nodes, etcd's members and the volume claims of every installation. |
| A sidecar that copies the pod's files | The base image has no shell, so it needs a new command, which the image of the previous release lacks. |

[Relays' restream keys](security-608-relays-read-all-restream-keys.md) are fixed too.

## Open (K34)

`TestKnownIssueCertificatesPermitOtherNodesKeys` shows both.

**A shared certificate can register any name.** All its holders present the same bytes, and a node that replaces a lost one has no other credential. So a thief who registers a free name and a legitimate new node send etcd the same requests.
etcd already refuses the name of a running node, and that of another role's. The only fix is to refuse such certificates, which stops each cluster that was installed with them at its upgrade. An operator gets that by replacing them, and revoking the shared one.
Reserving the names that a node's own certificate has used was rejected: the thief takes another name, which has the same permissions.

**Any origin can write any channel's log state.** A takeover after a writer's crash is that write, by an origin that had no part in the channel, and a compromised origin can make one at will: stores obey a seal from any origin, since no
check can tell a crashed writer from one that the sender cannot reach. It is then the writer, and may write the state under any rule. A signed proof from the stores would therefore cost each takeover time, and deny nothing.
It would take a protocol that tolerates lying members, or disjoint groups of origins, which could not replace each other.
