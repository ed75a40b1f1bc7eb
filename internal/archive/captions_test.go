package archive_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/archivetest"
)

func TestCaptionsThatBeginAtALowerBitrateAreDeclared(t *testing.T) {
	destination, _ := archivetest.Open(t)
	log := buildLog(2)
	for _, record := range log.Records[5:] {
		record.Ladder = slices.Clone(record.Ladder)
		for index := range record.Ladder {
			record.Ladder[index].Bitrate--
			record.Ladder[index].HasCaptions = true
		}
	}
	for _, rung := range archivetest.Write(t, destination, testID, "shop", log.Records).Ladder {
		require.True(t, rung.HasCaptions, rung.Name)
	}
}
