# PROMISE-50: An ended show lists its parts until the moment at which they expire

**Found by** an independent test of the core.

**Symptom.** A show without viewers ended, and its first viewer came 14 s later. The playlist's parts gave 404 after 3.2 s, where P1 promises 16 s from the first listing.

**Cause.** The writer's release, 17 s after the end, stops both the listing and the retrieval. The stores keep the records for 17 s more, but edges reach records only through a writer.

**Fix.** After 17 s the writer marks the timeline as unlisted, in its barriers and in etcd, and is released 17 s later. Edges and routers then answer playlists
as if there were no broadcast, and edges still serve parts. A later release alone would only move the moment.
From the next broadcast's first record until its commit, barriers are unavailable, so that no edge answers 404 for a show that the API calls live.

**Cost.** An ended show counts towards its origins' capacity for 34 s instead of 17, and its key is deleted 17 s later.

**Tests.** `TestEndedShowServesItsPartsAfterItsPlaylists` and `TestEndedWindowOutlastsALateListing`.
With the binary of `6944209`, the first gets 404 for a segment 15 s after its first listing.
