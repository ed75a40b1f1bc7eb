package ingest

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// bufferedSource has captured ten frames a second since startTime, with a keyframe each second.
type bufferedSource struct {
	startTime             time.Time
	nextIndex, frameCount int
}

func (*bufferedSource) Format() media.Format { return media.Format{} }

func (s *bufferedSource) ReadFrames() ([]media.Frame, error) {
	if s.nextIndex == s.frameCount {
		return nil, io.EOF
	}
	frame := media.Frame{DecodeTime: int64(s.nextIndex) * media.Timescale / 10, IsKeyframe: s.nextIndex%10 == 0}
	s.nextIndex++
	time.Sleep(time.Until(s.startTime.Add(media.TicksToDuration(frame.DecodeTime))))
	return []media.Frame{frame}, nil
}

func TestFramesThatWaitedInAPauseDoNotStartAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readAfterPause := func(duration time.Duration, frameCount int) ([]media.Frame, error) {
			now := time.Now()
			h := &host{source: &bufferedSource{startTime: now, frameCount: frameCount}, backlog: backlogReader{liveTime: now, pauses: &pauseMonitor{sampleTime: now}}}
			time.Sleep(duration)
			return h.readLiveFrames()
		}
		frames, err := readAfterPause(minPauseDuration/2, 1000)
		require.NoError(t, err)
		require.Equal(t, []media.Frame{{IsKeyframe: true}}, frames)

		frames, err = readAfterPause(20*time.Second, 1000)
		require.NoError(t, err)
		require.Equal(t, media.Frame{DecodeTime: 20 * media.Timescale, IsKeyframe: true}, frames[0])
		require.Len(t, frames, 6)

		_, err = readAfterPause(20*time.Second, 50)
		require.ErrorIs(t, err, errAbandoned)
	})
}

// scheduledSource returns one frame in each read, at its CaptureTime.
type scheduledSource struct{ frames []media.Frame }

func (*scheduledSource) Format() media.Format {
	return media.Format{Video: make([]media.VideoTrack, 1), AudioConfig: []byte{0x11, 0x90}}
}

func (s *scheduledSource) ReadFrames() ([]media.Frame, error) {
	if len(s.frames) == 0 {
		return nil, io.EOF
	}
	frame := s.frames[0]
	time.Sleep(time.Until(frame.CaptureTime))
	s.frames, frame.CaptureTime = s.frames[1:], time.Time{}
	return []media.Frame{frame}, nil
}

// addFrame ends the frame's data with its elapsed time since the stream's start.
func (s *scheduledSource) addFrame(track int, header string, elapsed time.Duration, arrivalTime time.Time) {
	data := avc.AppendUnits(nil, binary.BigEndian.AppendUint64([]byte(header), uint64(elapsed)))
	s.frames = append(s.frames, media.Frame{Track: track, DecodeTime: media.DurationToTicks(elapsed), IsKeyframe: header[0] == 0x65, Data: data, CaptureTime: arrivalTime})
}

const pictureInterval, audioInterval = 40 * time.Millisecond, 1024 * time.Second / 48000

// videoPauseCase is a stream that connects to a paused node, and whose video pauses. Its backlog drains at speed times real time.
type videoPauseCase struct {
	nodePause, keyframeInterval, pauseStart, pauseDuration, speed, videoOrigin, audioPacketDuration time.Duration
	standsStill                                                                                     bool
}

// checkTimes must run on a fake clock.
func (c videoPauseCase) checkTimes(t require.TestingT) {
	const streamDuration = 36 * time.Second
	startTime, source := time.Now(), &scheduledSource{}
	calculateArrivalTime := func(elapsed time.Duration) time.Time { return startTime.Add(max(elapsed, c.nodePause+elapsed/c.speed)) }
	for videoTime := time.Duration(0); videoTime+c.pauseDuration < streamDuration; videoTime += pictureInterval {
		header, elapsed := "\x41\x9a", videoTime
		if videoTime%c.keyframeInterval == 0 {
			header = "\x65\x88"
		}
		if videoTime >= c.pauseStart {
			elapsed += c.pauseDuration
		}
		source.addFrame(0, header, elapsed, calculateArrivalTime(elapsed))
		source.frames[len(source.frames)-1].DecodeTime = media.DurationToTicks(c.videoOrigin + map[bool]time.Duration{true: videoTime, false: elapsed}[c.standsStill])
	}
	for elapsed := time.Duration(0); elapsed < streamDuration; elapsed += audioInterval {
		source.addFrame(media.AudioTrack, "audio", elapsed, calculateArrivalTime(elapsed.Truncate(c.audioPacketDuration)+c.audioPacketDuration))
	}
	slices.SortStableFunc(source.frames, func(a, b media.Frame) int { return a.CaptureTime.Compare(b.CaptureTime) })
	h := &host{
		source: source, startTime: startTime.Add(c.nodePause), backlog: backlogReader{liveTime: startTime, pauses: &pauseMonitor{sampleTime: startTime}},
		getSettings: func() metadata.ChannelSettings { return metadata.ChannelSettings{} },
	}
	time.Sleep(c.nodePause)
	var shifts, audioTimes, dateErrors []time.Duration
	for frames, err := h.readSource(); err == nil; frames, err = h.readSource() {
		for _, frame := range slices.DeleteFunc(frames, func(frame media.Frame) bool { return frame.IsPause }) {
			elapsed := time.Duration(binary.BigEndian.Uint64(frame.Data[len(frame.Data)-8:]))
			if shifts = append(shifts, media.TicksToDuration(frame.DecodeTime)-elapsed); frame.Track == media.AudioTrack {
				audioTimes = append(audioTimes, elapsed)
			} else {
				dateErrors = append(dateErrors, frame.CaptureTime.Sub(startTime)+media.AssumedSourceDelay-elapsed)
			}
		}
	}
	if c.videoOrigin != 0 || c.standsStill {
		// Only arrivals relate the tracks, and the last frames show how well they are synchronized.
		shifts = shifts[len(shifts)-20:]
		require.Less(t, slices.Max(shifts)-slices.Min(shifts), c.audioPacketDuration+2*pictureInterval+media.TicksToDuration(classifier.MaxJitter))
		return
	}
	require.Less(t, slices.Max(shifts)-slices.Min(shifts), time.Millisecond, "range of the timestamps' shifts")
	require.Equal(t, int((streamDuration-audioTimes[0])/audioInterval)+1, len(audioTimes), "count of audio frames")
	require.LessOrEqual(t, slices.Max(dateErrors), 500*time.Millisecond+c.audioPacketDuration, "largest error of a date")
	require.Greater(t, slices.Min(dateErrors), -time.Millisecond, "a date is too old")
	require.Less(t, dateErrors[len(dateErrors)-1], time.Millisecond, "error of the last date")
}

func TestVideoPauseInABacklogKeepsTheTimesOfBothTracks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(name string, minCount, maxCount int) time.Duration {
			return time.Duration(rapid.IntRange(minCount, maxCount).Draw(t, name)) * pictureInterval
		}
		var c videoPauseCase
		c.nodePause, c.keyframeInterval = drawDuration("nodePause", 25, 425), drawDuration("keyframeInterval", 25, 200)
		c.pauseStart, c.pauseDuration = drawDuration("pauseStart", 1, 100), drawDuration("pauseDuration", 0, 500)
		c.speed = time.Duration(rapid.SampledFrom([]int{3, 30, 1000}).Draw(t, "speed"))
		c.videoOrigin = rapid.SampledFrom([]time.Duration{0, -time.Hour, time.Hour}).Draw(t, "videoOrigin")
		// Timestamps that stand still for a shorter time are believed.
		c.standsStill = rapid.Bool().Draw(t, "standsStill") && c.pauseDuration > 1500*time.Millisecond
		c.audioPacketDuration = time.Duration(rapid.IntRange(1, 8).Draw(t, "audioPacketFrameCount")) * audioInterval
		rapid.SyncTest(t, func(t *rapid.T) { c.checkTimes(t) })
	})
}

func TestVideoPauseAtTheEndOfABacklogKeepsTheTimesOfBothTracks(t *testing.T) {
	c := videoPauseCase{
		nodePause: 52 * pictureInterval, keyframeInterval: 26 * pictureInterval, pauseDuration: 66 * pictureInterval,
		speed: 3, videoOrigin: -time.Hour, standsStill: true,
	}
	for c.pauseStart = 76 * pictureInterval; c.pauseStart <= 84*pictureInterval; c.pauseStart += pictureInterval {
		for _, c.audioPacketDuration = range []time.Duration{audioInterval, 6 * audioInterval} {
			t.Run(fmt.Sprint(c.pauseStart, "/", c.audioPacketDuration), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { c.checkTimes(t) })
			})
		}
	}
}

func TestBurstOfAudioInABacklogIsNoVideoPause(t *testing.T) {
	var backlog pauseBacklog
	now := time.Unix(1, 0)
	for second := range int64(3) {
		for _, frame := range []media.Frame{{}, {Track: media.AudioTrack}} {
			for index := range int64(10) {
				frame.DecodeTime = (10*second + index) * media.Timescale / 10
				backlog.addFrames([]media.Frame{frame}, now)
			}
		}
	}
	reads := backlog.listReads(now)
	require.Len(t, reads[0].frames, 60)
	require.Zero(t, reads[0].dueTime)
}
