package transcoder

import (
	"bytes"
	"fmt"
	"math/bits"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

// rungFiller gives every rung a frame. One that is not encoded gets that of the nearest lower rung, so that it has no gap and any
// player can start on it. See journal/encoder-effort.md.
type rungFiller struct {
	// declared has the tracks of the first encoder of job, which had every rung. current has those of the newest encoder.
	job               job
	declared, current []media.VideoTrack
	// withheld is that of the newest result.
	withheld media.RungSet
}

// addTracks takes the tracks of a new encoder of work, and returns those of the stream's format.
func (f *rungFiller) addTracks(work *job, tracks []media.VideoTrack) []media.VideoTrack {
	if f.current = tracks; !f.job.isEquivalent(work) || len(tracks) != len(f.declared) {
		f.job, f.declared = *work, tracks
	}
	return f.declared
}

// getEncodedRungs returns those of the newest encoder.
func (f *rungFiller) getEncodedRungs() (rungs media.RungSet) {
	for index := range f.current {
		if f.current[index].Rung.IsTranscoded {
			rungs |= 1 << index
		}
	}
	return rungs
}

// buildFrames returns a frame like template for each payload, of which the first is not empty. Each keyframe has its parameter
// sets, for the players that load only one init section.
func (f *rungFiller) buildFrames(payloads [][]byte, captions []byte, template media.Frame) []media.Frame {
	frames, frame, sourceIndex := make([]media.Frame, len(payloads)), template, 0
	for index, data := range payloads {
		if len(data) > 0 {
			if len(captions) > 0 {
				data = bitstream.InsertCaptions(data, captions)
			}
			frame.IsKeyframe, frame.Data, sourceIndex = bitstream.InspectFrame(media.VideoH264, data).IsRandomAccess, data, index
			if source := &f.current[index]; frame.IsKeyframe && len(source.SPS) > 0 {
				frame.Data = append(avc.AppendUnits(nil, source.SPS, source.PPS), data...)
			}
		}
		source, declared := &f.current[sourceIndex], &f.declared[index]
		frame.Track, frame.IsSubstitute = index, sourceIndex != index || !bytes.Equal(source.SPS, declared.SPS) || !bytes.Equal(source.PPS, declared.PPS)
		frames[index] = frame
	}
	return frames
}

// describeProblem returns nothing unless a requested rung is withheld.
func (f *rungFiller) describeProblem() string {
	if index := bits.TrailingZeros8(uint8(f.withheld)); index < len(f.job.Rungs) {
		return fmt.Sprintf("the rungs from %dp have smaller pictures: no spare CPU", f.job.Rungs[index].shortSide())
	}
	return ""
}
