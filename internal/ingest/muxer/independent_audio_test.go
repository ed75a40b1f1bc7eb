package muxer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
)

func TestStallAfterAPauseIsNotHeldIfAudioIsIndependent(t *testing.T) {
	messages := editMessages(buildMessages(1, 6*second), applyBetween(2, 5, applyToVideo(removeMessage)),
		applyBetween(2, 5, func(m *message) { m.arrivalTime += 5*second - m.captureTime }))
	slices.SortStableFunc(messages, func(a, b message) int { return int(a.arrivalTime - b.arrivalTime) })
	for _, isRealTime := range []bool{false, true} {
		subject, now := classifier.Classifier{IsRealTime: isRealTime}, epoch
		for _, sent := range messages {
			now = epoch.Add(media.TicksToDuration(sent.arrivalTime))
			require.NoError(t, subject.Add(sent.format, []media.Frame{sent.Frame}, now))
		}
		subject.TakeOutputs()
		subject.Tick(now.Add(2 * time.Second))
		require.Equal(t, isRealTime, len(subject.TakeOutputs()) == 0)
	}
}
