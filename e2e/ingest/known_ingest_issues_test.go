//go:build e2e

package ingest

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// publishRecording encodes a recording with the given options, and sends it in real time to a new cluster.
func publishRecording(t *testing.T, options, protocol string, isPassThrough bool) (*harness.RecordedChannel, *harness.FFmpegHost) {
	path := filepath.Join(t.TempDir(), "source.mkv")
	harness.PipeThroughFFmpeg(t, "-v error -f lavfi -i testsrc2=size=128x72:rate=30"+options+" -fps_mode passthrough "+path, nil)
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "72p")
	current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: &isPassThrough})
	return current, harness.StartFFmpeg(t, "-re -i "+path+" -map 0 -c copy -max_interleave_delta 100000"+current.FormatOutput(protocol, "ingest-1"))
}

// recordStoppedVideo returns the first 8 s of a show whose video stops after 60 pictures.
func recordStoppedVideo(t *testing.T, options, protocol string, isPassThrough bool) []harness.RecordedPart {
	current, _ := publishRecording(t, ":duration=2 -f lavfi -i sine=duration=40 -c:a aac -g 30"+options, protocol, isPassThrough)
	return current.WaitForParts(t, 40)
}

func countMatchingPictures(parts []harness.RecordedPart, isCounted func(media.Frame) bool) (count int) {
	for _, part := range parts {
		for _, frame := range part.Frames {
			if frame.Track != media.AudioTrack && isCounted(frame) {
				count++
			}
		}
	}
	return count
}

func TestKnownIssuePauseWithholdsReorderedH265Pictures(t *testing.T) {
	t.Parallel()
	var violation error
	parts := recordStoppedVideo(t, " -c:v libx265 -preset ultrafast -x265-params log-level=0:pools=1", "srt", false)[20:]
	// A held picture is a keyframe, or starts with its own PPS.
	isFromHost := func(frame media.Frame) bool {
		return !frame.IsKeyframe && avc.UnitType(frame.Data[avc.LengthSize:]) != h264.NALUTypePPS
	}
	if count := countMatchingPictures(parts, isFromHost); count > 0 {
		violation = fmt.Errorf("%d pictures were published over 2 s into the pause", count)
	}
	harness.ExpectKnownIssue(t, "MEDIA-8", violation)
}

func TestKnownIssuePauseOfTheWholeClusterDisconnectsHosts(t *testing.T) {
	t.Parallel()
	current, host := publishRecording(t, ":duration=60 -c:v libx264 -bf 0 -g 30", "rtmp", true)
	current.WaitForParts(t, 1)
	for _, node := range slices.Concat(current.Cluster.ListNodes(topology.RoleControl), current.Cluster.ListNodes(topology.RoleOrigin)) {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
		defer func() { _ = node.Signal(syscall.SIGCONT) }()
	}
	var violation error
	select {
	case <-host.Exited:
		violation = errors.New("the host was disconnected")
	case <-time.After(8 * time.Second):
	}
	harness.ExpectKnownIssue(t, "HANG-18", violation)
}
