# LOSS-610: Drains in turn suspend live channels

**Found by** an independent test of the log.

**Symptom.** Four origins with 120 small channels were drained and restarted in turn. At the sixth or seventh drain they suspended channels for lack of CPU time, and up to 38 lost frames, on a mostly idle machine.

**Cause.** `ListEntries` decodes every header of a generation, in the loop that commits records. A drain called it for each channel at each tick, only to learn whether the node has any record, and
each repair four times a second. The loop's queue delay then counted as a shortage.

**Fix.** Both use `ListPositions`, which reads the store's index. One run of the same eight drains then had no suspension and no lost frame. The later drains still took 5 to 8 s.

**Not changed.** Each new writer asks every holder for whole lists, which are still decoded, and share a connection with the pings.

**Cost.** The index keeps each record's part number.

**Test.** `TestDrainsAndRepairsDecodeHeadersOnlyForListRequests`.
