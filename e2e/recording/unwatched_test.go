//go:build e2e

package recording

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

//ci:cores 3
func TestShowWithoutViewersIsRecordedAt480p(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleIngest: 1, topology.RoleArchiver: 1},
		NodeFlags:  launcher.NodeFlags{topology.RoleIngest: {"--transcode-cores=4"}},
	})
	channel := harness.RecordedChannel{IngestChannel: harness.CreateIngestChannel(t, cluster, "shop"), Cluster: cluster}
	channel.UpdateSettings(t, admin.SettingsPatch{Ladder: &[]media.RungTarget{
		{ShortSide: 72, Bitrate: 115_000}, {ShortSide: 480, Bitrate: 400_000}, {ShortSide: 720, Bitrate: 600_000},
	}})
	<-harness.StartFFmpeg(t, "-re -f lavfi -i color=size=720x720:rate=30:duration=10"+harness.VideoOptions+channel.FormatOutput("rtmp", "ingest-1")).Exited
	harness.RunChannelCommand(t, cluster, "end", "shop")
	directoryURL := cluster.PlaybackURL + "/replay/shop/latest/"
	harness.WaitUntil(t, "the end of the recording", func() bool {
		_, text := harness.FetchURL(t, directoryURL+"recording.json")
		return strings.Contains(text, `"isEnded":true`)
	})
	_, multivariant := harness.FetchURL(t, directoryURL+"index.m3u8")
	playlistURL := regexp.MustCompile(`http\S+/720p\.m3u8\S*`).FindString(multivariant)
	require.NotEmpty(t, playlistURL, multivariant)
	// Every rung is encoded for the first seconds of a ladder.
	heights := harness.RunProgram(t, "ffprobe", "-v", "error", "-select_streams", "v:0", "-show_entries", "frame=height", "-of", "default=nw=1:nk=1", playlistURL)
	require.Equal(t, []string{"720", "480"}, slices.Compact(strings.Fields(heights)))
}
