# A certificate for each node, and its revocation

## Problem

A certificate named only a role ([role-certificates.md](role-certificates.md)). A test registered an invented edge with an edge's key, and the only remedy for a stolen key was a new
authority and three rolling restarts. A renewal needed a restart too, and SIGHUP, which operators send to ask for one, ended a node without a drain.

## Decisions

All options were compared on paper, and only the chosen ones were built.

**The name is a URI.** The common name stays the role, so etcd's own check of it and every earlier certificate keep working. A URI of the scheme `vaselka` that does not
parse leaves the certificate without a role, because ignoring it would make the certificate a shared one.

**A revocation is an identity and a `NotBefore`.**

| Option | Why not |
|---|---|
| Serial numbers | The thief may have an earlier certificate of the node, whose file a renewal has overwritten. The list also grows with every rotation. |
| The name, for good | A control node is replaced under its name. |
| The name and the time of the request | It compares the issuer's clock with a control node's. An issuer that is an hour ahead would make a revocation miss, silently. |
| A signed list in a file | It must be copied to every machine, and nothing confirms that it was. |
| **The name and the `NotBefore` of a presented certificate** | One key per node in etcd, confirmed by the nodes' reports. A renewal within the same second needs a later `NotBefore`, which the issuer ensures. |

**Every TLS connection gets its configuration from one object, with its socket.** A check in the handshake alone would leave a watch open for ever, and a check per message would cost the
media path. The object notes the socket before it checks the list, so a revocation either fails the handshake or closes the socket. It serves the peer services, both ends of etcd's gRPC, the Raft listener and
the members' own requests.

**etcd's outgoing Raft connections have no hook.** A member reads Raft messages from connections that it dials, so a listener that refuses the revoked member does not silence it. etcd's
CRL option covers only listeners. Members therefore cut a peer unless its address has last presented a valid certificate to their own status requests. They do that only once some control
certificate is revoked, so a cluster without one runs as before. Removing the member instead would shrink the quorum when only a copied key is revoked.

**Control nodes store the list.** A starting member copies data from its peers before it can read etcd.

## Limits

A control node's key can do anything in etcd until it is revoked, and an origin's can write any channel's log state: the name limits neither. After a stop of all control nodes, a revoked
one counts as silent, which a first version of the test overlooked. The others then wait for it as for one that is down.
