package fanout

import (
	"fmt"
	"math"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

// A child has two connections to a parent, so that a barrier never waits behind media.
const (
	mediaService   = "fanout-media"
	barrierService = "fanout-barrier"
)

// Messages from a child to its parent.
const (
	typeSubscribe wire.MessageType = iota + 1
	typeUnsubscribe
	// typeFetch asks for some rungs, or none, of a record whose header the child has. It also sets the live rungs.
	typeFetch
	typeBarrierRequest
)

// Messages from a parent to its child.
const (
	// typeHeaders carries records without their payloads.
	typeHeaders wire.MessageType = iota + 16
	typeRecord
	// typeFetchDone follows the record that answers a fetch. If the parent lacks that record, it sends typeFetchDone
	// alone, and the record when it arrives.
	typeFetchDone
	// typeRefused answers a subscription that exceeds the parent's degree bound.
	typeRefused
	// typeWithdrawn ends the subscriptions at an origin that is no longer the channel's writer.
	typeWithdrawn
	typeBarrierResult
	// typePartialRecord is a record without some rungs. Only a child that has left rungs out receives it.
	typePartialRecord
)

// message is the union of the protocol's messages. Each field names the types that use it.
type message struct {
	messageType wire.MessageType
	// channel is set in every type except typeBarrierRequest.
	channel string
	// request is set in typeSubscribe.
	request subscriptionRequest
	// liveRungs is set in typeSubscribe and typeFetch. The parent pushes these rungs of each new record.
	liveRungs media.RungSet
	// payload is set in typeFetch. Its rungs are also those to send in typePartialRecord.
	payload payloadID
	// skipCount is set in typeRefused. It is the number of further relays that earlier refused edges will fill.
	skipCount int
	// omittedRungs is encode's result for the rungs that a record leaves out.
	omittedRungs media.RungSet
	// records is set in typeHeaders, and has one element in typeRecord and typePartialRecord.
	records []*media.Record
	// barrierStart is set in typeBarrierRequest and echoed in typeBarrierResult. It is a reading of the child's
	// monotonic clock, so the child keeps no state per barrier.
	barrierStart time.Duration
	// queries is set in typeBarrierRequest.
	queries []barrierQuery
	// confirmation is set in typeBarrierResult.
	confirmation partlog.Confirmation
}

// barrierQuery is one channel of a barrier.
type barrierQuery struct {
	channel string
	demand
}

type subscriptionRequest struct {
	// knownStart and knownEnd are the half-open range of positions whose headers the child already has.
	knownStart, knownEnd media.Position
	// isFallback is set by an edge that turns to an origin because no relay passed its barriers.
	isFallback bool
	isEdge     bool
}

func (m *message) isRecord() bool {
	return m.messageType == typeRecord || m.messageType == typePartialRecord
}

// newRecordMessage returns the message that carries the given rungs of record.
func newRecordMessage(channel string, record *media.Record, rungs media.RungSet) message {
	sent := message{messageType: typeRecord, channel: channel, records: []*media.Record{record}, payload: payloadID{rungs: rungs}}
	if rungs != media.AllRungs {
		sent.messageType = typePartialRecord
	} else if !record.HasPayload() {
		sent.messageType = typeHeaders
	}
	return sent
}

// visitFields defines the encoding of everything but messageType and a record's payload.
func (m *message) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &m.channel)
	codec.PointerList(f, 2, &m.records, (*media.Record).VisitFields)
	codec.Uint(f, 3, &m.omittedRungs)
	codec.Int(f, 4, &m.barrierStart)
	codec.List(f, 5, &m.queries, (*barrierQuery).visitFields)
	f.Message(6, m.confirmation.VisitFields)
	f.Message(7, m.request.visitFields)
	codec.Uint(f, 8, &m.liveRungs)
	f.Message(9, m.payload.position.VisitFields)
	codec.Uint(f, 10, &m.payload.rungs)
	codec.Bounded(f, 11, &m.skipCount, math.MaxInt32)
}

func (q *barrierQuery) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &q.channel)
	codec.Bounded(f, 2, &q.viewerCount, math.MaxInt)
	codec.Uint(f, 3, &q.watchedRungs)
}

func (r *subscriptionRequest) visitFields(f *codec.Fields) {
	f.Message(1, r.knownStart.VisitFields)
	f.Message(2, r.knownEnd.VisitFields)
	f.Bool(3, &r.isFallback)
	f.Bool(4, &r.isEdge)
}

// encode returns the slices of the message's body. A record's payload is not copied.
func (m *message) encode() [][]byte {
	if !m.isRecord() {
		return [][]byte{codec.Marshal(make([]byte, 0, 96), m.visitFields)}
	}
	sent, parts := *m, [][]byte{m.records[0].Payload}
	if m.messageType == typePartialRecord {
		parts, sent.omittedRungs = m.records[0].SelectPayload(m.payload.rungs)
	}
	return append([][]byte{codec.Marshal(make([]byte, 0, m.records[0].EstimateEncodedSize()), sent.visitFields)}, parts...)
}

// decodeMessage also verifies the checksums of a record's payload, which aliases the received body.
func decodeMessage(received wire.Message) (message, error) {
	decoded := message{messageType: received.Type}
	payload, err := codec.Unmarshal(received.Body, decoded.visitFields)
	switch {
	case err != nil || !decoded.isRecord():
	case len(decoded.records) != 1:
		err = fmt.Errorf("it has %d records, expected 1", len(decoded.records))
	default:
		err = decoded.records[0].AttachPayload(payload, decoded.omittedRungs)
	}
	if err != nil {
		return message{}, fmt.Errorf("fan-out message of type %d for channel %q: %w", received.Type, decoded.channel, err)
	}
	return decoded, nil
}
