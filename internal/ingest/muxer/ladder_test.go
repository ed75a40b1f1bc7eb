package muxer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRungOfATrackThatEndsCarriesAnotherTrack(t *testing.T) {
	stopTrack := applyToTrack(1, applyBetween(5, 15, removeMessage))
	for name, test := range map[string]struct {
		edits              []edit
		maxAbsentPartCount int
	}{
		"undeclared": {[]edit{stopTrack, applyBetween(5, 15, setFormat(buildFormat(0, 1)))}, 0},
		"silent":     {[]edit{stopTrack}, 25},
	} {
		t.Run(name, func(t *testing.T) {
			messages := editMessages(buildMessages(2, 20*second), test.edits...)
			p, err := runPipeline(t, messages)
			require.NoError(t, err)
			absentPartCount := 0
			for _, record := range p.records {
				require.NotZero(t, record.Parts[0].Size)
				if record.Parts[1].Size == 0 {
					absentPartCount++
				}
			}
			require.LessOrEqual(t, absentPartCount, test.maxAbsentPartCount)
			require.Len(t, p.pictures, 600)
			require.Len(t, p.formats, 3)
			require.Len(t, p.formats[2].Video, 2, "the track returns")
		})
	}
}

func TestPauseOfALadderLeavesNoRungWithGaps(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		encoder       bFrameEncoder
		frameInterval int64
	}{
		{bFrameEncoder{bFrameCounts: []int{0, 8}, hasPyramid: true}, frameDuration},
		{bFrameEncoder{bFrameCounts: []int{2, 3, 1}, hasPyramid: true, isLive: true, lookaheadCount: 40}, frameDuration},
		{bFrameEncoder{bFrameCounts: []int{3, 3}, hasPyramid: true}, second / 10},
		{bFrameEncoder{bFrameCounts: []int{0, 0}}, second / 2},
	} {
		runAtEachPicture(t, fmt.Sprint(test), func(t *testing.T, start float64) {
			messages := editMessages(buildMessages(len(test.encoder.bFrameCounts), 9*second),
				keepOneFramePer(test.frameInterval), applyToVideo(applyBetween(start, start+0.9, removeMessage)))
			p, _ := checkPictureOrder(t, test.encoder.encodeMessages(messages))
			for _, record := range p.records {
				for rungIndex, part := range record.Parts {
					require.NotZero(t, part.Size, "rung %d of %v", rungIndex, record.Position)
				}
			}
		})
	}
}

// A group that spans the pause lasts too long, so the video needs a repair.
func TestPauseOfASlowLadderWithBFramesAffectsAllRungsAlike(t *testing.T) {
	t.Parallel()
	runAtEachPicture(t, "5 frames a second", func(t *testing.T, start float64) {
		messages := editMessages(buildMessages(2, 9*second), keepOneFramePer(second/5), applyToVideo(applyBetween(start, start+0.9, removeMessage)))
		messages = bFrameEncoder{bFrameCounts: []int{3, 3}, hasPyramid: true}.encodeMessages(messages)
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		require.True(t, p.checkMarks(messages) == 0 || p.repairCause != "", "pictures are omitted without a cause")
		for _, record := range p.records {
			require.True(t, len(record.Parts) == 0 || (record.Parts[0].Size == 0) == (record.Parts[1].Size == 0), "one rung lacks %v", record.Position)
		}
	})
}
