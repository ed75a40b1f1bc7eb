# Twenty updates of a cue a second

## The problem

26 of 60 price updates in 10 s got 429. The limit of 2 a second protected three things that grew with each revision: playlists and record headers, which kept it for 16 s,
and the log state in etcd, which copied the header's list with every write. At 20 a second the list would have had 320 revisions, about 70 kB.

## Design

A revision is now in at least one record, and is listed only if it fits. That one record is all that the event tracker and the archiver need, so neither changed.
