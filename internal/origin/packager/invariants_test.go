package packager_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

const partTargetTicks = 18000

// checkInvariants checks what must hold for every log, whatever the host did.
func (s *simulator) checkInvariants() {
	var segmentDuration int64
	var mediaEndDate time.Time
	for index, output := range s.outputs {
		record := output.Record
		require.NoError(s.t, record.VerifyPayload())
		if record.Part == 0 {
			segmentDuration = 0
		}
		segmentDuration += record.Duration
		require.LessOrEqual(s.t, int((segmentDuration+media.Timescale/2)/media.Timescale), record.TargetDuration)
		if record.Kind == media.KindPart {
			require.Greater(s.t, record.CaptureDate.Sub(mediaEndDate), -time.Second, "overlap of the date of %v", record.Position)
			mediaEndDate = record.CaptureDate.Add(media.TicksToDuration(record.Duration))
			require.Positive(s.t, record.Duration)
			require.LessOrEqual(s.t, record.Duration, int64(partTargetTicks))
			require.True(s.t, record.EndsSegment || record.Duration >= partTargetTicks*85/100, "part %v is short", record.Position)
		}
		if record.Kind != media.KindEnd {
			require.Equal(s.t, record.Part == 0, record.InitSections != nil)
		} else if previous := s.outputs[index-1].Record; record.InitID == previous.InitID {
			require.Equal(s.t, s.outputs[index-1-previous.Part].Record.InitSections, record.InitSections)
		} else {
			require.Nil(s.t, record.InitSections)
		}
		if index > 0 {
			s.checkSuccession(s.outputs[index-1].Record, record)
		}
	}
	for rungIndex := range media.MaxRungCount {
		s.checkRungContent(rungIndex)
	}
}

func (s *simulator) checkSuccession(previous, record *media.Record) {
	require.Contains(s.t, []media.Position{previous.NextPosition(), {Sequence: previous.Sequence + 1}}, record.Position)
	require.Equal(s.t, previous.TargetDuration, record.TargetDuration)
	for _, rung := range previous.Ladder {
		require.GreaterOrEqual(s.t, record.Ladder.FindRung(rung.Name), 0, "rung %s ends at %v", rung.Name, record.Position)
	}
	if record.Part > 0 {
		require.Equal(s.t, previous.DiscontinuityCount, record.DiscontinuityCount)
		require.Equal(s.t, previous.InitID, record.InitID)
		require.Equal(s.t, previous.MediaTime+previous.Duration, record.MediaTime)
	}
	if previous.Kind == media.KindGap && record.Kind == media.KindPart {
		require.Equal(s.t, previous.DiscontinuityCount+1, record.DiscontinuityCount)
	}
}

// checkRungContent checks that frames are never repeated or reordered, and that every loss is marked and followed by
// a keyframe.
func (s *simulator) checkRungContent(rungIndex int) {
	var lastVideo, lastAudio packagedFrame
	var discontinuityCount uint64
	isMarked, sourceLadder := true, encoder.GetLadder()
	for outputIndex, output := range s.outputs {
		video, audio := s.readPart(outputIndex, rungIndex)
		isMarked = isMarked || len(video) == 0 || output.Record.DiscontinuityCount != discontinuityCount
		discontinuityCount = output.Record.DiscontinuityCount
		if len(video) > 0 {
			require.Equal(s.t, video[0].isKeyframe, output.Record.Parts[rungIndex].IsIndependent)
		}
		for _, frame := range video {
			require.Equal(s.t, sourceLadder[frame.Track].Height, output.Record.Ladder[rungIndex].Height)
			if named := sourceLadder.FindRung(output.Record.Ladder[rungIndex].Name); named < s.rungCounts[frame.SessionID-1] {
				require.EqualValues(s.t, named, frame.Track)
			}
			if isMarked {
				require.True(s.t, frame.isKeyframe, "frame %+v follows a loss in %v", frame, output.Record.Position)
				require.Zero(s.t, output.Record.Part)
			} else {
				require.Equal(s.t, frameIdentity{lastVideo.SessionID, frame.Track, lastVideo.Index + 1}, frame.frameIdentity)
			}
			s.checkOrder(lastVideo, frame)
			require.Greater(s.t, frame.decodeTime, lastVideo.decodeTime)
			lastVideo, isMarked = frame, false
		}
		for _, frame := range audio {
			if !frame.isSilence {
				s.checkOrder(lastAudio, frame)
				lastAudio = frame
			}
		}
	}
}

func (s *simulator) checkOrder(previous, frame packagedFrame) {
	isLater := frame.SessionID > previous.SessionID || (frame.SessionID == previous.SessionID && frame.Index > previous.Index)
	require.True(s.t, isLater, "frame %+v follows %+v", frame, previous)
}

// checkNoLoss checks that the log has every frame of every rung, up to its end.
func (s *simulator) checkNoLoss() {
	for rungIndex := range s.rungCount {
		var videoCount, audioCount int32
		for outputIndex, output := range s.outputs {
			require.Zero(s.t, output.Record.DiscontinuityCount)
			video, audio := s.readPart(outputIndex, rungIndex)
			require.NotEmpty(s.t, video, "record %v rung %d", output.Record.Position, rungIndex)
			require.Equal(s.t, videoCount, video[0].Index)
			videoCount += int32(len(video))
			for _, frame := range audio {
				require.Equal(s.t, audioCount, frame.Index)
				audioCount++
			}
		}
		require.Equal(s.t, s.hasAudio, audioCount > 0)
	}
}

// checkLive checks that every rung is present and that the newest part is as fresh as the uplink allows.
func (s *simulator) checkLive() {
	age, _ := s.measureLastPart()
	require.LessOrEqual(s.t, age, uplinkDelay+media.PartTarget+50*time.Millisecond)
	for _, part := range s.lastRecord().Parts {
		require.Positive(s.t, part.Size)
	}
}

func (s *simulator) longestRecordInterval() (longest time.Duration) {
	for index := 1; index < len(s.outputTimes); index++ {
		longest = max(longest, s.outputTimes[index].Sub(s.outputTimes[index-1]))
	}
	return longest
}

func listRecords(outputs []packager.Output) (records []media.Record) {
	for _, output := range outputs {
		records = append(records, *output.Record)
	}
	return records
}
