# Access fails closed

## The problem

Whether a viewer needed a token was a setting of each node, and a change to private was confirmed by a list of nodes.

| Case | How it was known |
|---|---|
| An edge without `--playback-key-file` served private channels to anyone. The admin API only answered 202 while it had that edge's report. | A script that starts such an edge beside one with keys |
| An edge that no list named, and that was cut off from etcd, served a channel that had been confirmed as private. | [SECURITY-179](bugs/security-179-private-after-a-recovery.md), whose entry says that this has no fix |
| One edge that was down kept every change to private pending. | The manual |
| The manual's form of a backend's token played a later channel of the same name, and the API did not show a channel's ID. | The manual |
| Cleartext stream keys and `/metrics` were on at any address, and ffmpeg ran unconfined without Landlock. | The defaults |

## Where "tokens are required" is stored

| Option | Result |
|---|---|
| One key for the cluster | Not built. Origins, backups and restores would each need a second source, in order with the channel. Turning tokens off would need a new operation. |
| An edge without keys refuses to start | Not built. It does not cover an edge that is running when tokens are turned on, and it also stops public channels. |
| **A mark in each channel** (`enforces_tokens`) | Chosen. It changes in one transaction with the catalog, and is already in the origins' caches and in backups. `--public` is the only way to open a channel. |

Stored channels have no mark. A control node with keys sets it before it is ready, and then each second for channels that a control node without
keys has created. A node with keys still asks for a token for an unmarked channel. So stored data keeps its meaning with or without keys.
The cost is one write per channel, once.

A request with a token gets 503 from a node without keys, and not 403, because a player stops at a 403 and the backup edge may have keys.

## Privacy in the barrier

An edge already served nothing unless etcd or the channel's writer had answered within 2 s, which bounded deletions. Now both answers state
the channel's privacy. The admin API has the writer confirm its cache, and then waits out that bound. This removed the wait for edges'
reports, their names in backups, and the pending creation and restore.

- **Either source can require a token.** Taking the higher etcd revision was considered, and fails in exactly the case of SECURITY-179:
  the stale edge's revisions belong to the previous etcd. The cost is that opening a channel needs its writer to reach etcd.
- **A writer that has lost the channel from its cache says so,** because it cannot know its privacy. Its barrier then does not replace the catalog.
- **A first version notified the edge before the window was discarded.** A barrier that found a private channel absent would have shown its
  window as unrestricted for one update. Reading the code found that.
- **A cache's `authorize` request has no barrier.** With a stale catalog, viewers without a token get another cache key, so they cannot be
  served what a token's holder has fetched.
- **Routers have no barrier.** Their playlist has no media, and new viewers need it while etcd is down. A thumbnail is content, so it needs
  a token or a catalog that is at most 2 s old.

Costs: making a channel private takes 2.1 s instead of one report interval. Public thumbnails get 503 while etcd is down. An edge without keys
now also checks a playlist's access when it is written, at one catalog lookup each; its CPU time was not measured.

**What remains.** A writer, a quorum of its stores and an edge may all run through a recovery while they are cut off from the new etcd.
They receive the same messages as in an outage of etcd, in which they must go on, and the new cluster receives the same as if they had been stopped.

## Outside loopback

An ingest port outside loopback requires TLS instead of refusing to start, so that the default is a working and safe node. SRT needs
`--allow-cleartext-ingest` even with a passphrase, because its stream ID is never encrypted and the key in it works on the other protocols.
A loopback listener with a public `--url` counts as public for `/metrics`, since a proxy forwards every path. `--confine-ffmpeg=false` existed,
and is the explicit flag for ffmpeg.

## Tests

`e2e/control/private_channels_test.go`, `internal/control/privacy_test.go`, `internal/node/exposure_test.go`, and `access_test.go` in the
edge, the router and the fan-out tree.
