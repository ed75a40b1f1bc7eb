# MEDIA-153: A rotated MP4 upload passes through sideways

**Found by** an independent test of the clients.

**Symptom.** A track with a quarter turn was displayed as 320x180 instead of 180x320, with `--pass-through` or `--transcode-cores 0` (2 of 2 runs; also 87da2dd).

**Cause.** The muxer dropped the rotation and the `pasp` box that `fmp4` had read, and `BuildInitSection` wrote neither. Chromium also
ignores a pixel aspect ratio that only the SPS declares, so anamorphic video over any protocol was distorted there.

**Fix.** The muxer resolves both as the transcoder does, from SEI, container and SPS. The hello and the packager's state carry them
as trailing fields, and the init section declares them. `RESOLUTION` is that of the rotated picture. A resumed session's format is compared
without these fields, because a writer or forwarder of an earlier release drops them, and the host would otherwise be refused.

**Follow-up.** An independent test of the fix found that Firefox and Chromium read the matrix only from a source's first init section, so a viewer who stayed
while the host returned with another rotation saw the old one. The browser player now starts a new source then, as it does for added audio. Firefox also ignores
a `pasp` box that contradicts the SPS. Correcting that would change the host's own bytes.

**WebKitGTK** ignored the matrix in 40 of 40 loads, and does so with its GL sink too. The player there removes the matrix and rotates the element, which stays right
if a later version honors the matrix. Screenshots of all four rotations then matched Chromium's (`TestWebKitShowsRotatedVideoUpright`). The port is
recognized by its platform, because the element's size reveals nothing about a half turn or a square picture. Safari has not been tried.

**Cost.** Two bytes per rung in each record. A session that an origin of an earlier release has written stays without them.

**Tests.** `TestVideoThatPassesThroughKeepsItsRotationAndPixelAspectRatio` in `e2e`, with ffprobe and Chromium, and
`TestInitSectionsKeepTheDisplayAcrossATakeover` in `internal/ingest/muxer`.
