package codec_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"

	"vaselka/internal/media/codec"
)

type message struct {
	count    int
	offset   int64
	isSet    bool
	name     string
	data     []byte
	ratio    float64
	date     time.Time
	timeout  time.Duration
	names    []string
	sections [][]byte
	ids      []uint64
	children []item
	optional *item
	nested   item
}

type item struct {
	id   uint32
	text string
}

func (i *item) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &i.id)
	codec.Text(f, 2, &i.text)
}

func (m *message) visitFields(f *codec.Fields) {
	codec.Bounded(f, 1, &m.count, 1000)
	codec.Int(f, 2, &m.offset)
	f.Bool(3, &m.isSet)
	codec.Text(f, 4, &m.name)
	f.Bytes(5, &m.data)
	f.Float(6, &m.ratio)
	f.Date(7, &m.date)
	f.Duration(8, &m.timeout, time.Millisecond)
	f.TextList(9, &m.names)
	f.BytesList(15, &m.sections)
	f.UintList(16, &m.ids)
	codec.List(f, 17, &m.children, (*item).visitFields)
	codec.Optional(f, 18, &m.optional, (*item).visitFields)
	f.Message(3000, m.nested.visitFields)
}

func buildMessage(textSize int) *message {
	return &message{
		count: 1000, offset: math.MinInt64, isSet: true, name: "name", data: []byte{0}, ratio: 1.5, date: time.Unix(0, 0).UTC(), timeout: -time.Second,
		names: []string{"", "a"}, sections: [][]byte{nil, {1}}, ids: []uint64{0, math.MaxUint64}, children: []item{{}, {id: math.MaxUint32}},
		optional: &item{}, nested: item{text: strings.Repeat("x", textSize)},
	}
}

func TestMessageAndPayloadSurviveEncoding(t *testing.T) {
	messages := []*message{{}}
	for _, textSize := range []int{0, 125, 126, 16380, 16381, 1 << 21} { // Each pair straddles a longer size prefix.
		messages = append(messages, buildMessage(textSize))
	}
	for _, expected := range messages {
		decoded := new(message)
		payload, err := codec.Unmarshal(append(codec.Marshal(nil, expected.visitFields), "payload"...), decoded.visitFields)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		require.Equal(t, "payload", string(payload))
	}
}

func TestDecoderSkipsTheFieldsThatItDoesNotKnow(t *testing.T) {
	var name string
	var ids []uint64
	_, err := codec.Unmarshal(codec.Marshal(nil, buildMessage(1).visitFields), func(f *codec.Fields) {
		codec.Text(f, 4, &name)
		f.UintList(16, &ids)
	})
	require.NoError(t, err)
	assert.Equal(t, "name", name)
	assert.Equal(t, buildMessage(1).ids, ids)
}

func TestEncodingIsThatOfProtocolBuffers(t *testing.T) {
	var expected strings.Builder
	_, err := protodelim.MarshalTo(&expected, &descriptorpb.UninterpretedOption{
		Name:             []*descriptorpb.UninterpretedOption_NamePart{{NamePart: new("part"), IsExtension: new(true)}},
		PositiveIntValue: proto.Uint64(300), DoubleValue: new(0.25),
	})
	require.NoError(t, err)
	assert.Equal(t, expected.String(), string(codec.Marshal(nil, func(f *codec.Fields) {
		codec.List(f, 2, &[]string{"part"}, func(name *string, f *codec.Fields) {
			codec.Text(f, 1, name)
			f.Bool(2, new(true))
		})
		codec.Uint(f, 4, new(uint64(300)))
		f.Float(6, new(0.25))
	})))
}

func TestMalformedMessageIsRefused(t *testing.T) {
	for expected, data := range map[string]string{
		"field 1 is 1001, limit 1000":       "\x03\x08\xe9\x07",
		"field 1 has wire type 2":           "\x02\x0a\x00",
		"field 1 follows field 2":           "\x04\x10\x01\x08\x01",
		"field 9 has 0 elements":            "\x02\x48\x01",
		"field 10: unexpected EOF":          "\x02\x52\x05",
		"count 3 exceeds limit":             "\x03\x08",
		"a field number exceeds 536870911":  "\x07\x80\x80\x80\x80\x80\x01\x00",
		"field 9 has 262145 elements with ": string(codec.Marshal(nil, (&message{names: make([]string, 1<<18+1)}).visitFields)),
	} {
		_, err := codec.Unmarshal([]byte(data), new(message).visitFields)
		require.ErrorIs(t, err, codec.ErrMalformed, expected)
		assert.ErrorContains(t, err, expected)
	}
}

func TestRepeatedNumberInADefinitionPanics(t *testing.T) {
	assert.Panics(t, func() {
		codec.Marshal(nil, func(f *codec.Fields) {
			f.Bool(1, new(false))
			f.Bool(1, new(false))
		})
	})
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(codec.Marshal(nil, buildMessage(3).visitFields))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again message
		if _, err := codec.Unmarshal(slices.Clone(data), decoded.visitFields); err != nil {
			return
		}
		encoded := codec.Marshal(nil, decoded.visitFields)
		_, err := codec.Unmarshal(encoded, again.visitFields)
		require.NoError(t, err)
		require.Equal(t, encoded, codec.Marshal(nil, again.visitFields))
	})
}
