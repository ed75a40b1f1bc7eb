# Counting replays

## The problem

Usage had only live viewers, although replays go on for 30 days. Edges serve them, but only read the store, and nothing may be counted twice.

## Options

These were compared on paper.

| Option | Result |
|---|---|
| Sample the number of replay viewers, as for live ones | A replay's player fetches in bursts and then idles, so an edge does not know who is watching. |
| Add to the recording's root | Each write changes its revision, and so discards every edge's cached playlists of the shows that are watched most. |
| Edges report differences | A lost report undercounts, and a repeated write or a second archiver counts twice. |
| **Edges report counters that only grow, and the stored object remembers what it includes of each** (chosen) | Any archiver can repeat any write. An hour forgets its counters after 4 hours, and takes no more. |

The unit is seconds of media served, as in Mux's delivery usage. It includes buffered media that was never shown, and lacks a cache's hits. A replayed channel costs the store one read and one
write every 10 s.

## What went wrong

The first reader took every listed key for a month. A directory store also lists the temporary file of a write, so a query during a write, or after a crash in one, counted that month twice.
The first end-to-end test had a tolerance of 10%, and passed each time that it ran. With exact bounds, it failed in 3 of 13 runs.
