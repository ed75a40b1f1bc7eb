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
	// records is set in typeHeaders, and has one element in typeRecord and typePartialRecord.
	records []*media.Record
	// barrierStart is set in typeBarrierRequest and echoed in typeBarrierResult. It is a reading of the child's
	// monotonic clock, so the child keeps no state per barrier.
	barrierStart time.Duration
	// channels is set in typeBarrierRequest.
	channels []string
	// confirmation is set in typeBarrierResult.
	confirmation partlog.Confirmation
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

// encode returns the slices of the message's body. A record's payload is not copied.
func (m *message) encode() [][]byte {
	encoder := &codec.Encoder{Buffer: make([]byte, 0, 64)}
	encoder.Text(m.channel)
	switch m.messageType {
	case typeSubscribe:
		m.request.knownStart.Encode(encoder)
		m.request.knownEnd.Encode(encoder)
		encoder.Bool(m.request.isFallback)
		encoder.Bool(m.request.isEdge)
		encoder.Buffer = append(encoder.Buffer, byte(m.liveRungs))
	case typeFetch:
		m.payload.position.Encode(encoder)
		encoder.Buffer = append(encoder.Buffer, byte(m.liveRungs), byte(m.payload.rungs))
	case typeRefused:
		encoder.Uint(uint64(m.skipCount))
	case typeHeaders:
		codec.EncodeList(encoder, m.records, func(encoder *codec.Encoder, record *media.Record) { record.Encode(encoder) })
	case typeRecord:
		return [][]byte{encoder.Buffer, m.records[0].MarshalHeader(), m.records[0].Payload}
	case typePartialRecord:
		parts, omittedRungs := m.records[0].SelectPayload(m.payload.rungs)
		encoder.Count(int(omittedRungs))
		return append([][]byte{encoder.Buffer, m.records[0].MarshalHeader()}, parts...)
	case typeBarrierRequest:
		encoder.Int(int64(m.barrierStart))
		codec.EncodeList(encoder, m.channels, (*codec.Encoder).Text)
	case typeBarrierResult:
		encoder.Int(int64(m.barrierStart))
		encoder.Uint(uint64(m.confirmation.Status))
		m.confirmation.Position.Encode(encoder)
		encoder.Text(m.confirmation.Writer)
		encoder.Uint(m.confirmation.ChannelID)
		encoder.Uint(m.confirmation.ChannelFirstSequence)
		media.Position{}.Encode(encoder) // Reserved.
		encoder.Bool(m.confirmation.IsUnlisted)
		encoder.Bool(m.confirmation.HasOnlyHistory)
		encoder.Bool(m.confirmation.RequiresToken)
		encoder.Bool(m.confirmation.IsDeleted)
	}
	return [][]byte{encoder.Buffer}
}

// decodeMessage also verifies the checksums of a record's payload, which aliases the received body.
func decodeMessage(received wire.Message) (message, error) {
	decoder := codec.NewDecoder(received.Body)
	decoded := message{messageType: received.Type, channel: decoder.Text()}
	switch received.Type {
	case typeUnsubscribe, typeFetchDone, typeWithdrawn:
	case typeRefused:
		decoded.skipCount = decoder.Count(math.MaxInt32)
	case typeSubscribe:
		decoded.request = subscriptionRequest{
			knownStart: media.DecodePosition(decoder),
			knownEnd:   media.DecodePosition(decoder),
			isFallback: decoder.Bool(),
			isEdge:     decoder.Bool(),
		}
		decodeRungSets(decoder, &decoded.liveRungs)
	case typeFetch:
		decoded.payload.position = media.DecodePosition(decoder)
		decodeRungSets(decoder, &decoded.liveRungs, &decoded.payload.rungs)
	case typeHeaders:
		decoded.records = codec.DecodeList(decoder, func(decoder *codec.Decoder) *media.Record {
			return &media.Record{Header: media.DecodeHeader(decoder)}
		})
	case typeRecord, typePartialRecord:
		var omittedRungs media.RungSet
		if received.Type == typePartialRecord {
			omittedRungs = media.RungSet(decoder.Count(int(media.AllRungs)))
		}
		record, err := media.UnmarshalPartialRecord(decoder.Rest(), omittedRungs)
		if err != nil {
			return message{}, fmt.Errorf("channel %q: %w", decoded.channel, err)
		}
		decoded.records = []*media.Record{record}
	case typeBarrierRequest:
		decoded.barrierStart = time.Duration(decoder.Int())
		decoded.channels = codec.DecodeList(decoder, (*codec.Decoder).Text)
	case typeBarrierResult:
		decoded.barrierStart = time.Duration(decoder.Int())
		decoded.confirmation = partlog.Confirmation{
			Status:   partlog.BarrierStatus(decoder.Count(int(partlog.BarrierAbsent))),
			Position: media.DecodePosition(decoder),
			Writer:   decoder.Text(),
		}
		if decoder.HasMore() {
			decoded.confirmation.ChannelID, decoded.confirmation.ChannelFirstSequence = decoder.Uint(), decoder.Uint()
		}
		if decoder.HasMore() {
			media.DecodePosition(decoder) // Reserved.
		}
		decoded.confirmation.IsUnlisted = decoder.HasMore() && decoder.Bool()
		decoded.confirmation.HasOnlyHistory = decoder.HasMore() && decoder.Bool()
		decoded.confirmation.RequiresToken, decoded.confirmation.IsDeleted = decoder.Bool(), decoder.Bool()
	default:
		decoder.Fail("unknown fan-out message type %d", received.Type)
	}
	return decoded, decoder.Err()
}

// decodeRungSets reads the end of a message. A child of an earlier release sends no sets, and needs all rungs.
func decodeRungSets(decoder *codec.Decoder, sets ...*media.RungSet) {
	data := decoder.Rest()
	for index, set := range sets {
		if *set = media.AllRungs; index < len(data) {
			*set = media.RungSet(data[index])
		}
	}
}
