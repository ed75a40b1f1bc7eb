package packager_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestTakeoverFromStateVersion1LosesNothing(t *testing.T) {
	testTakeoverFromReleasedState(t, "testdata/record-version-1")
}

func TestTakeoverFromStateVersion2LosesNothing(t *testing.T) {
	testTakeoverFromReleasedState(t, "testdata/record-version-2")
}

// The file holds the last record that a release wrote for the same 1.5 s of the simulator.
func testTakeoverFromReleasedState(t *testing.T, path string) {
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	released, err := media.UnmarshalRecord(encoded)
	require.NoError(t, err)
	s := newSimulator(t, getDefaultSettings())
	s.runFor(1500 * time.Millisecond)
	for rungIndex := range released.Parts {
		var expected, actual fmp4.Parts
		require.NoError(t, errors.Join(expected.Unmarshal(released.PartPayload(rungIndex)), actual.Unmarshal(s.lastRecord().PartPayload(rungIndex))))
		require.Equal(t, expected, actual)
	}
	*s.lastRecord() = *released
	s.takeOver()
	s.runFor(2 * time.Second)
	s.checkInvariants()
	s.checkNoLoss()
	s.checkLive()
}

func TestHeadersCarryTheSourceDelay(t *testing.T) {
	declared := media.SourceDelay{Duration: 850 * time.Millisecond}
	for _, test := range []struct {
		hasNoClock         bool
		declared, expected media.SourceDelay
	}{
		{false, declared, media.SourceDelay{Duration: uplinkDelay, IsMeasured: true}},
		{true, declared, declared},
		{true, media.SourceDelay{}, media.SourceDelay{Duration: 300 * time.Millisecond}},
	} {
		settings := getDefaultSettings()
		settings.hasNoClock = test.hasNoClock
		s := newSimulator(t, settings)
		s.packager.SetSourceDelay(test.declared, false)
		s.runFor(2 * time.Second)
		record := s.lastRecord()
		require.Equal(t, test.expected, media.SourceDelay{Duration: record.SourceDelay, IsMeasured: record.IsSourceDelayMeasured})
		_, dateError := s.measureLastPart()
		require.InDelta(t, uplinkDelay-test.expected.Duration, dateError, float64(time.Millisecond))
	}
}
