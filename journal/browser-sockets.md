# A second socket per edge in Chromium

## Problem

A browser keeps one HTTP/2 socket per server, and a page cannot close it. When a phone's address changes without notice, that socket is dead,
and every request waits on it. After one change the player continued on the backup. After a second within 20 s both sockets were dead, and the
page froze for 18 s. [HANG-17](bugs/hang-17-player-stays-in-backoff.md) has the same cause.

## Ways to another socket

Each row was added to the previous ones, twice, in one page of Chromium.

| Request | Sockets to the edge afterwards |
|---|--:|
| The page's `fetch` | 1 |
| That of a `credentialless` frame's initial document | 1 |
| **That of a `credentialless` frame with `srcdoc`** (chosen) | 2 |
| That of a sandboxed frame | 3 |
| That of a frame that is both | 4 |
| That of a `data:` frame, worker or shared worker | 4 |

No kind of context gives an unlimited number. The chosen frame has the page's origin, so the player calls its `fetch` directly, and it needs no
script that an embedder's policy could forbid. A sandboxed frame needs one, and a process. `credentials: "include"` adds a socket in every browser, but
the edge would have to echo each origin in header blocks that all viewers share. A WebSocket is owned by the page, but needs a third protocol on the edge,
and cannot pass a CDN's cache. Neither was built.

## Two sockets are enough only if dead ones are replaced

The core races a second connection against the silent one, as the Go player does. `socket-pool.ts` gives it the socket with the fewest users that was
silent longest ago. Chromium notices a dead socket only if a request follows 10 s of silence, and closes it after 10 s more. So the pool sends one
request on each socket that it has left for silence, 10.5 s later.

| Version, with two edges and a round trip of 60 ms | 2 changes, 5 s apart | 3 changes, 5 or 6 s apart | 6 changes, 12 s apart |
|---|--:|--:|--:|
| One socket per edge | 18 s | | |
| Two, and a request for `/healthz` that causes the ping | 0.1 s | 0.0 s | 8.2 s |
| **That request is aborted after 1.2 s, and asks for the short idle timeout** | | 0.0 s | 0.0 s |

The figures are the longest freeze, in one run each. The second row failed because Chromium repeats a request on a new socket when the ping times out. That
socket stayed idle, died at the next change, and took the place of a fresh one. `swipe=probe` exists so that the request subscribes no edge.

## The probe must not follow the replacement

The test, with five changes of which three come within 10 s, passed once and then froze for 5.5 to 5.7 s in four of four runs. We suspected a later commit, but a
trace of the sockets showed a race that had always been there. The freeze came from the *last* change, and lasted until the test ended.

Chromium counts its 10 s from the socket's last *read*, so a dead socket is gone about 21 s after that. The pool counted from each attempt that it gave up. An attempt to return
to the primary at 17 s thus caused a probe at 30 s, which found no socket and opened an idle one. The fourth change killed that, the active one and the backup's, and the fifth
killed the last. The pool now probes 10.5 s after the last receipt, and not at all for an attempt that began later. The longest freeze was then 0.1 s in three of three runs.

## The frame belongs to the embedder's document

A framework that renders the whole document removes the frame, whose `fetch` then fails. The pool still preferred it to the socket that had been silent, and with one edge the player
never played again. It now opens another frame. The frame also has no cookies, so a server at the page's own origin gets only the page's socket.
`frame-src 'none'` does not apply to `srcdoc`. Trusted Types and a sandbox do forbid the frame, and leave one socket per edge.

## Limits

Four changes within 20 s used up the four sockets of two edges: 4 s apart, they froze the page for 6.0 s. The pool therefore has the two sandboxed frames too, and takes them only
while both direct sockets of an edge are silent. Five changes 4 s apart then froze it for 85 ms, in one run. Such a frame passes each response through a message port, and needs an
inline script, whose hash the watch page's policy lists. Under a policy that forbids it, the page's own socket takes its place after 1 s.

Firefox and Safari have no `credentialless` frames, and keep one socket per edge.

**Test.** `TestPageOutlastsSilentChangesOfAddress`, `TestPageOutlastsMoreChangesOfAddressThanItHasDirectSockets` and `TestEmbeddedPlayerOutlastsTheLossOfItsFrame` in `e2e/watch`, and `web/test/socket-pool.test.ts`.

## The resulting rules

A page cannot close a connection, and has only one to each edge. In Chromium the player gets a second one from a hidden `credentialless` frame,
which it adds to the document at the first outage. While both are silent it gets two more from sandboxed frames, unless the page's policy forbids inline scripts. That excludes an edge at the page's own origin, and a page that is sandboxed or requires Trusted Types.
After an outage or a change of address, it resumes on whichever connection to its edge or
the backup answers first. A proxy in front of the edges should close idle HTTP/2 connections after about 5 s, as the player asks the edges to do.
Otherwise Firefox can take many seconds to return from a second outage.
