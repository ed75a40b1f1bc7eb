package partlog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func buildFullMessage() *Message {
	payload := []byte("payload")
	header := media.Header{
		Index: 4, CaptureDate: time.Unix(1, 0).UTC(), Ladder: media.Ladder{{Name: "240p"}},
		Parts: []media.RungPart{{Size: len(payload), Checksum: media.Checksum(payload)}},
	}
	return &Message{
		Type: TypeAppend, Sender: Member{Name: "origin-1", BootID: 1}, Health: HealthDraining,
		Key:    Key{Channel: "shop", Timeline: 2, Generation: 3},
		Status: StatusFinal, Capacity: 5, TargetBootID: 6, FirstIndex: 7, Index: 8, ReceivedCount: 9, SyncedCount: 10,
		CommittedCount: 11, DiscontinuityCount: 15, Probe: Probe{Round: 12, SentAt: 13, SentCount: 14},
		Headers: []*media.Header{&header}, Record: &media.Record{Header: header, Payload: payload},
	}
}

func TestMessageSurvivesEncodingWithoutAPayloadCopy(t *testing.T) {
	message := buildFullMessage()
	fields, payload := message.Marshal()
	require.Same(t, &message.Record.Payload[0], &payload[0])
	body := slices.Concat(fields, payload)
	decoded, err := UnmarshalMessage(message.Type, body)
	require.NoError(t, err)
	require.Equal(t, message, decoded)
	require.Same(t, &body[len(fields)], &decoded.Record.Payload[0])
}

func TestTruncatedOrCorruptAppendIsRefused(t *testing.T) {
	body := slices.Concat(buildFullMessage().Marshal())
	for size := range len(body) {
		_, err := UnmarshalMessage(TypeAppend, body[:size])
		require.Error(t, err, "size %d", size)
	}
	body[len(body)-1] ^= 1
	_, err := UnmarshalMessage(TypeAppend, body)
	require.ErrorContains(t, err, "checksum")
}

func FuzzUnmarshalMessage(f *testing.F) {
	f.Add(uint8(TypeAppend), slices.Concat(buildFullMessage().Marshal()))
	f.Fuzz(func(t *testing.T, messageType uint8, body []byte) {
		message, err := UnmarshalMessage(MessageType(messageType), body)
		if err != nil {
			return
		}
		again, err := UnmarshalMessage(message.Type, slices.Concat(message.Marshal()))
		require.NoError(t, err)
		require.Equal(t, message, again)
	})
}
