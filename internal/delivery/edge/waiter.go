package edge

import (
	"time"

	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

const (
	// plainHold outlasts a takeover, during which a 503 would end ffmpeg's input, and stays below the 2 s in which
	// hls.js expects a first byte.
	plainHold = 1800 * time.Millisecond
	// mediaHold lets a request that runs ahead of the preload hint outlast a takeover or the marking of a loss.
	// ExoPlayer abandons a rung for 60 s after a 503 for a hinted part.
	mediaHold = 4 * time.Second
	// longHold is the three target durations that HLS allows a blocking request.
	longHold = 3 * time.Second
)

// waiter is a parsed request that has not been answered.
type waiter struct {
	stream   httpserver.Stream
	list     *waitList
	resource hls.Resource
	// arrival is an upper bound, so that a barrier after it is a barrier after the request. deadline counts from a
	// lower bound.
	arrival  time.Time
	deadline time.Time

	// streamID is the one that a media playlist's URL names, or 0.
	streamID media.StreamID
	// target is the part that a blocking playlist request names.
	target  media.Position
	variant playlistVariant
	viewer  *admission.Viewer
	// entitlement is a copy of the viewer's, which saves a cache miss in each burst.
	entitlement admission.Entitlement

	grant requestGrant
	// channelID is that of the snapshot which is being evaluated.
	channelID uint64
	// refusal is nil unless the connection must be admitted again when the media is ready.
	refusal *httpserver.Response

	rangeValue          string
	isHead              bool
	hasRequestedPayload bool
	// isForDeletedChannel reports a request for the gap of a final playlist, which has none of the channel's media.
	isForDeletedChannel bool
	// nextPart is the first part of an in-progress segment that has not been streamed.
	nextPart    int
	isStreaming bool
	// needsLength holds a segment until it is complete. readyPartCount is the number of parts that it has had so far.
	needsLength    bool
	readyPartCount int
}

func (w *waiter) isPlaylist() bool {
	return w.resource.Kind == hls.ResourcePlaylist || w.resource.Kind == hls.ResourceMultivariant
}

func (w *waiter) hold(blockingHold time.Duration) time.Duration {
	switch {
	case !w.isPlaylist():
		return mediaHold
	case w.variant&variantBlocking != 0:
		return blockingHold
	}
	return plainHold
}

// evaluate answers the request if current or the deadline allows it, and returns outcomeHeld otherwise.
func (w *waiter) evaluate(current *snapshot, now time.Time, isStarved bool) outcome {
	var result outcome
	w.channelID = current.ChannelID
	isUnlisted := current.IsUnlisted && w.isPlaylist()
	switch refusal, access := w.checkGrant(current, now), &w.list.access; {
	case current.IsAbsent && w.list.shard.edge.mayBeRestored():
		result = w.fail(awaitingRestoreResponse)
	case (current.IsAbsent || isUnlisted) && current.isConfirmedAfter(w.arrival), access.AbsentAt.After(w.arrival):
		result = w.evaluateAbsentChannel(now)
	case refusal == revokedResponse && w.list.shard.edge.wasPublic(w.list.channel.name, access.CatalogEntry):
		result = outcomeHeld // The confirmation of the absence follows.
	case refusal != nil:
		result = w.fail(refusal)
	case !access.allowsWindow(current.ChannelID) || w.list.shard.edge.mayHaveMissedRevocation(current, now):
		result = outcomeHeld
	case isUnlisted:
		result = outcomeHeld
	case w.isPlaylist():
		result = w.evaluatePlaylist(current, now)
	case w.resource.IsGap:
		result = w.evaluateGap(current)
	case w.resource.Kind == hls.ResourcePart:
		result = w.evaluatePart(current, now)
	case w.resource.Kind == hls.ResourceSegment:
		result = w.evaluateSegment(current, now)
	default:
		result = w.evaluateInitSection(current)
	}
	switch {
	case result != outcomeHeld:
		return result
	case now.Sub(w.arrival) > media.PartTarget && w.stream.IsCanceled(): // The age spares the usual waiter a cache miss.
		w.stream.Abort()
		return outcomeCanceled
	case !w.isExpired(now):
		return outcomeHeld
	case w.hasRequestedPayload && current.ShedRungs != 0 && now.Sub(current.ConfirmedAt) < mediaHold && now.Sub(w.arrival) < media.Retention:
		w.deadline = now.Add(media.PartTarget) // The payload is queued on a link that works, but may delay some barriers.
		return outcomeHeld
	case current.IsSuspended:
		return w.fail(suspendedResponse)
	case isStarved && current.isFresh(now):
		return w.fail(w.list.shard.selectStarvedResponse())
	case current.isFresh(now):
		return w.fail(notReadyResponse)
	case w.variant&variantBlocking != 0 && w.list.shard.isWriterLate(current, now):
		return w.fail(lateWriterResponse)
	}
	return w.fail(unconfirmedResponse)
}

func (w *waiter) isExpired(now time.Time) bool { return !now.Before(w.deadline) }

func (w *waiter) fail(response *httpserver.Response) outcome {
	if w.isStreaming {
		w.stream.Abort()
	} else {
		w.stream.Respond(response, httpserver.PriorityHigh)
	}
	return classifyResponse(response)
}
