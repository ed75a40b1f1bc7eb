# PROMISE-70: SRT has no forward error correction

**Found by** the project's own changelog, as a part of PROMISE-4.

**How it showed.** An encoder with `packetfilter=fec` still sent its parity packets, and the node ignored them. On a link that lost every 97th packet and all
retransmissions, 10 segments from libsrt had 8 discontinuities.

**Cause.** The [node's own receiver](../srt-receiver.md) replaced gosrt's, which had negotiated the filter.

**Fix.** The handshake accepts the filter, and gosrt's reconstructor rebuilds lost packets before they are decrypted. The same run has no discontinuity.
Missing packets are still requested at once. A group may have 256 packets, which bounds a caller's memory; a larger one is ignored, as all were.

**Cost.** A copy of each packet, only for such callers.

**Test.** `TestLostPacketsAreRebuiltWithoutRetransmission` in `internal/ingest/srt`.

**What stays open at ingest.** Held pictures of a stream that passes through still share order counts. [Six designs](../normalizer.md#skip-pictures-with-several-references-or-b-frames)
were measured earlier: none conforms with B-frames, and the one for other streams rewrites every slice of the host. A flood of the SRT port (SECURITY-10) still
delays new hosts, because a caller's first packet has no key, and equals a flood's.
