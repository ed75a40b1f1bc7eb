//go:build e2e

package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wait"
)

// PhoneArguments give a portrait picture with B-frames, and the keyframe interval that OBS has by default.
const PhoneArguments = "-re -f lavfi -i testsrc2=size=144x256:rate=30" + AudioInput + VideoOptions + " -threads 1 -bf 2 -g 250 -c:a aac"

// ffmpeg arguments. The pictures are small, so that several encoders run in real time on two cores.
const (
	AudioInput   = " -re -f lavfi -i sine=frequency=440:sample_rate=44100"
	VideoOptions = " -c:v libx264 -preset ultrafast -pix_fmt yuv420p -sc_threshold 0"
	MP4Options   = " -f mp4 -movflags empty_moov+default_base_moof+skip_trailer+delay_moov -frag_duration 200000" +
		" -flush_packets 1 -method PUT -send_expect_100 1 "
	// LadderArguments lists the rungs out of order, and gives only one of them B-frames.
	LadderArguments = "-re -f lavfi -i testsrc2=size=640x360:rate=30" + AudioInput +
		" -filter_complex [0:v]split=3[a][b][v1];[a]scale=426:240[v0];[b]scale=256:144[v2]" +
		" -map [v0] -map [v1] -map [v2] -map 1:a" + VideoOptions +
		" -g 30 -bf:v:1 2 -b:v:0 300k -b:v:1 700k -b:v:2 100k -c:a aac -b:a 64k" + MP4Options
	// OBSArguments resemble the defaults of OBS: High profile, B-frames and a keyframe every 2 s. The video is portrait.
	OBSArguments = "-re -f lavfi -i testsrc2=size=240x426:rate=30000/1001" + AudioInput + VideoOptions +
		" -profile:v high -coder cabac -8x8dct 1 -bf 2 -g 60 -b:v 400k -c:a aac -f flv "
)

func FormatSilentArguments(frameRate, keyframeInterval int) string {
	return fmt.Sprintf("-re -f lavfi -i testsrc2=size=256x144:rate=%d%s -g %d", frameRate, VideoOptions, keyframeInterval)
}

// FFmpegHost is a running ffmpeg that publishes a channel.
type FFmpegHost struct {
	Command *exec.Cmd
	Exited  chan struct{}
	// Output may be read once exited is closed.
	Output strings.Builder
}

func StartFFmpeg(t testing.TB, arguments string) *FFmpegHost {
	t.Helper()
	host := &FFmpegHost{Exited: make(chan struct{})}
	host.Command = exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-nostdin -v warning "+arguments)...)
	host.Command.Stderr = &host.Output
	require.NoError(t, host.Command.Start())
	go func() {
		_ = host.Command.Wait()
		close(host.Exited)
	}()
	t.Cleanup(func() {
		if <-host.Exited; t.Failed() {
			t.Logf("ffmpeg %s\n%s", arguments, &host.Output)
		}
	})
	return host
}

func (h *FFmpegHost) HasExited() bool {
	select {
	case <-h.Exited:
		return true
	default:
		return false
	}
}

var videoTimestampPattern = regexp.MustCompile(`(?m)^0, +-?\d+, +(-?\d+),`)

// PipeThroughFFmpeg returns the output of an ffmpeg run that must print no warning.
func PipeThroughFFmpeg(t *testing.T, arguments string, input []byte) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v warning "+arguments)...)
	var warnings strings.Builder
	command.Stdin, command.Stderr = bytes.NewReader(input), &warnings
	output, err := command.Output()
	require.Empty(t, warnings.String())
	require.NoError(t, err)
	return output
}

func TraceHeaders(t *testing.T, movie []byte) string {
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-nostats -i - -c copy -bsf:v trace_headers -f null -")...)
	command.Stdin = bytes.NewReader(movie)
	trace, err := command.CombinedOutput()
	require.NoError(t, err)
	return string(trace)
}

// CountPrimaryPictures finds pictures as H.264 section 7.4.1.2.4 does: by slice headers that differ from the previous one.
func CountPrimaryPictures(t *testing.T, movie []byte) int {
	fieldPattern := regexp.MustCompile(` (nal_ref_idc|nal_unit_type|pic_parameter_set_id|frame_num|idr_pic_id|\w*pic_order_cnt\w*) +\d+`)
	var identities []string
	for _, rest := range strings.Split(TraceHeaders(t, movie), "Slice Header")[1:] {
		header, _, _ := strings.Cut(rest, "slice_qp_delta")
		identities = append(identities, strings.Join(fieldPattern.FindAllString(header, -1), ""))
	}
	return len(slices.Compact(identities))
}

const SmallHostArguments = "-re -f lavfi -i testsrc2=size=128x72:rate=30" + AudioInput + VideoOptions + " -threads 1 -g 30 -c:a aac"

// PublishMovie sends each tag of an FLV movie over RTMP, at the time since the handshake that getSendTime returns.
// A video message for each of extraBodies follows each tag. The connection stays open until the test ends.
func PublishMovie(t *testing.T, target *url.URL, movie []byte, getSendTime func(timestamp time.Duration) time.Duration, extraBodies ...string) error {
	const fileHeaderSize, tagHeaderSize, tagTrailerSize, chunkStreamID, typeVideo = 13, 11, 4, 6, 9
	client := &gortmplib.Client{URL: target, Publish: true}
	err := client.Initialize(t.Context())
	if err != nil {
		return err
	}
	context.AfterFunc(t.Context(), client.Close)
	for tags, startTime := movie[fileHeaderSize:], time.Now(); len(tags) > 0 && err == nil; {
		size, timestamp := binary.BigEndian.Uint32(tags[1:])>>8, binary.BigEndian.Uint32(tags[4:])>>8
		// The client has declared a chunk size of 64 KiB, so each message is one chunk of type 0.
		sendMessage := func(messageType byte, body []byte) {
			header := []byte{chunkStreamID, tags[4], tags[5], tags[6], 0, byte(len(body) >> 8), byte(len(body)), messageType, 1, 0, 0, 0}
			_, writeError := client.NetConn().Write(slices.Concat(header, body))
			err = cmp.Or(err, writeError)
		}
		wait.Sleep(t.Context(), getSendTime(time.Duration(timestamp)*time.Millisecond)-time.Since(startTime))
		sendMessage(tags[0], tags[tagHeaderSize:][:size])
		for _, body := range extraBodies {
			sendMessage(typeVideo, []byte(body))
		}
		tags = tags[tagHeaderSize+size+tagTrailerSize:]
	}
	return err
}
