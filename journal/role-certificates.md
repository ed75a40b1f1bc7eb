# Certificates per role

**Problem.** All nodes shared one certificate, so the key on an internet-facing edge could write any etcd key, join Raft,
and append to any channel's log.

## etcd

| Option | Finding |
|---|---|
| etcd's own users and roles | They authorize by key range. Edges, routers, ingest and control nodes share `nodes/other/`, and readers take the role from the value, so an edge could still register an origin. They are also cluster state, which a mixed cluster would have to switch on at one moment. Kept for an external etcd, where a test builds the users from the manual's table. |
| A proxy on the control nodes | Not built: every watch event would be decoded and encoded again. |
| **gRPC interceptors in the embedded member** | They see requests only: 372 ns and no allocation per read (`BenchmarkAuthorizeRead`, one run on a busy machine), and nothing per event. They can read a registration's value. |

Key prefixes were not enough:

- A read of `nodes/upstream/` returns the origins' lease IDs, and revoking one deregisters that origin. Clients now choose
  IDs whose low byte is their role, so a renewal is authorized without a lookup.
- The directory is keyed by name across both ranges, so an edge named `origin-1` would have replaced that origin.
- The range end `\x00` means "no bound", although it sorts before every key.
- A comparison in a transaction is a read.
- The Raft listener takes any certificate of the authority unless it has a list of common names.

A certificate names a role, not a node, so that nodes can be added without the authority's key. The price is that one edge's
key can replace another edge's registration, or register without limit.

With 1,500 of `BenchmarkControlPlane`'s light nodes starting at once, authorization was 0.7% of a control node's profile and TLS
handshakes 22%. All directories were complete after 23 s, with all nodes in one process on a machine that was 85% busy before. With
`GOMAXPROCS=4`, alternating runs took over 70, 35 and 46 s, against over 70, 29 and 43 s with the unrestricted control certificate. The
load varied too much to attribute that difference; two more linearizable reads per registration are the candidate.

## Peer services

ALPN names the service before the certificates are verified, so `VerifyConnection` decides during the handshake, at both
ends, and package `wire` knows no roles.

## Upgrade

A flag that accepts the old certificate would be unsafe if on by default, and would break a rolling upgrade if off. A node
instead accepts it exactly while its own directory has `node.crt`, which a new cluster never has. From the first release's
binary, with 20 viewers at a time, both rolling restarts gave a deal reach of 95.4% in the first 8 s, when the only router
restarted, and 100% in the other ten (`-run TestUpgradeFromASharedCertificate -previous-release PATH`, one run).

That test showed each control node's restart taking 7.5 s. etcd's graceful stop waited for watch streams, which never end.
Closing them first cut the test from 78 s to 46 s.

The fallback was removed after the second release. `bfba07e` has it, and that test.

## One node against the others

An edge's certificate filled etcd to its quota in 95 s by rewriting its roster key, and could replace any other edge.

| Way to tell two edges apart | Verdict |
|---|---|
| A certificate per node | On paper: adding a node would need the authority's key, and every cluster new certificates. |
| The source address | On paper: nodes share machines and NAT. It does serve as the outer rate limit, because a client can invent names. |
| Refuse while the old lease is renewed | On paper: every restart would wait at least 2 s, and longer after etcd has restarted and refreshed all leases. |
| **The boot ID is the hash of a secret that each request carries** | A node counts as running while its status reports have that boot ID. A killed process's connection closes at once, so its successor does not wait. |

With a rate per name, four loops got fewer than 60 writes through in 5 s, while a key was created and another edge registered.

A stolen certificate can still register invented edges, take the name of one that is paused or unreachable, and add 350 MB a day to
the roster (calculated). The denials raise an alert long before that fills etcd. An external etcd has none of these checks.
