package player

import (
	"strconv"

	"vaselka/internal/media/hls"
)

// RequestKind is the type of resource that a request names.
type RequestKind uint8

const (
	// RequestMultivariant completes with Player.HandleMultivariant.
	RequestMultivariant RequestKind = iota
	// RequestPlaylist completes with Player.HandlePlaylist.
	RequestPlaylist
	// RequestInit completes with Player.HandleComplete.
	RequestInit
	// RequestPart completes with Player.HandleComplete. The part may not exist yet, and then the edge holds the request.
	RequestPart
	// RequestSegment is a whole segment, which may be in progress or not yet begun. The driver calls
	// Player.HandleChunk after each of its parts, and Player.HandleComplete at the end of the body.
	RequestSegment
)

// Request is one HTTP GET. A virtual driver reads its fields, and a real one calls AppendPath.
type Request struct {
	ID         RequestID
	Connection ConnectionID
	Kind       RequestKind
	// IsBlocking reports that a playlist request carries Position as _HLS_msn and _HLS_part. A position in the past,
	// such as the zero value, asks for the current playlist at once.
	IsBlocking bool
	// IsDelta reports that a blocking request asks for a delta update, which omits the older segments.
	IsDelta bool
	// AcceptsNextPart reports that the answer may describe only the part at Position. It implies IsDelta, if the edge offers that.
	AcceptsNextPart bool
	// IsPrefetch reports that the request belongs to the channel of Player.Prefetch.
	IsPrefetch bool
	// Rung indexes Multivariant.Rungs.
	Rung     int
	Position Position
	Timeline TimelineID
	InitID   uint64
	// Source locates the playlist that is requested, or that the requested media belongs to.
	Source *Source
	// Parameters is a further part of the query, or empty.
	Parameters string
	Telemetry  Telemetry
}

// AppendPath appends the request's path and query to buffer.
func (r *Request) AppendPath(buffer []byte) []byte {
	resource := hls.Resource{
		Kind: resourceKinds[r.Kind], Rung: r.Source.Name, Timeline: r.Timeline, Position: r.Position, InitID: r.InitID,
	}
	buffer = resource.AppendName(append(buffer, r.Source.Directory...))
	separator := byte('?')
	if r.Source.Query != "" {
		buffer = append(append(buffer, separator), r.Source.Query...)
		separator = '&'
	}
	if r.IsBlocking {
		buffer = strconv.AppendUint(append(append(buffer, separator), "_HLS_msn="...), r.Position.Sequence, 10)
		buffer = strconv.AppendInt(append(buffer, "&_HLS_part="...), int64(r.Position.Part), 10)
		switch {
		case r.AcceptsNextPart:
			buffer = append(buffer, "&_HLS_skip="+hls.NextPartDirective...)
		case r.IsDelta:
			buffer = append(buffer, "&_HLS_skip=ALL"...)
		default:
			buffer = append(buffer, "&_HLS_skip=PARTS"...)
		}
		separator = '&'
	}
	if r.Parameters != "" {
		buffer, separator = append(append(buffer, separator), r.Parameters...), '&'
	}
	if r.Telemetry.IsSet {
		buffer = strconv.AppendInt(append(append(buffer, separator), "CMCD=com.vaselka-ot%3D"...), int64(r.Telemetry.OnTimeMilliseconds), 10)
		buffer = strconv.AppendInt(append(buffer, "%2Ccom.vaselka-wt%3D"...), int64(r.Telemetry.WatchedMilliseconds), 10)
	}
	return buffer
}

var resourceKinds = [...]hls.ResourceKind{
	RequestMultivariant: hls.ResourceMultivariant,
	RequestPlaylist:     hls.ResourcePlaylist,
	RequestInit:         hls.ResourceInit,
	RequestPart:         hls.ResourcePart,
	RequestSegment:      hls.ResourceSegment,
}
