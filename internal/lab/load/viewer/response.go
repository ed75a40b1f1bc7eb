package viewer

import (
	"net/http"
	"slices"
	"time"

	"vaselka/player"
)

// Document is the parsed body of a response: the field for the request's kind, or neither for media.
type Document struct {
	Multivariant *player.Multivariant
	Playlist     *player.Playlist
	// SendTime is the edge's Server-Timing value for Playlist, or 0. A network model stands for the edge's socket too,
	// so it adds the time at which that socket accepts the response. Its transport sets 0 or a negative correction.
	SendTime time.Duration
	// UpstreamDelay is the time from the writer to the edge that Server-Timing gives, or 0.
	UpstreamDelay time.Duration
	// BitrateCeiling is the edge's CMSD-Dynamic limit in bit/s, or 0.
	BitrateCeiling int
	CDNAdvice      player.CDNAdvice
}

// delivery is a piece of a response on its way to the player.
type delivery struct {
	request player.RequestID
	kind    player.RequestKind
	// status is 0 if the player has seen the headers.
	status int
	reason string
	// The piece holds the body bytes [startCount, endCount).
	startCount, endCount int
	// part is valid if endsPart is set.
	part                                        receivedPart
	document                                    Document
	endsPart, isLast, hasFailed, endsConnection bool
}

// response is a request that the transport has not finished, with the piece that has not been written yet.
// An edge writes a whole part at once, so the network model receives one piece per part.
type response struct {
	delivery
	connection *connection
}

func (v *Viewer) findResponse(id player.RequestID) *response {
	for index := range v.responses {
		if v.responses[index].request == id {
			return &v.responses[index]
		}
	}
	return nil
}

func (v *Viewer) removeResponse(id player.RequestID) {
	v.responses = slices.DeleteFunc(v.responses, func(r response) bool { return r.request == id })
}

// flush writes the pending piece. The player may then change v.responses, which invalidates r.
func (v *Viewer) flush(r *response) {
	piece, c := r.delivery, r.connection
	if r.isLast {
		v.removeResponse(r.request)
	} else {
		r.status, r.startCount = 0, r.endCount
		if r.endsPart {
			r.endsPart = false
			r.part.position.Part++
		}
	}
	c.write(piece)
}

// HandleHeaders reports a response's status. A status other than 200 ends the request.
func (v *Viewer) HandleHeaders(id player.RequestID, status int) {
	if r := v.findResponse(id); r != nil {
		r.status, r.isLast = status, status != http.StatusOK
		if r.isLast || v.path == nil {
			v.flush(r)
		}
	}
}

// HandleRefusal is HandleHeaders for a status other than 200, with the response's Vaselka-Reason field.
func (v *Viewer) HandleRefusal(id player.RequestID, status int, reason string) {
	if r := v.findResponse(id); r != nil {
		r.reason = reason
		v.HandleHeaders(id, status)
	}
}

// HandleBody reports byteCount more bytes of a body, as they are on the wire.
func (v *Viewer) HandleBody(id player.RequestID, byteCount int) {
	if r := v.findResponse(id); r != nil {
		r.endCount += byteCount
		if v.path == nil {
			v.flush(r)
		}
	}
}

// HandlePartEnd reports that the body so far ends with a verified part, of a part or a segment request.
// captureTime is the true capture time of its first frame, on the scheduler's clock.
func (v *Viewer) HandlePartEnd(id player.RequestID, captureTime time.Duration) {
	if r := v.findResponse(id); r != nil {
		r.endsPart, r.part.captureTime = true, captureTime
		if r.kind == player.RequestSegment {
			v.flush(r)
		}
	}
}

// HandleEnd reports the end of a valid response with status 200.
func (v *Viewer) HandleEnd(id player.RequestID, document Document) {
	if r := v.findResponse(id); r != nil {
		r.isLast, r.document = true, document
		v.flush(r)
	}
}

// HandleFailure reports that a stream was reset, or that its body is invalid.
func (v *Viewer) HandleFailure(id player.RequestID) {
	if r := v.findResponse(id); r != nil {
		r.isLast, r.hasFailed, r.endsPart = true, true, false
		v.flush(r)
	}
}
