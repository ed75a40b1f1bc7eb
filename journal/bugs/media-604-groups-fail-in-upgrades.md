# MEDIA-604: a replay's joined segments get 404 and 503

**Found by** an independent test of [the fix for seeks](media-604-clips-and-replays-in-players.md), before any release had it.

**Symptom.** Behind one cache with an upgraded edge and one of e70ce452, 4 of 9 segments of a finished replay got 404. On an edge with `--max-egress-mbps=50` and 20 Mbit/s of live viewers,
8 of 36 requests for a 6 Mbit/s replay with keyframes 8.3 s apart got 503, against 0 of 67 before the fix.

**Cause.** A final playlist listed each group of pictures as one segment under a new name, which older edges do not know. By reading, one such response of 6 MB also overdraws a worker's
allowance for longer than a queued request waits.

**Fix.** The joined segments are removed. A picture that is late after a seek is the smaller fault, and is a known issue again (`TestKnownIssueReplaySegmentStartsWithoutAKeyframe`).

**What another attempt needs.** One release must serve the name before any lists it, because an edge does not know which others share its cache. A group must be sent in paced chunks, as a clip is.

**Test.** `TestSelectionStartsAtAKeyframeAndCoversItsDates` expects the single segments again.
