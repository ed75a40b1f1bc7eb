//go:build e2e

package ingest

import (
	"bytes"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

func getPictureHeight(part harness.RecordedPart) int {
	format, _ := bitstream.ParsePictureFormat(media.VideoH264, part.Format.Video[0].SPS)
	return format.Height
}

func TestUnwatchedRungCarriesTheLowerOneUntilItIsRequested(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	lowest := harness.StartIdleTranscoder(t, cluster, "shop")
	requestSequence := lowest.WaitForParts(t, 1)[0].Position.Sequence
	higher := harness.RecordRung(t, cluster, lowest.IngestChannel, "144p")
	harness.WaitUntil(t, "the requested rung's own pictures", func() bool {
		return slices.ContainsFunc(higher.ListParts(), func(part harness.RecordedPart) bool {
			return part.Position.Sequence > requestSequence && getPictureHeight(part) == 144
		})
	})
	// A new writer continues the init sections, and learns the audience again.
	lowest.FindWriter(t).Kill()
	higher.WaitForParts(t, 15)
	parts := higher.ListParts()
	require.NoError(t, harness.FindLoss(parts))
	require.NoError(t, harness.FindLoss(lowest.ListParts()))
	var heights []int
	for _, part := range parts {
		if heights = append(heights, getPictureHeight(part)); part.Position.Part == 0 {
			keyframe := part.Frames[slices.IndexFunc(part.Frames, func(frame media.Frame) bool { return frame.Track == 0 })]
			require.Equal(t, part.Format.Video[0].SPS, avc.SplitUnits(keyframe.Data, avc.LengthSize)[0], "segment %v", part.Position)
		}
	}
	require.Equal(t, []int{144, 72, 144}, slices.Compact(heights))
}

func TestFFmpegPlaysARungFromItsSubstituteOn(t *testing.T) {
	t.Parallel()
	const frameCount = 240
	lowest := harness.StartIdleTranscoder(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop")
	// The pictures are encoded again without a loss, because DecodeCounter takes H.264 of one size.
	stream := harness.PipeThroughFFmpeg(t, "-v error -xerror -i "+lowest.PlaybackURL+"144p.m3u8 -an -frames:v 240 -vf scale=128:72 -fps_mode passthrough -c:v libx264 -preset ultrafast -qp 0 -f h264 -", nil)
	units := avc.SplitAtStartCodes(stream)
	pictures := make([]media.Frame, frameCount)
	pictures[0].Data = avc.AppendUnits(nil, units[2:]...)
	indexes := harness.DecodeCounter(t, media.VideoTrack{SPS: bytes.Clone(units[0]), PPS: bytes.Clone(units[1])}, pictures)
	for index := range indexes {
		require.Equal(t, indexes[0]+index, indexes[index])
	}
}

func TestLargeAudienceRaisesTheEffortWithoutAnotherInitSection(t *testing.T) {
	t.Parallel()
	const viewerCount = 150
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=4"}))
	current := harness.RecordChannel(t, cluster, "shop", "288p")
	current.UpdateSettings(t, admin.SettingsPatch{Ladder: &[]media.RungTarget{{ShortSide: 288, Bitrate: 500_000}}})
	harness.StartFFmpeg(t, "-re "+harness.FormatCounterInput(30, 120)+",scale=512:288"+harness.VideoOptions+" -g 60"+current.FormatOutput("rtmp", "ingest-1"))
	current.WaitForParts(t, 5)
	var viewers sync.WaitGroup
	t.Cleanup(viewers.Wait)
	for range viewerCount {
		viewers.Go(func() {
			client := &http.Client{Transport: new(http.Transport)}
			defer client.CloseIdleConnections()
			for isRunning := true; isRunning; isRunning = wait.Sleep(t.Context(), time.Second) {
				_, _ = launcher.FetchBody(t.Context(), client, current.PlaybackURL+"288p.m3u8") // Only the connection matters.
			}
		})
	}
	harness.WaitUntil(t, "a frame of the high effort", func() bool {
		return slices.ContainsFunc(current.ListParts(), func(part harness.RecordedPart) bool { return bytes.Contains(part.Frames[0].Data, []byte("subme=6")) })
	})
	current.WaitForParts(t, 5)
	parts := current.ListParts()
	require.NoError(t, harness.FindLoss(parts))
	require.Equal(t, parts[0].Segment.MapURI, parts[len(parts)-1].Segment.MapURI)
	_, metrics := harness.FetchURL(t, cluster.FindNode("ingest-1").URL+"/metrics")
	require.Contains(t, metrics, `vaselka_ingest_transcoded_seconds_total{effort="high"}`)
}
