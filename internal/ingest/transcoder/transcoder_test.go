package transcoder

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

const (
	frameDuration = media.Timescale / 30
	frameInterval = time.Second / 30
	// audioFrameDuration is that of 20 ms of Opus.
	audioFrameDuration = 1800
	vp8Keyframe        = "\x10\x00\x00\x9d\x01\x2a\x80\x00\x48\x00"
)

// testStream drives a Transcoder in a synctest bubble, and takes the place of its pipelines.
type testStream struct {
	*Transcoder
	t        *testing.T
	declared media.Format
	// pictureCount counts the written pictures. keyframePeriod is 0 for a single keyframe.
	pictureCount, keyframePeriod, pictureSize int64
	pipeline                                  pipeline
	// decoded holds the pictures that the current pipeline got, and waiting its frames without a result.
	decoded []*pictureCommand
	waiting []*frameCommand
	audio   []*audioCommand
	// held has the results of the newest heldCount encoded frames.
	held      []*result
	heldCount int
	// video and sound hold the output frames.
	video, sound []media.Frame
}

func runStreamTest(t *testing.T, run func(t *testing.T, s *testStream)) {
	synctest.Test(t, func(t *testing.T) {
		s := &testStream{t: t, keyframePeriod: 60, Transcoder: New(Config{Pool: &Pool{OnRestart: func() {}}, Logger: slog.New(slog.DiscardHandler)})}
		defer s.Close()
		s.declared = media.Format{Video: []media.VideoTrack{{Codec: media.VideoVP8}}, AudioCodec: media.AudioOpus, AudioSampleRate: 48000}
		source, _ := bitstream.ParsePictureFormat(media.VideoVP8, []byte(vp8Keyframe))
		s.Transcoder.video.source = &sourceFormat{PictureFormat: source, Codec: media.VideoVP8}
		s.startPipeline()
		run(t, s)
	})
}

func (s *testStream) startPipeline() {
	s.startRun(&placement{job: s.planJob()}, time.Now())
	s.pipeline, s.decoded, s.waiting, s.audio, s.format.Video = pipeline{}, nil, nil, nil, s.rungs.addTracks(&s.run.job, make([]media.VideoTrack, 1))
	s.write()
}

func (s *testStream) restartPipeline(cause error) {
	require.NoError(s.t, s.handleExit(cause, true))
	s.prepareReplay(cause, time.Now())
	s.startPipeline()
}

func (s *testStream) write(frames ...media.Frame) {
	_, err := s.Write(s.declared, frames)
	require.NoError(s.t, err)
	for len(s.run.commands) > 0 {
		switch next := <-s.run.commands; {
		case next.Picture != nil:
			s.decoded = append(s.decoded, next.Picture)
		case next.Frame != nil:
			next.Frame.planTime, s.waiting = time.Now().Add(-next.Frame.Age), append(s.waiting, next.Frame)
		case next.Audio != nil:
			s.audio = append(s.audio, next.Audio)
		}
	}
}

func (s *testStream) writePictures(count int) {
	for range count {
		frame := media.Frame{DecodeTime: s.pictureCount * frameDuration, Data: append([]byte{1}, make([]byte, s.pictureSize)...)}
		if s.pictureCount == 0 || s.keyframePeriod > 0 && s.pictureCount%s.keyframePeriod == 0 {
			frame.Data = []byte(vp8Keyframe)
		}
		frame.CaptureTime = time.Unix(1e9, 0).Add(media.TicksToDuration(frame.DecodeTime))
		s.pictureCount++
		s.write(frame)
	}
}

func (s *testStream) resolve(received *result) {
	for _, output := range s.resolveResult(received, time.Now()) {
		if output.Frames[0].Track == media.AudioTrack {
			s.sound = append(s.sound, output.Frames[0])
		} else {
			s.video = append(s.video, output.Frames[0])
		}
	}
}

// encodeFrames encodes up to count frames, and skips those that the shedder rejects.
func (s *testStream) encodeFrames(count int) {
	for count > 0 && len(s.waiting) > 0 {
		frame, isFirst := s.waiting[0], s.waiting[0].Keyframes != nil
		if isFirst {
			s.pipeline.keyframes = *frame.Keyframes
		}
		received := &result{Kind: resultSkipped, Index: frame.Index}
		if s.pipeline.shedder.shouldEncode(frame, s.waiting[len(s.waiting)-1].StartTime, time.Now()) {
			slice := []byte{0x41, 0x80}
			if s.pipeline.keyframes.AddFrame(frame.StartTime, frame.Duration, frame.FollowsLoss, isFirst) {
				slice[0] = 0x65
			}
			received.Kind, received.Keyframes, received.payloads = resultEncoded, s.pipeline.keyframes, [][]byte{avc.AppendUnits(nil, slice)}
			count--
		}
		if s.waiting, s.held = s.waiting[1:], append(s.held, received); len(s.held) > s.heldCount {
			s.resolve(s.held[0])
			s.held = s.held[1:]
		}
	}
}

// runInRealTime writes a picture in each frame interval, and then encodes up to getCapacity frames.
func (s *testStream) runInRealTime(pictureCount int, getCapacity func(index int) int) {
	for index := range pictureCount {
		s.writePictures(1)
		time.Sleep(frameInterval)
		s.encodeFrames(getCapacity(index))
	}
}

// countLosses requires a marked keyframe after each hole in the output, and no mark elsewhere.
func (s *testStream) countLosses() (count int) {
	for index, frame := range s.video[1:] {
		require.GreaterOrEqual(s.t, frame.DecodeTime, s.video[index].DecodeTime+frameDuration)
		require.Equal(s.t, frame.DecodeTime != s.video[index].DecodeTime+frameDuration, frame.FollowsLoss, "frame %d", index+1)
		require.Equal(s.t, time.Unix(1e9, 0).Add(media.TicksToDuration(frame.DecodeTime)).UnixMilli(), frame.CaptureTime.Round(time.Microsecond).UnixMilli())
		if frame.FollowsLoss {
			require.True(s.t, frame.IsKeyframe)
			count++
		}
	}
	return count
}

func TestNewPipelineDecodesFromAKeyframeAndEncodesOnlyNewFrames(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.writePictures(80)
		s.encodeFrames(70)
		s.restartPipeline(errors.New("killed"))
		require.Len(t, s.decoded, 20)
		for index, decoded := range s.decoded {
			require.Equal(t, pictureCommand{int64(60 + index), int64(60+index) * frameDuration, index == 0, index >= 10, false}, *decoded)
		}
		s.encodeFrames(100)
		require.Len(t, s.video, 80)
		require.Zero(t, s.countLosses())
	})
}

func TestNewPipelineContinuesAPause(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.writePictures(10)
		for second := range int64(20) {
			s.write(media.Frame{IsPause: true, DecodeTime: (second + 1) * media.Timescale, CaptureTime: time.Unix(1e9+second+1, 0)})
			if second == 15 {
				s.restartPipeline(errors.New("killed"))
				require.Len(t, s.decoded, 10)
				require.True(t, s.decoded[9].IsHeld && s.waiting[0].PictureID == 9)
			}
			s.encodeFrames(100)
		}
		require.Len(t, s.video, 600)
		require.Zero(t, s.countLosses())
	})
}

func TestPicturesThatAreDecimatedAreOnlyDecoded(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.writePictures(1)
		for index := range int64(61) {
			s.write(media.Frame{DecodeTime: (index + 1) * frameDuration / 2, Data: []byte{1}})
		}
		require.Len(t, s.decoded, 62)
		require.Len(t, slices.DeleteFunc(s.decoded, func(decoded *pictureCommand) bool { return !decoded.IsHeld }), 32)
	})
}

func TestEveryFrameWithoutOutputIsALossWithItsCause(t *testing.T) {
	for kind, isHostsFault := range map[resultKind]bool{resultUndecodable: true, resultOmitted: false} {
		runStreamTest(t, func(t *testing.T, s *testStream) {
			s.writePictures(30)
			s.encodeFrames(10)
			for _, frame := range s.waiting[:10] {
				s.resolve(&result{Kind: kind, Index: frame.Index})
			}
			s.waiting = s.waiting[10:]
			s.encodeFrames(10)
			require.Equal(t, 1, s.countLosses())
			require.Equal(t, isHostsFault, s.GetStatus().UndecodableShare > 0.1)
			require.Equal(t, !isHostsFault, s.GetStatus().DroppedShare > 0.1)
		})
	}
}

func TestPipelineWithHalfOfItsCPUStaysLiveMarksItsLossesAndRecovers(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.runInRealTime(600, func(index int) int {
			require.LessOrEqual(t, s.load.delay, 1200*time.Millisecond)
			return index % 2
		})
		lossCount := s.countLosses()
		require.Positive(t, lossCount)
		require.Greater(t, s.GetStatus().DroppedShare, 0.1)
		s.runInRealTime(300, func(int) int { return 2 })
		require.Less(t, s.GetStatus().DroppedShare, 0.01)
		require.Less(t, s.GetStatus().Delay, 100*time.Millisecond)
	})
}

func TestStallOfThePipelineLosesNothingAndIsReportedWhileItLasts(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.runInRealTime(30, func(int) int { return 1 })
		s.runInRealTime(39, func(int) int { return 0 })
		require.Greater(t, s.GetStatus().Delay, time.Second)
		s.runInRealTime(60, func(int) int { return 2 })
		require.Len(t, s.video, 129)
		require.Zero(t, s.countLosses())
	})
}

func TestOnlyTheFirstFrameAfterASilenceAsksForAKeyframe(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		for _, silence := range []time.Duration{2 * time.Second, time.Second, 2 * time.Second} {
			time.Sleep(silence)
			s.writePictures(10)
		}
		require.Len(t, s.waiting, 30)
		for index, frame := range s.waiting {
			require.Equal(t, index == 20, frame.FollowsSilence, "frame %d", index)
		}
	})
}

func TestBurstOfTheHostLosesNothingAndIsNoLackOfCPU(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.heldCount = 1
		for range 5 {
			s.writePictures(60)
			for range 60 {
				time.Sleep(frameInterval / 2)
				s.encodeFrames(1)
				require.Less(t, s.GetStatus().Delay, 250*time.Millisecond)
			}
			time.Sleep(time.Second)
			require.Less(t, s.GetStatus().Delay, 250*time.Millisecond)
		}
		require.Len(t, s.video, 299)
		require.Zero(t, s.countLosses())
		require.Zero(t, s.GetStatus().DroppedShare)
	})
}

func TestPipelineWithoutOutputIsStoppedAndMemoryIsBounded(t *testing.T) {
	for _, pictureSize := range []int64{0, 1 << 20} {
		runStreamTest(t, func(t *testing.T, s *testStream) {
			s.pictureSize = pictureSize
			s.runInRealTime(map[int64]int{0: 270, 1 << 20: 40}[pictureSize], func(int) int { return 0 })
			require.Error(t, s.run.ctx.Err())
			require.LessOrEqual(t, s.Transcoder.video.size, maxReplaySize)
		})
	}
}

func TestRestartLongAfterAKeyframeResumesAtTheNextOne(t *testing.T) {
	for _, canRequestKeyframe := range []bool{false, true} {
		runStreamTest(t, func(t *testing.T, s *testStream) {
			requestCount, pictureCount := 0, maxReplayPictureCount+10
			if s.keyframePeriod = 0; canRequestKeyframe {
				s.config.RequestKeyframe, pictureCount = func() { requestCount++ }, maxReplayCount+10
			}
			s.runInRealTime(pictureCount, func(int) int { return 1 })
			require.NoError(t, s.run.ctx.Err())
			s.restartPipeline(errors.New("killed"))
			s.writePictures(5)
			require.Empty(t, s.decoded)
			require.Equal(t, canRequestKeyframe, requestCount == 1)
			s.keyframePeriod = 1
			s.runInRealTime(5, func(int) int { return 1 })
			require.Equal(t, 1, s.countLosses())
		})
	}
}

func TestDecoderThatRejectsPicturesResumesAtTheNextKeyframe(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.keyframePeriod, s.config.Pool.OnRestart = 120, func() { t.Error("the host's stream counts as a failure of ffmpeg") }
		s.runInRealTime(90, func(index int) int { return 1 - min(index/10, 1) })
		s.restartPipeline(errUndecodable)
		require.Greater(t, s.GetStatus().UndecodableShare, 0.1)
		s.runInRealTime(60, func(int) int { return 1 })
		require.EqualValues(t, 120, s.decoded[0].ID)
		require.Equal(t, 1, s.countLosses())
		require.Zero(t, s.GetStatus().DroppedShare)
	})
}

func TestRestartKeepsTheLadderOfASourceThatHasShrunk(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.writePictures(1)
		s.write(media.Frame{DecodeTime: frameDuration, Data: []byte(vp8Keyframe[:6] + "\x40\x00\x24\x00")})
		s.encodeFrames(1)
		s.restartPipeline(errors.New("killed"))
		require.Equal(t, pictureSize{128, 72}, s.run.topRung().pictureSize)
		require.Len(t, s.waiting, 1)
	})
}

func (s *testStream) encodeAudio(count int) {
	for _, next := range s.audio[:count] {
		s.resolve(&result{Kind: resultAudio, Index: next.Position & (1<<31 - 1), payloads: [][]byte{{1}}})
	}
	s.audio = s.audio[count:]
}

func TestAudioKeepsItsTimesAndHolesAndWaitsForItsVideo(t *testing.T) {
	// The second value is just before the timestamps of FLV wrap.
	for _, earlierMilliseconds := range []int64{0, 1<<31 - firstAudioPosition - 500} {
		runStreamTest(t, func(t *testing.T, s *testStream) {
			var expected, actual []int64
			s.Transcoder.audio.duration = earlierMilliseconds * ticksPerMillisecond
			for index := range int64(50) {
				expected = append(expected, (index+index/30*10)*audioFrameDuration)
				s.write(media.Frame{Track: media.AudioTrack, DecodeTime: expected[index], Duration: audioFrameDuration, Data: []byte{1}})
			}
			s.writePictures(60)
			s.encodeFrames(3)
			s.encodeAudio(20)
			require.Len(t, s.sound, 5)
			s.restartPipeline(errors.New("killed"))
			require.NotNil(t, s.audio[0].Format)
			s.encodeAudio(len(s.audio))
			s.encodeFrames(60)
			for _, frame := range s.sound {
				actual = append(actual, frame.DecodeTime)
			}
			require.Equal(t, expected, actual)
		})
	}
}

func TestAudioFrameThatFFmpegOmitsIsADeclaredLoss(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		for index := range int64(20) {
			s.write(media.Frame{Track: media.AudioTrack, DecodeTime: index * audioFrameDuration, Duration: audioFrameDuration, Data: []byte{1}})
		}
		s.writePictures(30)
		s.encodeFrames(30)
		s.audio = slices.Delete(s.audio, 3, 4)
		s.encodeAudio(len(s.audio))
		require.Len(t, s.sound, 19)
		for index, frame := range s.sound {
			require.Equal(t, index == 3, frame.FollowsLoss, "frame %d", index)
		}
	})
}

func TestVideoOfABurstWaitsForItsAudioUnlessThatHasStalled(t *testing.T) {
	for _, audioDelay := range []time.Duration{300 * time.Millisecond, time.Minute} {
		runStreamTest(t, func(t *testing.T, s *testStream) {
			for index := range int64(150) {
				s.write(media.Frame{Track: media.AudioTrack, DecodeTime: index * audioFrameDuration, Duration: audioFrameDuration, Data: []byte{1}})
			}
			s.writePictures(90)
			startTime := time.Now()
			defer time.AfterFunc(audioDelay, func() {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.encodeAudio(150)
			}).Stop()
			for _, frame := range s.waiting {
				s.waitForAudio(frame.Index)
			}
			require.Equal(t, min(audioDelay, time.Second), time.Since(startTime))
		})
	}
}

func TestFramesOfAStreamFarAheadOfRealTimeAreBounded(t *testing.T) {
	runStreamTest(t, func(t *testing.T, s *testStream) {
		s.writePictures(1)
		for index := range int64(100) {
			s.write(media.Frame{DecodeTime: (index + 1) * 9 * media.Timescale, Data: []byte{1}})
		}
		require.LessOrEqual(t, len(s.Transcoder.video.frames), 4096)
	})
}
