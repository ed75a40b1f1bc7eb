# CHECK-601: The checker said "holds" for wrong playlists and incomplete recordings (V3, K77)

**Found by** an independent test of the players and the checker, and the project's own notes.

| Wrong answer | Why it passed | Rule now |
|---|---|---|
| A 200 without segments | Order and freshness were skipped. | They apply to every playlist that has no end. |
| `EXT-X-ENDLIST` in a running show | Nothing questioned an end. | Neither the segment nor the encoder's frames may continue after it. |
| Another date or price of a cue | Only the first listing was read, without attributes. | A date range can gain only its end, and has its confirmed price. |
| Another rung's init section, or playlist | Neither was compared, and playlists were cached by their text alone. | Each is compared with its rung and with other playlists. |
| A `NEXT` answer for a part that changes a cue | No rule | It is compared with the whole playlists of that part and its predecessor. |
| An unmarked loss, or a lost cue, within 30 s before two disks fail | The fault excused everything. | It excuses only a marked gap. |
| A lost, repeated or outlasting revision; a lost or repeated caption | Neither was sent or compared. | `post_cues` also sends two bids and a caption, and P6 looks them up. |

P4 and P6 now list dates, cues, prices and captions as not checked when a history has none.

**Wrong guesses.** The rule for `NEXT` first fired at each broadcast's end, which ends cues without adding a part. And the audit of replays took each part for two boxes, which a caption's `emsg` disproved.

**Remains.** A recovery that erases all disks still excuses the last 30 s. The checker scans stores every 40 ms, and times nothing behind a CDN (K85).

**Tests.** One damaged history for each rule, in `TestEachRuleReportsItsViolation` and `TestEachRuleOfARecordingReportsItsViolation`.
