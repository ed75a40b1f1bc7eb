# STATE-163: A sell-out during a long stall leaves the playlists at once

**Found by** an independent test of the core.

**Symptom.** A deal was ended while two stores were paused for 18 s. The repeated request then got 404, and playlists had no tag for the deal, so viewers saw it vanish instead of sell out.

**Cause.** An ended cue expired 16 s after the date of the record that ended it. That record was committed only after the stall, and the next ones were dated 18 s later.

**Fix.** A cue that ended early within 4 s before a step in the dates stays for at least 8 s after it. A cue whose last revision merely runs out is left alone, or its replaced revisions would outlast that one.

**Failed attempt.** At first, every step of over 1 s postponed all ended cues by its length. An independent test saw cues return that had left the playlists, so the Go player
reported their sell-out twice. On a slow uplink, repeated steps kept ended cues for 36 s.

**Cost.** Such cues count towards the playlist's 16 KiB for up to 8 s after a stall. Once the cue has left the playlists, a repeated end gets the documented 404.

**Tests.** `TestSellOutDuringALongStallIsListedAfterIt` and `TestStepOfTheDatesPostponesOnlyARecentEndAndOnlyOnce`.
