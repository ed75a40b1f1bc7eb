package muxer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/muxer"
	"vaselka/internal/media"
)

func TestStallAfterAPauseIsNotHeldIfAudioIsIndependent(t *testing.T) {
	messages := editMessages(buildMessages(1, 6*second), applyBetween(2, 5, applyToVideo(removeMessage)),
		applyBetween(2, 5, func(m *message) { m.arrivalTime += 5*second - m.captureTime }))
	slices.SortStableFunc(messages, func(a, b message) int { return int(a.arrivalTime - b.arrivalTime) })
	for _, hasIndependentAudio := range []bool{false, true} {
		p := pipeline{muxer: muxer.Muxer{HasIndependentAudio: hasIndependentAudio}}
		for _, sent := range messages {
			p.now = epoch.Add(media.TicksToDuration(sent.arrivalTime))
			frames, err := p.normalizer.Add(sent.format, []media.Frame{sent.Frame}, 0, p.now)
			require.NoError(t, err)
			require.NoError(t, p.muxer.Add(*sent.format, frames, p.now))
		}
		p.muxer.TakeOutputs()
		require.NoError(t, p.muxer.Tick(p.now.Add(2*time.Second)))
		require.Equal(t, hasIndependentAudio, len(p.muxer.TakeOutputs()) == 0)
	}
}
