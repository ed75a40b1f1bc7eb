# MEDIA-18: players exceed MaxBitrate

**Found by** an independent test of the players.

**How it showed.** After a host's stall of 2 s, viewers with a limit of 400 kbit/s and a long round trip got up to 5 Mbit/s for 4 s. A rung
whose bitrate rose from 300 to 1,500 kbit/s was still taken for 300.

**Cause.** Probing a gap of the whole channel marked the low rungs as absent for four segments, and the nearest unmarked rung was chosen
after the limit. The ladder was reloaded only when the number of rungs changed.

**Fix.** Marks from earlier segments can only lower the rung. The player goes higher only for a segment that every lower rung lacks, and
never above `MaxBitrate`: the released manual excludes those rungs without an exception, and a first fix had kept one. An edge's ceiling can
still be exceeded for such a segment. A playlist has `EXT-X-VASELKA-LADDER-CHANGE` while its window has a change of a name or a bitrate, and
players then reload the ladder, as they do after an outage that was longer than their playlist. Reloading at discontinuities would miss
bitrates that follow a host.

**Cost.** A viewer has no picture while the channel lacks every rung within the limit. Except for a native host, ingest replaces such a rung after 4 s.
A missing lowest rung costs one 404 a segment. Each change of the ladder costs the edge one request a viewer. Both the edge and
the player need the second fix.

**Tests.** `player/ladder_test.go`.
