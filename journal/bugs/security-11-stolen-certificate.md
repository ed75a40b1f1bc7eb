# SECURITY-11: a stolen node certificate, and the limits of SRT, the kernel and partitions

Found by the project's own journal.

## How it showed

The key of one edge registers edges that do not exist.

## Cause

A certificate names a role, and [by design](../role-certificates.md) whoever has it may start a node of that role.

## Fix

Invented nodes and revocation were fixed later, by [a certificate for each node](../node-certificates.md). The other three cases remain limits. The first analysis follows.

Not fixed, and no attempt was made beyond this analysis.

| Case | What rules a fix out |
|---|---|
| Invented nodes | A thief who runs the real program sends exactly the requests of an operator who adds an edge. Calling the node back proves nothing, because the thief answers. Only a certificate or an approval for each node would tell them apart, and both are new features, as is a revocation list. |
| SRT's stream key | SRT sends the stream ID in its handshake, before any key is agreed, also with a passphrase. |
| ffmpeg before Linux 5.13 | Landlock does not exist there. The alternatives need privileges or user namespaces, which the units do not grant. |
| A node that is cut off | No message reaches it. It could only refuse everybody after a timeout, which ends the promise that shows outlast an outage of etcd. The API reports the change as pending. |

Three ways to bind a registration to today's certificates were examined, and not built. All nodes of a role share one key, whose certificate names no node or address.
Pinning each name to its first key therefore tells no two nodes apart. Requiring the registered address to be the connection's source breaks nodes behind NAT, and
the thief registers his own. Accepting only the roster's names would end the promise that a node is added by starting it.

The manual now says how to [replace the CA](../../docs/guide/operations.md#replace-the-ca). In one run, a show played after each of its three rolling restarts.

## Cost

None.

## Tests

`TestNodeCertificateActsOnlyUnderItsName` replaces the expected failure `SECURITY-11`.
