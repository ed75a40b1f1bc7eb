//go:build e2e

package transcoder_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/normalizer"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

const (
	// counter has the luma calculateLuma(n) in picture n.
	counter     = "-f lavfi -i color=size=128x72:rate=30:duration=%d,geq=lum=16+mod(N*7\\,216):cb=128:cr=128"
	x265Options = " -c:v libx265 -preset ultrafast -x265-params log-level=0:pools=1:frame-threads=1:scenecut=0:keyint=30"
)

func calculateLuma(pictureIndex int64) float64 { return float64(16 + pictureIndex*7%216) }

// encodeCounter returns pictures of which the first is presented at time 0.
func encodeCounter(t *testing.T, seconds int, options string) (input []inputFrame) {
	const fileHeaderSize, frameHeaderSize = 32, 12
	if arguments := fmt.Sprintf(counter, seconds) + " -fps_mode passthrough -threads 1" + options; !strings.Contains(options, "libvpx") {
		input = demultiplex(t, runFFmpeg(t, nil, arguments+mp4Options))
	} else {
		for frames := runFFmpeg(t, nil, arguments+" -f ivf")[fileHeaderSize:]; len(frames) > 0; {
			end := frameHeaderSize + binary.LittleEndian.Uint32(frames)
			frame := media.Frame{DecodeTime: 3000 * int64(binary.LittleEndian.Uint32(frames[4:])), Data: frames[frameHeaderSize:end]}
			input, frames = append(input, inputFrame{frame, media.Format{Video: []media.VideoTrack{{Codec: media.VideoVP8}}}}), frames[end:]
		}
	}
	origin := input[0].DecodeTime + int64(input[0].CompositionOffset)
	for index := range input {
		input[index].DecodeTime -= origin
	}
	return input
}

// counterStream transcodes a counter, and keeps the pictures of its one rung.
type counterStream struct {
	t            *testing.T
	subject      *transcoder.Transcoder
	normalizer   normalizer.Normalizer
	outputs      chan transcoder.Output
	track        media.VideoTrack
	pictures     []media.Frame
	writtenCount int
}

func startCounterStream(t *testing.T, executable string) *counterStream {
	pool := &transcoder.Pool{Executable: executable, Encoder: transcoder.DefaultEncoder, CapacityCores: 4, OnRestart: func() { t.Error("ffmpeg failed") }}
	s := &counterStream{t: t, outputs: make(chan transcoder.Output, 4096), subject: transcoder.New(transcoder.Config{
		Pool: pool, Channel: "shop", Ladder: ladder, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), OnThumbnail: func([]byte) {},
	})}
	t.Cleanup(s.subject.Close)
	go func() {
		defer close(s.outputs)
		for output, err := s.subject.Read(); err == nil; output, err = s.subject.Read() {
			s.outputs <- output
		}
	}()
	return s
}

// writeFrame then waits for one output picture, or for the timeout.
func (s *counterStream) writeFrame(frame inputFrame, timeout time.Duration) {
	frames, err := s.normalizer.Add(&frame.format, []media.Frame{frame.Frame}, 0, time.Unix(1e9, 0).Add(media.TicksToDuration(frame.DecodeTime)))
	require.NoError(s.t, err)
	_, err = s.subject.Write(frame.format, frames)
	require.NoError(s.t, err)
	if len(frames) > 0 && frame.Track == 0 {
		s.writtenCount++
	}
	s.readPicture(timeout)
}

func (s *counterStream) readPicture(timeout time.Duration) bool {
	for expiry := time.After(timeout); ; {
		select {
		case output, isOpen := <-s.outputs:
			if !isOpen {
				return false
			} else if frame := output.Frames[len(output.Frames)-1]; frame.Track == 0 {
				s.track, s.pictures = output.Format.Video[0], append(s.pictures, frame)
				return true
			}
		case <-expiry:
			return false
		}
	}
}

// selectTimeout keeps a slow start of ffmpeg from building a backlog that would be skipped.
func (s *counterStream) selectTimeout(frame inputFrame) time.Duration {
	if len(s.pictures) == 0 && frame.Track == 0 && s.writtenCount > 12 {
		return 10 * time.Second
	}
	return 5 * time.Millisecond
}

func (s *counterStream) finish() {
	s.subject.CloseInput()
	for s.readPicture(10 * time.Second) {
		require.Less(s.t, len(s.pictures), 1000)
	}
}

func (s *counterStream) getPictureIndex(picture media.Frame) int64 {
	return (picture.DecodeTime - s.pictures[0].DecodeTime + 1500) / 3000
}

// checkPictures decodes pictures that start with a keyframe, and compares each with the counter's picture that getExpectedIndex returns.
func (s *counterStream) checkPictures(pictures []media.Frame, getExpectedIndex func(index int64) int64) {
	const lumaSize = 128 * 72
	units := [][]byte{nil, s.track.SPS, s.track.PPS}
	for _, picture := range pictures {
		units = append(units, avc.SplitUnits(picture.Data, avc.LengthSize)...)
	}
	decoded := runFFmpeg(s.t, bytes.Join(units, []byte{0, 0, 1}), "-threads 1 -f h264 -i - -fps_mode passthrough -f rawvideo")
	require.Len(s.t, pictures, len(decoded)/(lumaSize*3/2))
	for position, picture := range pictures {
		luma, index := decoded[position*lumaSize*3/2:][:lumaSize], s.getPictureIndex(picture)
		require.InDelta(s.t, calculateLuma(getExpectedIndex(index)), slices.Min(luma), 4, "picture %d", index)
		require.InDelta(s.t, calculateLuma(getExpectedIndex(index)), slices.Max(luma), 4, "picture %d", index)
	}
}

func TestPauseRepeatsTheHostsLastPictureAsAKeyframe(t *testing.T) {
	t.Parallel()
	const lastIndex, resumeIndex, finalIndex = 40, 270, 288
	audio := demultiplex(t, runFFmpeg(t, nil, "-f lavfi -i sine=duration=10 -c:a aac -muxdelay 0 -f mpegts"))
	for name, options := range map[string]string{
		"H.264": x264Options + " -qp 10", "three references": " -c:v libx264 -bf 0 -qp 10", "B-frames": " -c:v libx264 -b_strategy 0 -qp 10",
		"VP8": " -c:v libvpx -deadline realtime -b:v 1M -qmax 4 -error-resilient 1", "H.265": x265Options + ":qp=10:bframes=0:ref=3:sao=1",
		"H.265 with B-frames": x265Options + ":qp=10:b-adapt=0:bframes=3:keyint=60",
	} {
		input := encodeCounter(t, 2, options)
		format := audio[0].format
		format.Video = input[0].format.Video
		for index := lastIndex + 1; index < len(input); index++ {
			input[index].DecodeTime += (resumeIndex - lastIndex - 1) * 3000
		}
		input = append(input, audio...)
		slices.SortStableFunc(input, func(a, b inputFrame) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			stream := startCounterStream(t, executable)
			var finalWriteTime time.Time
			for _, frame := range input {
				if frame.Track == 0 {
					finalWriteTime = time.Now()
				}
				timeout := stream.selectTimeout(frame)
				if frame.DecodeTime > lastIndex*3000 && len(stream.pictures) <= lastIndex+2 {
					timeout = 20 * time.Millisecond
				}
				stream.writeFrame(inputFrame{frame.Frame, format}, timeout)
			}
			// H.265 with B-frames resumes in a new process, which starts only if the old one exits before the input is closed.
			for len(stream.pictures) == 0 || stream.getPictureIndex(stream.pictures[len(stream.pictures)-1]) <= resumeIndex {
				require.True(t, stream.readPicture(30*time.Second), "the video does not resume")
			}
			stream.finish()
			stillCount, maxPauseDuration := len(stream.pictures)-60, time.Since(finalWriteTime)
			// The audio outlasts the video, which is a second pause if it also takes 200 ms on the wall clock.
			if final := stream.pictures[len(stream.pictures)-1]; stream.getPictureIndex(final) > finalIndex {
				require.GreaterOrEqual(t, maxPauseDuration, 200*time.Millisecond, "a still follows the final picture without a pause")
				require.True(t, bitstream.InspectFrame(media.VideoH264, final.Data).IsRandomAccess)
				stillCount--
			}
			require.GreaterOrEqual(t, stillCount, 2)
			require.False(t, slices.ContainsFunc(stream.pictures, func(picture media.Frame) bool { return picture.FollowsLoss }))
			for _, picture := range stream.pictures[lastIndex+1:][:stillCount+1] {
				require.True(t, bitstream.InspectFrame(media.VideoH264, picture.Data).IsRandomAccess)
			}
			stream.checkPictures(stream.pictures, func(index int64) int64 { return min(index, lastIndex) + max(min(index, finalIndex)-resumeIndex+1, 0) })
		})
	}
}

// The muxer holds the picture in a silence that follows a pause, so that must be the host's last one.
func TestRepeatedPauseWithoutAudioOutputsTheHostsLastPicture(t *testing.T) {
	t.Parallel()
	const firstPauseIndex, secondPauseIndex, pauseLength = 15, 40, 9
	input := encodeCounter(t, 2, x264Options+" -qp 10")
	for index := firstPauseIndex; index < len(input); index++ {
		input[index].DecodeTime += pauseLength * 3000
	}
	runWithEachFFmpeg(t, "H.264", func(t *testing.T, executable string) {
		stream := startCounterStream(t, executable)
		for index, frame := range input {
			for index == secondPauseIndex && len(stream.pictures) < index {
				require.True(t, stream.readPicture(10*time.Second), "%d of %d pictures were output", len(stream.pictures), index)
			}
			stream.writeFrame(frame, stream.selectTimeout(frame))
		}
		stream.finish()
		require.Len(t, stream.pictures, len(input))
		require.False(t, slices.ContainsFunc(stream.pictures, func(picture media.Frame) bool { return picture.FollowsLoss }))
		stream.checkPictures(stream.pictures, func(index int64) int64 { return max(min(index, firstPauseIndex-1), index-pauseLength) })
	})
}

func TestVideoResumesAfterALossWithIntactPictures(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"H.265":         x265Options + ":qp=10:b-adapt=0:bframes=3",
		"open GOP":      " -c:v libx264 -qp 10 -x264-params open-gop=1:b-adapt=0:scenecut=0:keyint=31:ref=1",
		"intra refresh": " -c:v libx264 -qp 10 -tune zerolatency -refs 1 -sc_threshold 0 -g 30 -intra-refresh 1",
	} {
		input := encodeCounter(t, 5, options)
		if input[41].FollowsLoss = true; name == "open GOP" {
			// These losses are long enough for the order counts to wrap.
			input[4].FollowsLoss, input[68].FollowsLoss, input[99].FollowsLoss = true, true, true
		}
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			stream := startCounterStream(t, executable)
			for _, frame := range input {
				stream.writeFrame(frame, max(stream.selectTimeout(frame), 50*time.Millisecond))
			}
			stream.finish()
			require.EqualValues(t, 149, stream.getPictureIndex(stream.pictures[len(stream.pictures)-1]))
			require.Greater(t, len(stream.pictures), 40)
			for position, picture := range stream.pictures[1:] {
				omittedCount := stream.getPictureIndex(picture) - stream.getPictureIndex(stream.pictures[position]) - 1
				require.Equal(t, omittedCount != 0, picture.FollowsLoss, "%d pictures are omitted before picture %d", omittedCount, stream.getPictureIndex(picture))
			}
			stream.checkPictures(stream.pictures, func(index int64) int64 { return index })
		})
	}
}

func TestUntaggedHighDefinitionSourceKeepsItsColors(t *testing.T) {
	t.Parallel()
	reference, err := png.Decode(bytes.NewReader(runFFmpeg(t, nil, scene+" -frames 1 -f apng")))
	require.NoError(t, err)
	stream := runFFmpeg(t, nil, scene+" -frames 8 -vf scale=1280:720:out_color_matrix=bt709,format=yuv420p,setparams=colorspace=unknown"+x264Options+mp4Options)
	runWithEachFFmpeg(t, "720p", func(t *testing.T, executable string) {
		outputs := transcode(t, executable, demultiplex(t, stream), 1)
		thumbnail, err := jpeg.Decode(bytes.NewReader(outputs.thumbnail))
		require.NoError(t, err)
		for _, picture := range []image.Image{thumbnail, decodeLastPicture(t, outputs, 0)} {
			assert.InDeltaSlice(t, sampleQuadrants(reference), sampleQuadrants(picture), 7, "%T", picture)
		}
	})
}
