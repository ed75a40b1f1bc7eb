# PROMISE-6: Behind Varnish, a blocking playlist was up to 1 s too stale, and a silent edge cost 700 ms

**Found by** comparing the promises of the requirements and the manual.

**Symptom.** A repeated blocking request got the same playlist 850 ms later. With a paused edge, `authorize` and the playlist could each take 700 ms.

**Cause.** Varnish followed the playlist's `max-age=1`. A playlist can be 580 ms old when the edge writes it, so no fixed lifetime is safe.

**Fix.** Varnish gives a blocking playlist only to the requests that were waiting for it, as it does with errors. It discards one that it
reads over 600 ms after the request, which happens if Varnish itself was stalled. `authorize` and the playlist share one deadline, 570 ms
after the request arrived.

The edge still sends `max-age=1`. With 0, the Varnish file of the last release fetches for its waiting viewers one after another (MEDIA-16).

**Cost.** A viewer who asks after the part has appeared causes a request to the edge, up to one per millisecond and URL.

**Tests.** `TestVarnishDoesNotReuseABlockingPlaylist`. `TestPromisesHoldThroughVarnish` no longer allows a cache lifetime. No test stalls Varnish.
