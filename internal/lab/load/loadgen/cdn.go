package loadgen

import (
	"time"

	"vaselka/internal/lab/load/viewer"
	"vaselka/player"
)

// readCDNFields completes the document of a playlist from a CDN.
func (d *download) readCDNFields(document *viewer.Document) {
	document.CDNAdvice = player.ParseCDNAdvice(d.header.ServerTiming)
	// The stream-level model stands for the cache's socket. The edge, whose clock is this machine's, sent the playlist earlier.
	if sendTime := player.ParseSendTime(d.header.ServerTiming); sendTime != 0 && !d.transport.network.readsSendTimes {
		document.SendTime = min(sendTime-time.Duration(time.Now().UnixNano()), 0)
	}
}
