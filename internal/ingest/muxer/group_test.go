package muxer_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// reorderPictures gives each second a keyframe, seven groups of a P-frame and three B-frames, and a P-frame.
func reorderPictures(m *message) {
	if index := m.captureTime % second / frameDuration; index == 0 || index == 29 {
		m.CompositionOffset = 2 * frameDuration
	} else {
		m.CompositionOffset = []int32{5, 2, 0, 1}[(index-1)%4] * frameDuration
	}
}

func TestPicturesOfAnIncompleteGroupAreOmittedOnlyAtAMark(t *testing.T) {
	for lostIndex := int64(94); lostIndex < 103; lostIndex++ {
		for _, loseMessage := range []edit{applyBetween(0, 4, applyToVideo(reportLoss)), removeMessage} {
			messages := editMessages(buildMessages(2, 6*second), applyToVideo(reorderPictures),
				applyIf(func(m *message) bool { return m.captureTime >= lostIndex*frameDuration }, loseMessage))
			p, err := runPipeline(t, messages)
			require.NoError(t, err)
			var pictures []storedFrame
			for _, frame := range p.readStoredFrames() {
				if frame.Track == 0 && frame.record.DiscontinuityCount == 0 {
					pictures = append(pictures, frame)
				}
			}
			require.Len(t, pictures, int(lostIndex-(lostIndex-91)%4))
			slices.SortFunc(pictures, func(a, b storedFrame) int { return cmp.Compare(a.captureTime(), b.captureTime()) })
			for index, picture := range pictures[1:] {
				require.InDelta(t, frameDuration, picture.captureTime()-pictures[index].captureTime(), millisecond)
			}
		}
	}
}

func TestIncompleteGroupBeforeAPauseIsPublished(t *testing.T) {
	messages := editMessages(buildMessages(1, 8*second), applyToVideo(reorderPictures), applyToVideo(applyBetween(3.2, 6, removeMessage)))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	stored := p.checkDates(messages, 6*frameDuration)
	for _, m := range messages {
		require.Contains(t, stored, readIdentity(m.Data))
	}
	require.Zero(t, p.lastRecord().DiscontinuityCount)
}
