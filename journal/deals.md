# Where a running deal lives

## Problem

A cue was stored in one record, and left the playlist with it after 6 s. A shopper who joined 6 s into a 60 s deal never
saw it. Deals must outlive takeovers and new timelines, still work while etcd is down, and reach a webhook.

## Options

These were compared on paper, and the last was built.

| Option | Result |
|---|---|
| A table in etcd that control nodes write and writers watch | No cue during an etcd outage, and the start date needs a second write from the writer. |
| Changes in the log, and the full set in part 0 of each segment | A successor resumes from one header, which need not be part 0. A new timeline has no record at all. |
| **The full set in every header, mirrored in the log state** | A playlist needs only the newest header. The writer's existing compare-and-swap copies each change to etcd, so the copy is fenced. New timelines and webhooks read it. |

The cost is one etcd write per change of a cue, per absence and per return. Expiry writes nothing. The API waits up to
1 s for the copy, so an answered cue survives the loss of every origin; `TestShow` kills them right after the answer.

## Decisions

- **An update is a new date range.** HLS forbids changing a listed attribute, and hls.js drops a range that does. It also
  keeps removed ranges across delta updates, so a sold-out deal gains `END-DATE` and does not merely disappear.
- **The bound counts escaped bytes, with room for every end.** The old limit counted raw bytes per cue, so non-ASCII text
  at the rate limit made playlists of 165 kB. Reserving the end's attributes means that ending a deal is never refused.
- **A new timeline is no longer an end and a start** for webhooks. A shop would have closed its page over running deals.
- **Edges learn that a channel is public from etcd, not from its records.** From records, an edge would have had to
  subscribe before it authorized. A missing entry means private.

## Results

One run of `TestShow` on a saturated machine (load average near 500 on 26 cores): an absence reached a playlist after
1.45 s and the webhook after 1.60 s, against 32 s for the old end event. Media stopped 1.37 s after a deletion began.
