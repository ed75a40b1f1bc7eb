//go:build e2e

package harness

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// IngestChannel is a channel and the URLs of one origin and one edge for it.
type IngestChannel struct {
	admin.IssuedKey
	IngestPath  string
	PlaybackURL string
}

func CreateIngestChannel(t testing.TB, cluster *launcher.Cluster, name string) IngestChannel {
	t.Helper()
	key, err := cluster.Admin.ProvisionChannel(t.Context(), name, "")
	require.NoError(t, err)
	return IngestChannel{
		IssuedKey:   key,
		IngestPath:  fmt.Sprintf("://%s/%s/%s", cluster.ListIngestAddresses()[0], name, key.StreamKey),
		PlaybackURL: fmt.Sprintf("%s/live/%s/", cluster.ListNodes(topology.RoleEdge)[0].URL, name),
	}
}

// WaitForPlaylist returns the first playlist of a rung that satisfies condition.
func (c IngestChannel) WaitForPlaylist(t *testing.T, rung, description string, condition func(string) bool) (body string) {
	t.Helper()
	WaitUntil(t, description, func() bool {
		var statusCode int
		statusCode, body = FetchURL(t, c.PlaybackURL+rung+".m3u8")
		return statusCode == http.StatusOK && condition(body)
	})
	return body
}

func (c IngestChannel) WaitForSegments(t *testing.T, rung string, count int) string {
	t.Helper()
	return c.WaitForPlaylist(t, rung, "segments", func(body string) bool { return strings.Count(body, "#EXTINF") >= count })
}

// CheckDecoding decodes three seconds of a rung, whose presentation times must advance by exactly one frame.
func (c IngestChannel) CheckDecoding(t *testing.T, rung string, frameRate string, hasAudio bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "ffmpeg", "-v", "warning", "-xerror", "-err_detect", "explode",
		"-i", c.PlaybackURL+rung+".m3u8", "-t", "3", "-fps_mode", "passthrough", "-enc_time_base:v", frameRate, "-f", "framecrc", "-")
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", rung, &errorOutput)
	assert.Equal(t, hasAudio, strings.Contains(string(output), "\n1,"), "audio of %s", rung)
	matches := videoTimestampPattern.FindAllStringSubmatch(string(output), -1)
	require.Greater(t, len(matches), 60, rung)
	firstTime, _ := strconv.Atoi(matches[0][1])
	for index, match := range matches {
		require.Equal(t, strconv.Itoa(firstTime+index), match[1], "presentation time of frame %d of %s", index, rung)
	}
}
