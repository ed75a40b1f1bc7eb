# MEDIA-282: Chromium's own HLS client repeats segments

**Found by** an independent test of the clients.

**How it showed.** In Chromium 156 the picture stepped back by 0.9 s up to 11 times a minute, and fell 10 s behind. The host was the host page with a canvas as its camera,
or sent 30.2 frames/s over an uplink with stalls. Segments of exactly 1 s had no step. 87da2dd has it too.

**Cause.** With an empty queue, the client (`media/formats/hls/segment_stream.cc`) continues at the listed segment whose date is nearest to the end of its last one, if that is under 1 s away.
If a reload lists no new segment, and the last one lasts under 1 s, it finds that same segment.

**Attempt.** The transcoder forced keyframes only after a full second, and the packager ended segments with no tolerance. In one run of each case that gave no step, against 9 and 3.
It was not kept, for these reasons, which follow from the code:

- Without its tolerance, the packager misses the keyframe of a passed-through stream that comes 1 ms early, and hints a part that never exists. Keeping it for those streams needs a new field in the native protocol.
- ffmpeg's times are rounded to 2 ms, so a camera with jitter would still get segments of 0.999 s. A host that passes through chooses its own.

**Rejected.** Playlists without dates would make the client use sequence numbers, but deals need the dates, and other players in the same browser share its user agent and caches.
Holding a reload until the next segment would exceed the deadline of 600 ms. Listing each segment as at least 1 s would contradict its parts.

**Test.** `TestNativeClientRepeatsNoShortSegment`.

**Fix for video that passes through.** A segment of at least 0.95 s is listed as 1 s. Its last part takes the padding, and its last frame becomes a part of its own if that would exceed 200 ms, so segments and parts agree.
Padding each part to 200 ms failed at 31.25 frames/s, and changed the parts of 24 frames/s. Shorter segments, as at a scene cut, can still be loaded twice.

**Regression.** The padding first applied to any segment of 0.95 s. A broadcast that ended after 29 frames then listed a part of five frames as 200 ms, which the checker of
`scenarios/faults/etcd-outage.yaml` reported as a missing frame. The padding is now shorter than a frame (`TestSegmentThatLacksAWholeFrameIsNotPadded`).

**Fix for all segments.** The rejection of playlists without dates rested on a wrong guess: that the client cannot be told from a script in the same browser. Its
requests end `Accept-Encoding` with `identity;q=1, *;q=0`, which no script can set. It makes only plain requests, whose responses are `no-store` and vary on that field. It
now gets playlists without dates and cues, which it never exposed to a page, and continues by sequence number. The padding stays for proxies that rewrite the field.
