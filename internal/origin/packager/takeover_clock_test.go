package packager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

func TestSuccessorKeepsTheDatesOfDelayedFramesWithoutAClock(t *testing.T) {
	session := encoder.NewSession("shop", 1, time.Unix(1_800_000_000, 0))
	addSecond := func(p *Packager, second int, delay time.Duration) []Output {
		for index := second * session.KeyframeInterval; index < (second+1)*session.KeyframeInterval; index++ {
			for rungIndex := range encoder.RungCount {
				frame := session.BuildFrame(rungIndex, index)
				arrivalTime := frame.CaptureTime.Add(media.AssumedSourceDelay + delay)
				frame.CaptureTime = time.Time{}
				require.NoError(t, p.AddFrame(uint64(index*encoder.RungCount+rungIndex), &frame, 0, arrivalTime))
			}
		}
		return p.TakeOutputs()
	}
	first, err := New(Config{FirstSequence: 1}, session.StartTime)
	require.NoError(t, err)
	require.NoError(t, first.StartSession(session.ID, session.Format(), session.StartTime))
	outputs := addSecond(first, 0, 0)

	successor, err := New(Config{Last: &outputs[len(outputs)-1].Record.Header}, session.StartTime.Add(4*time.Second))
	require.NoError(t, err)
	record := addSecond(successor, 3, 1500*time.Millisecond)[0].Record
	require.Equal(t, media.KindPart, record.Kind)
	require.WithinDuration(t, session.StartTime.Add(3*time.Second), record.CaptureDate, 10*time.Millisecond)
}
