# Responses that an ordinary cache may share

**Problem.** A cache in front of an edge had to follow 13 rules, and no commercial CDN offers all of them on an ordinary account. Through
Varnish with its built-in rules, 20 viewers counted as 2, and 49% of their requests were hits. The edge also admitted a cache's connections
as viewers, and so [stalled playing viewers](bugs/promise-290-full-edge-behind-a-cache.md) when it was full.

**Design.** Each rule became a property of the URL or of the response, below the prefix `/cdn/{channel ID}`.

| The rule was | Now |
|---|---|
| Do not cache plain playlists | They are `private, no-store, max-age=0`. Fastly obeys only `private`. |
| Build the key from some parameters | No shared URL has a parameter that differs between viewers. |
| Give a blocking playlist only to coalesced requests | It lives for 1 s. P2 holds at any age, because the URL names the part that it must list. |
| Never serve an expired object | `stale-while-revalidate=0` ends Varnish's 10 s of grace, and `stale-if-error=0` and `must-revalidate` the others'. |
| Do not stream | The edge answers a cache only with a whole segment. |
| Ask `authorize`, and add its key | The path has the channel's ID, and the CDN verifies its own signatures. |
| Share errors, and cache none | They live for 1 s, and our players' retries have another URL. |

The edge builds the same responses as for a viewer, and a wrapper of the stream replaces their heads. The rules for holding, freshness and access
therefore exist once.

**A late part.** Varnish and Fastly store no 503, whatever its `Cache-Control`. Varnish then sends every waiting request to the edge, and Fastly sends them one after
the other, each for its own 400 ms. A host's absence, with one gap a second, would make that the steady state.

| Option | Verdict |
|---|---|
| The specification's hold of 3 s for all CDN traffic | Rejected as the default: P3 promises 600 ms, and the player could no longer tell a late part from a silent CDN. `?hold=long` selects it. |
| 204, or an empty 200 | Fastly stores no 204, and a 200 must list the part. |
| 404 with `Retry-After`, only for a request with `attempt` | Chosen. Every cache but two stores a 404, and only our players send the parameter. |

**Admission.** A response to a cache serves any number of viewers, so refusing one is the worst way to shed load. An authenticated connection is never refused.
Its measured bytes and responses are subtracted from the capacity that direct viewers share. Above the target, the edge refuses the channels that no cache plays yet, and
halves a bitrate ceiling each second, which removes the upper rungs from every cache at once.

**nginx.** Its cache lock does not wake the waiting requests, which poll. With 1,000 viewers (`scenarios/cdn/nginx.yaml`), two runs each:

| Setting | Hits | Deal reach | kbit/s |
|---|--:|--:|--:|
| **`proxy_cache_lock on`** | 98.9% | 94.1% | 1,690 to 1,700 |
| With `proxy_cache_lock_timeout 250ms` | 68 to 70% | 94.0 to 94.1% | 1,410 to 1,430 |
| No lock | 13 to 17% | 28 to 34% | 210 to 250 |

**What following the manual found.** Its recipes were run as written, with Varnish 7.1 and nginx.

| Observation | Cause | Change |
|---|---|---|
| 30 concurrent requests for a plain playlist took up to 5.15 s through nginx, and 20 of them over 5 s. | The lock passes on one request for an uncacheable URL every 500 ms. Our players' first URL is unique, so no benchmark showed it. | `proxy_cache_bypass`: at most 0.08 s |
| Varnish still served media 16 s after its channel was made private, and served `/metrics`. | The recipe forwarded every path, and a recording outside `/cdn/` is cacheable for an hour. | The recipes forward only `/cdn/`. A shield serves no other playback path, and no edge gives its metrics to a request with the secret. Other edges must serve those paths to `vaselka.vcl`. |
| Varnish cached nothing for a client with a cookie. | Its built-in rules | The recipe removes the field. |
| A token of the old playback key got a URL that outlived that key's removal. | The access key came from the first playback key. | It comes from the one that signed the token. During a rotation, a cache holds each private channel twice. |
