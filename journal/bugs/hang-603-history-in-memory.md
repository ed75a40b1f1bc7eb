# HANG-603: Reading a long history built all of its revisions in the process that runs etcd

**Found by** a developer's [timing of long auctions](../feature-timing.md#what-remains).

**Symptom.** A control node's memory rose by 2 to 3 kB for each revision of a cue in a response.

**Cause.** It held each revision four times: as stored, as resolved, as the API's type with a map, and as JSON.

**Fix.** `Recording.IterateCues` resolves the revisions of about 32 pages at a time. A window is joined with the next if one of its revisions has lost its end and has a successor beyond it, so the result equals the list.
The control node compresses each revision's JSON at once, and expands it as it sends. The response is the same bytes.

| Peak memory, from 52 to 55 MiB; one run of `BenchmarkLongHistory` each, on busy cores | Before | After |
|---|--:|--:|
| 72,000 revisions | 180 MiB, 1.0 s | 120 MiB, 1.1 s |
| 288,000 revisions | 555 MiB, 3.6 s | 192 MiB, 4.3 s |

**Rejected.** Streaming without a buffer: a damaged page or an outage would truncate a response with status 200, unless all pages were read twice. Paging the revisions: clients of the present API would get only the first page.

**Remains.** Memory still grows, by under 40 bytes per revision, and with the cues that are never updated. The archive's cache holds up to 512 decoded pages, which we take to be most of the rest; that was not profiled.

**Test.** `TestIterationOfCuesEqualsTheirListAndReadsOneWindowAtATime`, `TestResponseHoldsItsRevisionsCompressed`.
