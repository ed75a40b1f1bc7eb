package encoder

import (
	"bytes"
	"fmt"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

var ladder = GetLadder()

// DescribeMedia verifies a part or segment, and returns its description for a history.
func DescribeMedia(data []byte) *history.Media {
	description := &history.Media{Size: len(data), Checksum: media.Checksum(data)}
	frames, err := VerifyMedia(data, nil)
	if err != nil {
		description.Error = err.Error()
		return description
	}
	description.HasTone = verifyAudio(data[len(data)-audioFrameSize:]) == nil // No run of silent frames has this size.
	for index, frame := range frames {
		description.HasSilence = description.HasSilence || frame.HasSilence
		if index == 0 || !isSuccessor(frames[index-1], frame) {
			description.Runs = append(description.Runs, history.FrameRun{
				Channel:       uint64(frame.Channel),
				Session:       frame.SessionID,
				Rung:          ladder[frame.Rung].Name,
				FirstIndex:    frame.Index,
				CaptureTime:   history.Time(frame.CaptureTime.UnixMicro()),
				DecodeTime:    frame.DecodeTime,
				FrameDuration: int(frame.Duration),
				IsKeyframe:    frame.IsKeyframe,
			})
		}
		description.Runs[len(description.Runs)-1].FrameCount++
	}
	return description
}

func isSuccessor(previous, frame FrameInfo) bool {
	return frame.Channel == previous.Channel && frame.SessionID == previous.SessionID && frame.Rung == previous.Rung &&
		frame.Index == previous.Index+1 && frame.Duration == previous.Duration &&
		frame.DecodeTime == previous.DecodeTime+int64(previous.Duration)
}

// DescribeInitSection verifies that an init section holds the named rung's parameter sets or those of its gaps, and
// returns its description for a history.
func DescribeInitSection(data []byte, rungName string) *history.Media {
	description := &history.Media{Size: len(data), Checksum: media.Checksum(data)}
	rungIndex := ladder.FindRung(rungName)
	if rungIndex >= 0 {
		placeholder := avc.BuildPlaceholderFormat(ladder).Video[rungIndex]
		description.IsPlaceholder = bytes.Contains(data, placeholder.SPS) && bytes.Contains(data, placeholder.PPS)
	}
	if rungIndex < 0 || !description.IsPlaceholder && (!bytes.Contains(data, buildSPS(&rungs[rungIndex])) || !bytes.Contains(data, buildPPS())) {
		description.Error = fmt.Sprintf("init section lacks the SPS or PPS of rung %q", rungName)
	}
	return description
}
