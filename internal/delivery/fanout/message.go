package fanout

import (
	"fmt"
	"math"
	"time"

	"github.com/klauspost/compress/s2"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

const (
	mediaService = "fanout-media"
	// barrierService carries the barriers of a near link while they are isolated from its media.
	barrierService = "fanout-barrier"
)

// Messages from a child to its parent.
const (
	typeSubscribe wire.MessageType = iota + 1
	typeUnsubscribe
	// typeFetch asks for some rungs, or none, of a record whose header the child has. It also sets the live rungs.
	typeFetch
	typeBarrierRequest
	// typeJoin has a joinRequest. It belongs to the bundle, and also travels from the parent to the child.
	typeJoin
)

// Messages from a parent to its child.
const (
	// typeHeaders carries records without their payloads. It is compressed, so that a window fits TCP's initial congestion window.
	typeHeaders wire.MessageType = iota + 16
	// typeRecord pushes a new record, with none, some or all of its rungs.
	typeRecord
	// typeFetchDone follows the typePayload that answers a fetch. If the parent lacks that payload, it sends typeFetchDone
	// alone, and the payload when it arrives.
	typeFetchDone
	// typeRefused answers a subscription that exceeds the parent's degree bound.
	typeRefused
	// typeWithdrawn ends the subscriptions at an origin that is no longer the channel's writer.
	typeWithdrawn
	typeBarrierResult
	// typePayload carries rungs of a record without its header.
	typePayload
)

// maxHeadersSize bounds the uncompressed body of typeHeaders.
const maxHeadersSize = 64 << 20

// message is the union of the protocol's messages. Each field names the types that use it.
type message struct {
	messageType wire.MessageType
	// channel is set in every type except those of barriers.
	channel string
	// size is that of a decoded message's body.
	size int
	// lane carries a parent's message. In typeFetch, it is the lane for the answer.
	lane int
	// request is set in typeSubscribe.
	request subscriptionRequest
	// liveRungs is set in typeSubscribe and typeFetch. The parent pushes these rungs of each new record.
	liveRungs media.RungSet
	// payload is set in typeFetch and typePayload. Its rungs are also those to send in typeRecord.
	payload payloadID
	// skipCount is set in typeRefused. It is the number of further relays that earlier refused edges will fill.
	skipCount int
	// omittedRungs is encode's result for the rungs that typeRecord or typePayload leaves out.
	omittedRungs media.RungSet
	// promisedRungs, in typeRecord, will follow unasked. shedRungs are those that the parent does not receive in time.
	promisedRungs, shedRungs media.RungSet
	// isAbbreviated reports that the header of typeRecord needs Window.expand, with cueRuns.
	isAbbreviated bool
	cueRuns       []cueRun
	// records is set in typeHeaders, and has one element in typeRecord, and in typePayload until it is encoded.
	records []*media.Record
	// timeline and payloadBytes are set in a decoded typePayload.
	timeline     media.TimelineID
	payloadBytes []byte
	// barrierStart is set in typeBarrierRequest and echoed in typeBarrierResult. It is a reading of the child's
	// monotonic clock, so the child keeps no state per barrier.
	barrierStart time.Duration
	// queries is set in typeBarrierRequest. isIsolated selects its connection, and is not encoded.
	queries    []barrierQuery
	isIsolated bool
	// heartbeatInterval is set in the barrier messages of a near link. See heartbeats.go.
	heartbeatInterval time.Duration
	// results is set in typeBarrierResult.
	results []barrierResult
}

// barrierResult answers a barrierQuery.
type barrierResult struct {
	channel string
	partlog.Confirmation
	// isCrossing reports that the relay receives the channel over a far link.
	isCrossing bool
	// upstreamRoundTrip is the sum of the round trips of the links between the sender and the writer.
	upstreamRoundTrip time.Duration
}

// barrierQuery is one channel of a barrier.
type barrierQuery struct {
	channel string
	demand
	// isDetour marks a relay's query, which another relay answers only with an origin's own result. Detours therefore form no cycle.
	isDetour bool
}

type subscriptionRequest struct {
	// knownStart and knownEnd are the half-open range of positions whose headers the child already has.
	knownStart, knownEnd media.Position
	// isFallback is set by an edge that turns to an origin because no relay passed its barriers.
	isFallback bool
	isEdge     bool
	// hasLanes asks for each rung's payloads in their own lane.
	hasLanes bool
	// expandsCues reports that the child knows message.cueRuns. An earlier release does not.
	expandsCues bool
}

// visitFields defines the encoding of everything but messageType and a record's payload.
func (m *message) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &m.channel)
	codec.PointerList(f, 2, &m.records, (*media.Record).VisitFields)
	codec.Uint(f, 3, &m.omittedRungs)
	codec.Int(f, 4, &m.barrierStart)
	codec.List(f, 5, &m.queries, (*barrierQuery).visitFields)
	codec.List(f, 6, &m.results, (*barrierResult).visitFields)
	f.Message(7, m.request.visitFields)
	codec.Uint(f, 8, &m.liveRungs)
	f.Message(9, m.payload.position.VisitFields)
	codec.Uint(f, 10, &m.payload.rungs)
	codec.Bounded(f, 11, &m.skipCount, math.MaxInt32)
	codec.Bounded(f, 12, &m.lane, laneCount-1)
	codec.Uint(f, 13, &m.promisedRungs)
	codec.Uint(f, 14, &m.shedRungs)
	f.Bool(15, &m.isAbbreviated)
	codec.Uint(f, 16, &m.timeline)
	f.Duration(17, &m.heartbeatInterval, time.Millisecond)
	codec.List(f, 18, &m.cueRuns, (*cueRun).visitFields)
}

func (r *barrierResult) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &r.channel)
	f.Message(2, r.VisitFields)
	f.Bool(3, &r.isCrossing)
	codec.Int(f, 4, &r.upstreamRoundTrip)
}

func (q *barrierQuery) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &q.channel)
	codec.Bounded(f, 2, &q.viewerCount, math.MaxInt)
	codec.Uint(f, 3, &q.watchedRungs)
	f.Bool(4, &q.isDetour)
}

func (r *subscriptionRequest) visitFields(f *codec.Fields) {
	f.Message(1, r.knownStart.VisitFields)
	f.Message(2, r.knownEnd.VisitFields)
	f.Bool(3, &r.isFallback)
	f.Bool(4, &r.isEdge)
	f.Bool(5, &r.hasLanes)
	f.Bool(6, &r.expandsCues)
}

// encode returns the slices of the message's body. A record's payload is not copied.
func (m *message) encode() [][]byte {
	switch {
	case m.messageType == typeHeaders:
		return [][]byte{s2.EncodeBetter(nil, codec.Marshal(nil, m.visitFields))}
	case len(m.records) != 1 || m.messageType != typeRecord && m.messageType != typePayload:
		return [][]byte{codec.Marshal(make([]byte, 0, 64*(1+len(m.queries)+len(m.results))), m.visitFields)}
	}
	sent, record := *m, m.records[0]
	parts, omittedRungs := record.SelectPayload(m.payload.rungs)
	sent.omittedRungs = omittedRungs
	size := record.EstimateEncodedSize()
	if m.messageType == typePayload {
		sent.records, sent.payload.position, sent.timeline, size = nil, record.Position, record.Timeline, 64+len(m.channel)
	}
	return append([][]byte{codec.Marshal(make([]byte, 0, size), sent.visitFields)}, parts...)
}

// decodeMessage also verifies the checksums of typeRecord. A payload aliases the received body.
func decodeMessage(received wire.Message) (message, error) {
	decoded := message{messageType: received.Type, size: len(received.Body)}
	if err := decoded.decodeBody(received.Body); err != nil {
		return message{}, fmt.Errorf("fan-out message of type %d for channel %q: %w", received.Type, decoded.channel, err)
	}
	return decoded, nil
}

func (m *message) decodeBody(body []byte) (err error) {
	if m.messageType == typeHeaders {
		if size, _ := s2.DecodedLen(body); size > maxHeadersSize { // Decode reports an invalid length.
			return fmt.Errorf("it expands to %d bytes, expected at most %d", size, maxHeadersSize)
		}
		if body, err = s2.Decode(nil, body); err != nil {
			return err
		}
	}
	payload, err := codec.Unmarshal(body, m.visitFields)
	switch {
	case err != nil:
		return err
	case m.messageType == typePayload:
		m.payloadBytes = payload
	case m.messageType != typeRecord:
	case len(m.records) != 1:
		return fmt.Errorf("it has %d records, expected 1", len(m.records))
	default:
		return m.records[0].AttachPayload(payload, m.omittedRungs)
	}
	return nil
}
