package media_test

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/media/mediatest"
)

func buildRecord() *media.Record {
	record := mediatest.NewLog(7, 1000).AppendParts(1)
	record.ResumeState = []byte{1, 2, 3}
	record.Cues = []media.Cue{{
		ID: "deal", StartDate: mediatest.StartDate, Attributes: []media.CueAttribute{{Name: "TITLE", Value: "Kettle"}},
	}}
	return record
}

func marshalRecord(record *media.Record) []byte {
	return slices.Concat(record.MarshalHeader(), record.Payload)
}

// TestFormatVersion1StillDecodes guards the records that released versions have stored.
func TestFormatVersion1StillDecodes(t *testing.T) {
	data, err := hex.DecodeString("010700e8070000000100a0990280c0e0c2b29eb20600020432343070aa03f001e0a7120b617663312e3432633031350434383070d606e0" +
		"03c0b9550b617663312e343263303166010209696e6974203234307009696e6974203438307001046465616c80c0e0c2b29eb206010554" +
		"49544c45064b6574746c6503010203021cc4aa89e707011cd8c095a20601303030303030303030303030303030372f323430702f313030" +
		"302e30303030303030303030303030303030372f343830702f313030302e30")
	require.NoError(t, err)
	record, err := media.UnmarshalRecord(data)
	require.NoError(t, err)
	expected := buildRecord()
	assert.Equal(t, expected, record)
	assert.Equal(t, "0000000000000007/480p/1000.0", string(record.PartPayload(1)))
}

func TestSourceDelaySurvivesEncoding(t *testing.T) {
	expected := buildRecord()
	expected.SourceDelay, expected.IsSourceDelayMeasured = 812345*time.Microsecond, true
	decoded, err := media.UnmarshalRecord(marshalRecord(expected))
	require.NoError(t, err)
	assert.Equal(t, expected, decoded)
}

func TestDamagedRecordIsRejected(t *testing.T) {
	data := marshalRecord(buildRecord())
	for size := range data {
		_, err := media.UnmarshalRecord(data[:size])
		require.Error(t, err, "truncated to %d bytes", size)
	}
	data[len(data)-1] ^= 1
	_, err := media.UnmarshalRecord(data)
	assert.ErrorContains(t, err, "record 1000.0 rung 1 has checksum")

	data[0] = 4
	_, err = media.UnmarshalRecord(data)
	assert.ErrorIs(t, err, codec.ErrMalformed)
	assert.ErrorContains(t, err, "format version 4")
}

func FuzzUnmarshalRecord(f *testing.F) {
	f.Add(marshalRecord(buildRecord()))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := media.UnmarshalRecord(data)
		if err != nil {
			return
		}
		again, err := media.UnmarshalRecord(marshalRecord(record))
		require.NoError(t, err)
		require.Equal(t, record, again)
	})
}

func TestTickConversionsInvertEachOther(t *testing.T) {
	const tenYearsInTicks = 10 * 365 * 86400 * media.Timescale
	for _, ticks := range []int64{0, 1, 3003, -3003, 18000, tenYearsInTicks + 1} {
		assert.Equal(t, ticks, media.DurationToTicks(media.TicksToDuration(ticks)))
	}
	assert.Equal(t, 200*time.Millisecond, media.TicksToDuration(18000))
}
