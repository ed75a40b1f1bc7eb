# MEDIA-601: Resumed and slow downloads of clips

**Found by** an independent test of the fixes of access, caches and clips.

| How it showed | Cause | Fix |
|---|---|---|
| `curl -L -C -` at a router joined two files if the show had ended in between | A router refused ranges only while the clip grew. The final file has a longer `sidx`, which moves every offset. | `Range: bytes=N-` at a router gets the whole file, unless `If-Range` or `version` names it. That covers thinning and `latest` too. |
| `wget -c` still did so after that fix | It skips the start of a whole file that answers its range. | It gets 412 for a range of another version. |
| An outage of the store of 3 s aborted a download at 128 kbit/s | The 30 s counted from the last chunk, and so included the wait for the viewer. | They count from the first failed read. |
| A download at 64 kbit/s was aborted without a fault | The minute without progress was renewed per chunk of 0.5 to 1 MB. | Any sent byte renews it. |

The first version would have broken seeks in mpv, which returns to the router with such ranges, as ffmpeg does, under another `User-Agent`. Any client other than a browser
that opens a clip with `bytes=0-` now gets the cacheable redirect. Against a server that delays each response by 1.1 s, ffmpeg 5.1 and mpv kept it only with `max-age` as the
first directive, so the earlier `private, max-age=86400` had not worked. Chromium seeks at the redirect's URL.

A second test gave ffmpeg a browser's `User-Agent`, as download tools do. It then sought at the router, took the whole file for its range, and wrote 660 packets from second 1 in place of 90 from second 20, with exit code 0.
libavformat is now recognized by `Icy-MetaData`, and a browser by its `Accept-Encoding`. A media library's open range is a seek, which a router serves for a finished file, and it gets 412 for a range of
another version (`TestLibavformatWithABrowsersUserAgentGetsItsRangeOrAnError`).

**Rejected.** Refusing every range at a router: a client that reads a finished file in bounded ranges could no longer use its URL.
Resuming any clip of an ended show: the request of a download that began during the show, or before thinning, is the same, and would join two files again.

**Cost.** `curl -C -` exits with 33 at a router, even if the file has not changed. It resumes at the redirect's URL.

**Remains.** A client that sends bounded ranges to the router without a validator can still join two files, unless it compares their lengths.
No answer of a router is right for both of two clients that send the same bytes: one has the start of the present file, and the other that of an earlier one, from before the show's end, a filled gap, thinning or an upgrade.
`curl -C -` and `wget -c` send only an offset, so one of them must fail, or the other gets a corrupt file (`TestKnownIssueRangesAtARouterCannotNameTheirFile`). Resuming only clips that have never changed needs proof of that,
and a recording does not store which release has served it, or whether it was requested during the show. Bounded ranges are served because refusing them would stop the players that read a file that way.
The standard server reports progress only per chunk.

**Tests.** `TestWgetGetsNoWholeFileForARangeOfAnotherVersion`, `TestResumptionThroughTheRouterNeedsAValidatorAfterTheEnd`, and `internal/archive/replay/slow_download_test.go`.
