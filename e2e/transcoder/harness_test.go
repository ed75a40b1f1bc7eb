//go:build e2e

// Package transcoder_test runs the transcoder with each ffmpeg that the variable FFMPEG_PATHS lists, and the one in PATH.
package transcoder_test

import (
	"bytes"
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

	"vaselka/internal/ingest/normalizer"
	"vaselka/internal/ingest/srt"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

const (
	x264Options = " -c:v libx264 -preset ultrafast -tune zerolatency -threads 1"
	mp4Options  = " -f mp4 -movflags empty_moov+default_base_moof+delay_moov -frag_duration 100000"
	// maxHeldCount is the number of pictures that ffmpeg may need before it outputs the first of them.
	maxHeldCount = 5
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

type result struct {
	pictures, audio []transcoder.Output
	thumbnail       []byte
}

// transcode writes each picture as soon as at most maxHeldCount earlier ones lack their output. It thus fails if ffmpeg drops
// pictures or holds more, however fast the machine is. Of every frameRateDivisor pictures, one must be output.
func transcode(t *testing.T, executable string, input []inputFrame, frameRateDivisor int) (outputs result) {
	var thumbnail atomic.Value
	pool := &transcoder.Pool{
		Executable: executable, Encoder: transcoder.DefaultEncoder, CapacityCores: 4, IsConfined: true, OnRestart: func() { t.Error("ffmpeg failed") },
	}
	subject := transcoder.New(transcoder.Config{
		Pool: pool, Channel: "shop", Ladder: ladder, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), OnThumbnail: func(image []byte) { thumbnail.Store(image) },
	})
	defer subject.Close()
	defer time.AfterFunc(3*time.Minute, subject.Close).Stop()
	readOutput := func() error {
		output, err := subject.Read()
		if output.Delay > 0 {
			outputs.pictures = append(outputs.pictures, output)
		} else if err == nil {
			outputs.audio = append(outputs.audio, output)
		}
		return err
	}
	var stream normalizer.Normalizer
	pictureCount, startTime := 0, time.Now()
	for _, frame := range input {
		frames, err := stream.Add(&frame.format, []media.Frame{frame.Frame}, 0, startTime.Add(media.TicksToDuration(frame.DecodeTime)))
		require.NoError(t, err)
		_, err = subject.Write(frame.format, frames)
		require.NoError(t, err)
		if frame.Track != media.AudioTrack {
			pictureCount++
		}
		for len(outputs.pictures) <= pictureCount/frameRateDivisor-maxHeldCount {
			require.NoError(t, readOutput(), "%d pictures were written, and %d output", pictureCount, len(outputs.pictures))
		}
	}
	for subject.CloseInput(); readOutput() == nil; {
		require.LessOrEqual(t, len(outputs.pictures), pictureCount)
	}
	require.GreaterOrEqual(t, len(outputs.pictures), pictureCount/frameRateDivisor)
	require.False(t, slices.ContainsFunc(outputs.pictures, func(output transcoder.Output) bool { return output.Frames[0].FollowsLoss || output.DroppedShare > 0 }))
	outputs.thumbnail, _ = thumbnail.Load().([]byte)
	return outputs
}
