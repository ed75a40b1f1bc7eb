package replication

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media/mediatest"
	"vaselka/internal/partlog"
)

func TestTailOmitsWhatAnEarlierGenerationMayNotHaveCommitted(t *testing.T) {
	log := mediatest.NewLog(9, 100)
	log.AppendParts(100)
	for _, test := range []struct {
		earlierGeneration uint64
		// Of the earlier generation's entries up to index 90, those up to index 77 show their commit.
		expectedEarlierEnd uint64
	}{{4, 80}, {3, 78}} {
		entries := map[partlog.Key][]partlog.Entry{{Timeline: 8, Generation: 1}: {{Record: log.Records[0]}}}
		earlier, newest := partlog.Key{Timeline: 9, Generation: test.earlierGeneration}, partlog.Key{Timeline: 9, Generation: 5}
		for _, record := range log.Records[:90] {
			entries[earlier] = append(entries[earlier], partlog.Entry{Key: earlier, CommittedCount: min(record.Index, 78), Record: record})
		}
		for _, record := range log.Records[80:] {
			entries[newest] = append(entries[newest], partlog.Entry{Key: newest, CommittedCount: record.Index, Record: record})
		}
		tail, committedCount := selectTail(slices.Collect(maps.Keys(entries)), func(key partlog.Key) []partlog.Entry { return entries[key] }, 8*time.Second)
		require.EqualValues(t, 99, committedCount)
		require.Equal(t, slices.Concat(entries[earlier][55:test.expectedEarlierEnd], entries[newest]), tail)
	}
}
