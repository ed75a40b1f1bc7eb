# MEDIA-605: A router's answer restarts a viewer whose URL names no stream

**Found by** the [run at full size](../where-the-time-goes.md): after the zone's loss, viewers on six of 250 machines displayed up to 2 s of the show again.

**Cause.** The [fix for lower numbers](media-605-players-freeze-on-lower-numbers.md) took an unnamed stream for another one than every named stream. A viewer who has swiped without a router
has such a URL, and asks a router again when its edge fails. It then dropped its buffer, at the moment when it needed it, and joined at a segment that it had already displayed.

**Fix.** Each timeline's ID contains its stream, so both players compare the router's name with the media that they have.

**Cost.** The page reads one more playlist's text after a swipe without a router.

**Tests.** `TestPlayerWithoutAStreamIDKeepsItsBufferWhenTheRouterNamesItsStream` and `TestPageWithoutAStreamIDKeepsItsPictureWhenTheRouterNamesItsStream`.
