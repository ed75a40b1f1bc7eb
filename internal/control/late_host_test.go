package control

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
)

func TestHealthTellsALateHostFromASilentOne(t *testing.T) {
	for expected, channel := range map[string]status.Channel{
		"frames arrive 8.2 s late": {
			Writer: &status.Writer{FrameAgeSeconds: 0.9}, Ingest: &status.Ingest{FrameAgeSeconds: 0.9, UplinkDelaySeconds: 8.2},
		},
		"has sent no frame for 5.0 s": {
			Writer: &status.Writer{FrameAgeSeconds: 5}, Ingest: &status.Ingest{FrameAgeSeconds: 5, UplinkDelaySeconds: 8.2},
		},
		"the uplink has lost video":               {Writer: &status.Writer{FrameAgeSeconds: 5}, Ingest: &status.Ingest{FrameAgeSeconds: 0.1, LossCount: 1}},
		"frames arrive 4.0 s after their capture": {Writer: &status.Writer{SourceDelaySeconds: 4}},
	} {
		channel.Writer.HasEncoder, channel.Writer.LongestFrameIntervalSeconds = true, channel.Writer.FrameAgeSeconds
		if channel.Ingest != nil {
			channel.Ingest.LongestInputIntervalSeconds = channel.Writer.FrameAgeSeconds
		}
		health := diagnoseChannel(channelEvidence{state: buildLiveState(1, "origin-1"), tree: []admin.TreeNode{{Name: "origin-1", Channel: channel}}})
		assert.Equal(t, admin.HealthHost, health.State)
		assert.Contains(t, health.Reason, expected)
	}
}
