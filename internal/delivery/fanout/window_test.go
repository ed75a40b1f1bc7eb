package fanout

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/transport/wire"
)

func TestMergeIsIndependentOfOrder(t *testing.T) {
	log := mediatest.NewLog(7, 1000)
	log.AppendParts(103)
	rapid.Check(t, func(t *rapid.T) {
		var window Window
		for _, record := range rapid.Permutation(log.Records).Draw(t, "records") {
			window, _ = window.merge(media.Position{Sequence: math.MaxUint64}, record, &media.Record{Header: record.Header})
		}
		// Sixteen whole segments and the one in progress.
		require.Equal(t, Window(log.Records[20:]), window)
	})
}

func TestOldTimelineStaysForOneRetentionPeriod(t *testing.T) {
	previous, current := mediatest.NewLog(1, 1000), mediatest.NewLog(2, 5000)
	lastPrevious := previous.AppendParts(100)
	current.AppendParts(79)
	window, _ := Window{}.merge(media.Position{Sequence: math.MaxUint64}, slices.Concat(previous.Records, current.Records)...)
	assert.Same(t, lastPrevious, window.FindRecord(lastPrevious.Position))

	window, _ = window.merge(media.Position{Sequence: math.MaxUint64}, current.AppendParts(1))
	assert.Nil(t, window.FindRecord(lastPrevious.Position))
}

func TestWindowWithAHoleHasNotReachedItsEnd(t *testing.T) {
	log := mediatest.NewLog(7, 1000)
	last := log.AppendParts(60)
	window, _ := Window{}.merge(media.Position{Sequence: math.MaxUint64}, slices.Concat(log.Records[:40], log.Records[41:])...)
	assert.False(t, window.hasReached(last.Position, new(listedSuffix)))

	window, _ = window.merge(media.Position{Sequence: math.MaxUint64}, log.Records[40])
	assert.True(t, window.hasReached(last.Position, new(listedSuffix)))
	assert.False(t, window.hasReached(last.NextPosition(), new(listedSuffix)))
}

func FuzzDecodeMessage(f *testing.F) {
	records := []*media.Record{mediatest.NewLog(7, 1000).AppendParts(1)}
	for _, seed := range []message{
		{messageType: typeRecord, channel: "a", records: records},
		{messageType: typeHeaders, channel: "a", records: records},
		{messageType: typeBarrierRequest, queries: []barrierQuery{{"a", demand{7, 3}, true}, {channel: "b"}}},
	} {
		f.Add(uint8(seed.messageType), bytes.Join(seed.encode(), nil))
	}
	f.Fuzz(func(t *testing.T, messageType uint8, body []byte) {
		decoded, err := decodeMessage(wire.Message{Type: wire.MessageType(messageType), Body: body})
		if err != nil || decoded.messageType == typePayload { // That needs the record for its encoding.
			return
		}
		again, err := decodeMessage(wire.Message{Type: decoded.messageType, Body: bytes.Join(decoded.encode(), nil)})
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}

func TestSegmentThatEndsEarlyExpiresWithTheRecordThatEndsIt(t *testing.T) {
	window := Window{new(media.Record), new(media.Record)}
	window[0].Sequence = 1
	window[1].Sequence, window[1].Duration = 2, retentionTicks
	require.Len(t, slices.Clone(window).trim(window[0].Position), 2)
	require.Len(t, slices.Clone(window).trim(window[1].Position), 1)
}

func TestSegmentStaysForItsDurationPlusThatOfTheLongestPlaylist(t *testing.T) {
	partTicks := media.DurationToTicks(media.PartTarget)
	for partCount := 5; partCount <= 25; partCount++ {
		var window Window
		maxListedCount := 0
		for index := range 300 {
			record := new(media.Record)
			record.Kind, record.Index, record.Duration = media.KindPart, uint64(index), partTicks
			record.Sequence, record.Part, record.EndsSegment = uint64(index/partCount), index%partCount, (index+1)%partCount == 0
			window, _ = window.merge(media.Position{Sequence: math.MaxUint64}, record)
			listed, _ := media.SelectListedRecords(window)
			if maxListedCount = max(maxListedCount, len(listed)); window[0].Index > 0 {
				require.GreaterOrEqual(t, len(window), partCount+maxListedCount, "segments of %d parts", partCount)
			}
		}
	}
}

func TestWindowWithRecordsFromBeforeARestoreHasNotReachedTheNewLog(t *testing.T) {
	restored, previous := mediatest.NewLog(8, 500), mediatest.NewLog(7, 1000)
	restored.AppendParts(3)
	previous.AppendParts(20)
	require.False(t, Window(slices.Concat(restored.Records, previous.Records)).hasReached(restored.Records[2].Position, new(listedSuffix)))
}

func TestAbbreviatedHeaderExpandsToTheOriginal(t *testing.T) {
	log := mediatest.NewLog(7, 1000)
	log.AppendParts(15)
	for _, record := range log.Records[10:] {
		record.InitID, record.Ladder = 2, slices.Clone(record.Ladder)
		record.Ladder[1].Bitrate++
	}
	log.Records[10].InitSections = [][]byte{{3}, {4}}
	var fullIndexes []int
	for index, record := range log.Records {
		header := Window(log.Records).abbreviate(&record.Header)
		if header == nil {
			fullIndexes = append(fullIndexes, index)
			continue
		}
		require.Empty(t, header.InitSections)
		require.False(t, Window(log.Records[:index-1]).expand(header, nil))
		require.True(t, Window(log.Records[:index]).expand(header, nil))
		require.Equal(t, record.Header, *header)
	}
	require.Equal(t, []int{0, 10}, fullIndexes)
}

func TestCachedListedSuffixEqualsThatOfTheWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := mediatest.NewLog(7, 1000)
		var window Window
		var listed listedSuffix
		var omitted []*media.Record
		for _, choice := range rapid.SliceOfN(rapid.IntRange(0, 60), 150, 300).Draw(t, "choices") {
			var record *media.Record
			switch {
			case choice == 57:
				record = log.AppendGap()
			case choice == 58:
				omitted = append(omitted, log.AppendParts(1))
				continue
			case choice > 58 && len(omitted) > 0:
				record, omitted = omitted[0], omitted[1:]
			default:
				record = log.AppendParts(1)
			}
			merged, added := window.merge(media.Position{Sequence: math.MaxUint64}, record)
			listed.update(window, added)
			window = merged
			require.Equal(t, new(listedSuffix).load(window), listed.load(window))
		}
	})
}
