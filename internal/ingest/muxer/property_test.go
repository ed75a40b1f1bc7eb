package muxer_test

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/ingest/muxer"
	"vaselka/internal/media"
)

// Frames arrive in real time, so every picture is stored once and in order whatever its timestamp says. Only a timestamp
// within a pause that has been published is believed at the cost of its picture, which is then a marked loss.
func TestAnyTimestampsLoseNoPicture(t *testing.T) {
	shifts := rapid.OneOf(rapid.Int64Range(-3*second, 3*second), rapid.Int64Range(-media.MaxDecodeTime, media.MaxDecodeTime), rapid.Int64())
	rapid.Check(t, func(t *rapid.T) {
		var edits []edit
		for range rapid.IntRange(1, 6).Draw(t, "editCount") {
			start, duration := rapid.Float64Range(0.01, 8).Draw(t, "start"), rapid.Float64Range(0, 8).Draw(t, "duration")
			shift, declaredDuration := shifts.Draw(t, "shift"), rapid.Uint32Range(0, math.MaxInt32).Draw(t, "declaredDuration")
			apply := []edit{
				shiftTimestamp(shift),
				applyToVideo(shiftTimestamp(shift)),
				applyToAudio(shiftTimestamp(shift)),
				func(m *message) { m.DecodeTime = shift },
				func(m *message) { m.DecodeTime *= shift % 3 },
				func(m *message) { m.Duration = declaredDuration },
				applyToVideo(removeMessage),
			}[rapid.IntRange(0, 6).Draw(t, "edit")]
			edits = append(edits, applyBetween(start, start+duration, apply))
		}
		messages := editMessages(buildMessages(1, 10*second), edits...)
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		if slices.ContainsFunc(p.classified, func(frame media.Frame) bool { return frame.IsLate }) {
			require.Less(t, len(editMessages(slices.Clone(messages), applyToAudio(removeMessage))), 300, "count of pictures that were sent")
			require.NotEmpty(t, p.repairCause)
			p.checkMarks(messages)
			return
		}
		stored := p.readStoredFrames()
		var previousTime int64
		for _, m := range messages {
			if identity := readIdentity(m.Data); m.isVideo() {
				require.Greater(t, stored[identity].DecodeTime, previousTime, "frame %s", identity)
				previousTime = stored[identity].DecodeTime
			}
		}
	})
}

// FuzzPicture checks that any bytes in place of a picture or its parameter sets give an error or valid frames.
func FuzzPicture(f *testing.F) {
	messages := editMessages(buildMessages(1, 3*second), keepOneFramePer(second), applyToAudio(removeMessage))
	f.Add(messages[0].format.Video[0].SPS, messages[0].format.Video[0].PPS, messages[0].Data)
	f.Fuzz(func(t *testing.T, sps, pps, data []byte) {
		var first classifier.Classifier
		var second muxer.Muxer
		var format *media.Format
		for _, m := range messages {
			m.Data = data
			declared := media.Format{Video: []media.VideoTrack{{SPS: sps, PPS: pps}}}
			now := epoch.Add(media.TicksToDuration(m.arrivalTime))
			if first.Add(&declared, []media.Frame{m.Frame}, now) != nil {
				return
			}
			for _, output := range first.TakeOutputs() {
				if second.Add(output.Format, output.Frames, now) != nil {
					return
				}
			}
			for _, output := range second.TakeOutputs() {
				format = cmp.Or(output.Format, format)
				for _, frame := range output.Frames {
					require.NoError(t, format.ValidateFrame(&frame))
				}
			}
		}
	})
}
