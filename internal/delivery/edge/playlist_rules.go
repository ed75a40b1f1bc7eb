package edge

import (
	"net/http"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

const (
	// HLS advises a 400 for a blocking request that exceeds either of these distances from the live edge.
	advanceSegmentLimit = 2
	advancePartLimit    = int(3 * time.Second / media.PartTarget)
)

// endedStreamResponse is no 404, which a cache would also give to the requests that it has coalesced with this one.
var endedStreamResponse = frontend.NewError(http.StatusGone, "the stream that this URL names has ended: index.m3u8 on a router has the current URLs")

// evaluatePlaylist holds the rules behind two promises. A playlist needs a recent barrier, so it is never stale. It
// also must not be older than one that the client has seen at another edge: a blocking request says what that is,
// and any other request waits for a barrier that started after it arrived.
func (w *waiter) evaluatePlaylist(current *snapshot, now time.Time) outcome {
	set := current.playlists
	if set == nil || !current.isFresh(now) {
		return outcomeHeld
	}
	if current.isShed(w.resource.Rung) && set.isInStream(w.streamID) {
		return w.fail(shedRungResponse)
	}
	isBlocking := w.variant&variantBlocking != 0
	isSatisfied := w.resource.Kind == hls.ResourceMultivariant || isBlocking && set.listsPosition(w.target)
	// An ended playlist answers any directive, but the target may be in a later timeline that has not arrived yet.
	isWaitingForPart := isBlocking && !isSatisfied && set.last.Kind != media.KindEnd
	isFound := set.hasPlaylist(w.resource.Rung) && set.isInStream(w.streamID)
	switch {
	case (!isFound || !isSatisfied) && !current.isConfirmedAfter(w.arrival):
		return outcomeHeld
	case !set.isInStream(w.streamID):
		return w.fail(endedStreamResponse)
	case !isFound:
		return w.fail(unknownRungResponse)
	case isWaitingForPart && set.isTooFarAhead(w.target):
		return w.fail(tooFarAheadResponse)
	case isWaitingForPart:
		return outcomeHeld
	case !isSatisfied && !set.hasCompleteSegment() && !w.isExpired(now):
		// ffmpeg and gohlslib fail on a first playlist that has only parts.
		return outcomeHeld
	}
	key := playlistKey{rung: w.resource.Rung, variant: w.variant, streamID: w.streamID}
	if key.variant&variantNextPart != 0 && !set.canAnnounce(w.target, key.rung) {
		key.variant &^= variantNextPart
	}
	if w.resource.Kind == hls.ResourcePlaylist {
		key.ceilingKbps = current.selectCeilingKbps(w.list.shard.admission.FairBitrate(), w.entitlement)
	}
	w.stream.Respond(w.guardPlaylist(set.useSource(key).newest), httpserver.PriorityHigh)
	return outcomeServed
}

// canAnnounce reports whether an hls.NextPart can answer a request for target on the rung.
func (s *playlistSet) canAnnounce(target media.Position, rung string) bool {
	return s.hasNextPart && target == s.last.Position && findPresentRung(s.last, rung) >= 0
}

// listsPosition reports whether the playlists list target or something later.
func (s *playlistSet) listsPosition(target media.Position) bool {
	if target.Part == wholeSegment {
		return target.Sequence < s.last.NextPosition().Sequence
	}
	return !s.lastPart.IsBefore(target)
}

func (s *playlistSet) hasCompleteSegment() bool {
	return s.listsPosition(media.Position{Sequence: s.records[0].Sequence, Part: wholeSegment})
}

// isTooFarAhead expects a target that the playlists do not list.
func (s *playlistSet) isTooFarAhead(target media.Position) bool {
	if target.Sequence == s.lastPart.Sequence {
		return target.Part-s.lastPart.Part > advancePartLimit
	}
	return target.Sequence-s.lastPart.Sequence > advanceSegmentLimit
}
