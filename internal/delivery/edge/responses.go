package edge

import (
	"net/http"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

var (
	mediaHead = httpserver.NewFrequentHead([]httpserver.Field{
		{Name: "Content-Type", Value: "video/mp4"},
		{Name: "Cache-Control", Value: "max-age=60, immutable"},
		frontend.AllowOriginField,
	})
)

var (
	notReadyResponse    = frontend.NewRetryLater(frontend.ReasonNotReady, "the requested part is not available yet")
	noWindowResponse    = frontend.NewRetryLater(frontend.ReasonNotReady, "the HTTP/2 connection has no flow control window for the playlist")
	unconfirmedResponse = frontend.NewRetryLater(frontend.ReasonUnconfirmed, "this edge cannot confirm that the channel is current")
	// lateWriterResponse keeps players from trying their backup edge, which waits for the same writer.
	lateWriterResponse = frontend.NewRetryLater(frontend.ReasonNotReady, "this edge reaches the cluster, and waits for the channel's writer")
	suspendedResponse  = frontend.NewRetryLater(frontend.ReasonSuspended, "the channel is suspended until its origin has the CPU time for it")
	overloadedResponse = frontend.NewRetryLater(frontend.ReasonOverloaded, "this edge cannot take another channel now")
	// refusedResponse keeps the connection, so that a retry costs no accept and no handshake. A cleartext HTTP/1.1 player
	// has several connections, which would use up the file descriptors.
	refusedResponse        = frontend.NewRetryLater(frontend.ReasonOverloaded, "this edge is at its viewer limit")
	closingRefusedResponse = frontend.NewRefusal(frontend.ReasonOverloaded, "this edge is at its viewer limit")

	awaitingRestoreResponse = frontend.NewRetryLater(frontend.ReasonUnconfirmed, "the cluster is new, and waits for its first channel or for a restore")
	absentChannelResponse   = frontend.NewNotFound(frontend.ReasonNotLive, "the channel does not exist or is not broadcasting")
	unknownRungResponse     = frontend.NewError(http.StatusNotFound, "the channel has no such rung: index.m3u8 lists its rungs")
	missingMediaResponse    = frontend.NewError(http.StatusNotFound, "this media was lost, has expired or never existed")
	tooFarAheadResponse     = frontend.NewError(http.StatusBadRequest, "_HLS_msn and _HLS_part are too far beyond the live edge")
	streamedSegmentResponse = mediaHead.NewStreamedResponse()
)
