//go:build e2e

// Package transcoder_test runs the transcoder with each ffmpeg that the variable FFMPEG_PATHS lists, and the one in PATH.
package transcoder_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/ingest/classifier"
	"vaselka/internal/ingest/srt"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

const (
	x264Options   = " -c:v libx264 -preset ultrafast -tune zerolatency -threads 1"
	mp4Options    = " -f mp4 -movflags empty_moov+default_base_moof+delay_moov -frag_duration 100000"
	x265Options   = " -c:v libx265 -preset ultrafast -x265-params log-level=0:pools=1:frame-threads=1:scenecut=0:qp=10"
	frameDuration = media.Timescale / 30
	// maxHeldDuration is the video that the transcoder may need before it outputs the start of it. Two frames are the lookahead.
	maxHeldDuration = 7 * frameDuration
	// testTimeout ends a transcoder whose output never comes.
	testTimeout = 3 * time.Minute
)

var ladder = []media.RungTarget{{ShortSide: 72, Bitrate: 300_000}, {ShortSide: 144, Bitrate: 900_000}}

func runWithEachFFmpeg(t *testing.T, name string, run func(t *testing.T, executable string)) {
	for _, executable := range append(filepath.SplitList(os.Getenv("FFMPEG_PATHS")), "ffmpeg") {
		t.Run(name+" with "+strings.ReplaceAll(executable, "/", " "), func(t *testing.T) {
			t.Parallel()
			run(t, executable)
		})
	}
}

// runFFmpeg returns the output of the ffmpeg in PATH.
func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -filter_threads 1 "+arguments+" -")...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s", &diagnostics)
	return output
}

// inputFrame is a frame, with the format that its stream has declared up to it.
type inputFrame struct {
	media.Frame
	format media.Format
}

type payloadReader struct{ bytes.Buffer }

func (r *payloadReader) ReadPayload() ([]byte, bool, error) {
	if r.Len() == 0 {
		return nil, false, io.EOF
	}
	return r.Next(1316), false, nil
}

// demultiplex reads MPEG-TS or fragmented MP4.
func demultiplex(t *testing.T, stream []byte) (input []inputFrame) {
	var source interface {
		ReadFrames() ([]media.Frame, error)
		Format() media.Format
	}
	source, err := fmp4.NewReader(bytes.NewReader(stream))
	if stream[0] == 'G' {
		source, err = srt.NewDemuxer(&payloadReader{*bytes.NewBuffer(stream)}), nil
	}
	for err == nil {
		var frames []media.Frame
		frames, err = source.ReadFrames()
		for _, frame := range frames {
			input = append(input, inputFrame{frame, source.Format()})
		}
	}
	require.ErrorIs(t, err, io.EOF)
	return input
}

// encodeCounter returns the pictures of harness.FormatCounterInput, of which the first is presented at time 0.
func encodeCounter(t *testing.T, frameRate, seconds float64, options string) (input []inputFrame) {
	const fileHeaderSize, frameHeaderSize = 32, 12
	if arguments := harness.FormatCounterInput(frameRate, seconds) + options + " -fps_mode passthrough -threads 1"; !strings.Contains(options, "libvpx") {
		input = demultiplex(t, runFFmpeg(t, nil, arguments+" -f mpegts"))
	} else {
		for frames := runFFmpeg(t, nil, arguments+" -f ivf")[fileHeaderSize:]; len(frames) > 0; {
			end := frameHeaderSize + binary.LittleEndian.Uint32(frames)
			frame := media.Frame{DecodeTime: frameDuration * int64(binary.LittleEndian.Uint32(frames[4:])), Data: frames[frameHeaderSize:end]}
			input, frames = append(input, inputFrame{frame, media.Format{Video: []media.VideoTrack{{Codec: media.VideoVP8}}}}), frames[end:]
		}
	}
	origin := input[0].DecodeTime + int64(input[0].CompositionOffset)
	for index := range input {
		input[index].DecodeTime -= origin
	}
	return input
}

// addTone interleaves video with AAC from time 0.
func addTone(t *testing.T, video []inputFrame, seconds float64) []inputFrame {
	audio := demultiplex(t, runFFmpeg(t, nil, fmt.Sprint("-f lavfi -i sine=sample_rate=48000:duration=", seconds, " -c:a aac -muxdelay 0 -f mpegts")))
	input, format := slices.Concat(video, audio), audio[0].format
	format.Video = video[0].format.Video
	for index := range input {
		input[index].format = format
	}
	slices.SortStableFunc(input, func(a, b inputFrame) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	return input
}

// classify gives each frame to a classifier at its decode time.
func classify(t *testing.T, input []inputFrame) []classifier.Output {
	var stream classifier.Classifier
	now := time.Unix(1e9, 0)
	for _, frame := range input {
		for arrivalTime := time.Unix(1e9, 0).Add(media.TicksToDuration(frame.DecodeTime - input[0].DecodeTime)); now.Before(arrivalTime); {
			if now = now.Add(min(arrivalTime.Sub(now), 50*time.Millisecond)); now.Before(arrivalTime) {
				stream.Tick(now)
			}
		}
		require.NoError(t, stream.Add(&frame.format, []media.Frame{frame.Frame}, now))
	}
	stream.Flush()
	return stream.TakeOutputs()
}

type result struct {
	pictures, audio []transcoder.Output
	thumbnail       []byte
	// maxStatus has the highest shares that the transcoder has reported.
	maxStatus    transcoder.Status
	restartCount int
}

// listPictures returns those of the lowest rung.
func (r *result) listPictures() (pictures []media.Frame) {
	for _, output := range r.pictures {
		pictures = append(pictures, output.Frames[0])
	}
	return pictures
}

func (r *result) decodeCounter(t *testing.T) []int {
	return harness.DecodeCounter(t, r.pictures[0].Format.Video[0], r.listPictures())
}

type transcodingOptions struct {
	executable string
	isConfined bool
	startTime  int64
	// hasUsualTimeouts is for a test of the timeouts. Any other does not depend on the speed of the machine.
	hasUsualTimeouts bool
	// ladder replaces the default one.
	ladder []media.RungTarget
	// maxOmittedDuration is the video that may have no output.
	maxOmittedDuration int64
	// beforeWrite, if it is set, gets the duration of the video so far.
	beforeWrite func(subject *transcoder.Transcoder, duration int64)
}

// transcodeWithOptions writes each input as soon as at most maxHeldDuration of the earlier ones lack their output. It thus fails
// if ffmpeg drops pictures or holds more, however fast the machine is.
func transcodeWithOptions(t *testing.T, options transcodingOptions, input []inputFrame) (outputs result) {
	var thumbnail atomic.Value
	var restartCount atomic.Int32
	pool := &transcoder.Pool{
		Executable: options.executable, Encoder: transcoder.DefaultEncoder, CapacityCores: 4, IsConfined: options.isConfined, OnRestart: func() { restartCount.Add(1) },
	}
	if !options.hasUsualTimeouts {
		pool.ExtraTimeout = testTimeout
	}
	if options.ladder == nil {
		options.ladder = ladder
	}
	subject := transcoder.New(transcoder.Config{
		Pool: pool, Channel: "shop", Ladder: options.ladder, StartTime: options.startTime, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		OnThumbnail: func(image []byte) { thumbnail.Store(image) },
	})
	defer subject.Close()
	defer time.AfterFunc(testTimeout, subject.Close).Stop()
	var inputDuration, outputDuration, decodeTime int64
	readOutput := func() error {
		output, err := subject.Read()
		if output.Delay > 0 {
			outputs.pictures, outputDuration = append(outputs.pictures, output), outputDuration+int64(output.Frames[0].Duration)
		} else if err == nil {
			outputs.audio = append(outputs.audio, output)
		}
		current := subject.GetStatus()
		outputs.maxStatus.DroppedShare = max(outputs.maxStatus.DroppedShare, current.DroppedShare)
		outputs.maxStatus.UndecodableShare = max(outputs.maxStatus.UndecodableShare, current.UndecodableShare)
		return err
	}
	for _, classified := range classify(t, input) {
		if options.beforeWrite != nil {
			options.beforeWrite(subject, inputDuration)
		}
		_, err := subject.Write(classified.Format, classified.Frames)
		require.NoError(t, err)
		for _, frame := range classified.Frames {
			if frame.Track != 0 {
				continue
			} else if !frame.FollowsLoss {
				inputDuration += frame.DecodeTime - decodeTime
			}
			decodeTime = frame.DecodeTime
		}
		for outputDuration < inputDuration-options.startTime-options.maxOmittedDuration-maxHeldDuration {
			require.NoError(t, readOutput(), "%d ticks were written, and %d output", inputDuration, outputDuration)
		}
	}
	for subject.CloseInput(); readOutput() == nil; {
		require.Less(t, outputDuration, inputDuration+2*media.Timescale)
	}
	outputs.thumbnail, _ = thumbnail.Load().([]byte)
	outputs.restartCount = int(restartCount.Load())
	return outputs
}

// transcode requires an output without a loss or a restart.
func transcode(t *testing.T, executable string, input []inputFrame) result {
	outputs := transcodeWithOptions(t, transcodingOptions{executable: executable, isConfined: true}, input)
	requireContinuity(t, outputs)
	require.Zero(t, outputs.restartCount)
	return outputs
}

func requireContinuity(t *testing.T, outputs result) {
	pictures := outputs.listPictures()
	for index, picture := range pictures[1:] {
		require.False(t, picture.FollowsLoss, "frame %d", index+1)
		require.Equal(t, pictures[index].DecodeTime+int64(pictures[index].Duration), picture.DecodeTime)
	}
	require.Zero(t, outputs.maxStatus)
}

// requireKeyframeEachSecond also requires that no other frame of any rung is one.
func requireKeyframeEachSecond(t *testing.T, outputs result) {
	for index, output := range outputs.pictures {
		for _, frame := range output.Frames {
			require.Equal(t, (frame.DecodeTime-outputs.pictures[0].Frames[0].DecodeTime)%media.Timescale == 0, frame.IsKeyframe, "frame %d", index)
		}
	}
}

// listIndexes returns the numbers below end.
func listIndexes(end int) (indexes []int) {
	for index := range end {
		indexes = append(indexes, index)
	}
	return indexes
}
