# PROMISE-290: Behind a cache, a full edge stalls playing viewers

**Found by** an independent check of the clients. `87da2dd` has it too.

**Symptom.** Twelve Go players joined six channels through the shipped Varnish configuration, one a second, and played for 40 s more.
With `--max-viewers=8`, nobody was kept out, and most stalled, for up to 34 s. With 13, the edge counted 15 viewers, and players
stalled for up to 12.5 s. Without the cache, or with a limit of 1000, no admitted player stalled.

**Cause.** The edge admits and counts connections. A cache spreads each viewer's requests over a pool of them. At the limit, a
playing viewer's request on a new connection is refused, and a new viewer's request on an established one is served.

**Fixed** by the second option below, with a secret that authenticates the cache, and with limits on its bytes and work in place of its connections
([cdn-responses.md](../cdn-responses.md)).

| Option | Result |
|---|---|
| Varnish repeats a fetch that got `overloaded`, up to four times | Failed, in one run for each limit. With 8, five players stalled for up to 8.3 s, and nobody was kept out. With 13, five stalled for up to 16.4 s. |
| Never refuse a cache's connections | Not built at first: the edge would have no limit, and any client can send a cache's header fields. |
| Admit CMCD sessions instead of connections | Not built: clients choose those IDs, some players send none, and coalesced requests never reach the edge. |

**Test.** `TestFullEdgeBehindVarnishRefusesNoPlayingViewer`.
