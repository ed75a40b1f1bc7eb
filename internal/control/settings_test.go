package control

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/transport/memnet"
)

func TestSettingsPatchChangesOnlyItsValidFields(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		ladder := []media.RungTarget{{ShortSide: 240, Bitrate: 300_000}}
		_, err := f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{Ladder: &ladder})
		require.NoError(t, err)
		for body, expected := range map[string]string{
			`{"pass_through": true, "source_delay": 300}`:          "source_delay is 300",
			`{"ladder": [{"short_side": 241, "bitrate": 300000}]}`: "ladder[0].short_side is 241",
			`{"ladder": [{"short_side": 240, "bitrate": 300}]}`:    "ladder[0].bitrate is 300",
		} {
			response := f.sendRequest("PATCH /v1/channels/shop", "Bearer "+testToken, body)
			assert.Equal(t, http.StatusBadRequest, response.Code)
			assert.Contains(t, response.Body.String(), expected)
		}
		channel, err := f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{SourceDelaySeconds: new(1.5)})
		require.NoError(t, err)
		assert.Equal(t, metadata.ChannelSettings{Ladder: ladder, SourceDelaySeconds: 1.5}, channel.Settings)
	})
}

func TestIngestHealthNamesEveryFinding(t *testing.T) {
	diagnose := func(input status.Ingest) admin.Health {
		return diagnoseIngest([]admin.TreeNode{{Name: "ingest-1", Channel: status.Channel{Ingest: &input}}}, &status.Writer{})
	}
	assert.Equal(t, admin.Health{State: admin.HealthOK}, diagnose(status.Ingest{KeyframeIntervalSeconds: 2}))
	assert.Equal(t, admin.HealthHost, diagnose(status.Ingest{KeyframeIntervalSeconds: 8}).State)
	assert.Equal(t, admin.HealthOK, diagnose(status.Ingest{KeyframeIntervalSeconds: 8, IsTranscoded: true}).State)
	assert.Equal(t, admin.HealthCluster, diagnose(status.Ingest{TranscoderDelaySeconds: 1}).State)
	health := diagnose(status.Ingest{UplinkDelaySeconds: 2, HasReordering: true})
	assert.Equal(t, admin.HealthHost, health.State)
	assert.Regexp(t, "slow uplink.*2.0 s late; frame reordering", health.Reason)
}

func TestPublicCanBeUndoneWithoutPlaybackKeys(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		for _, isPublic := range []bool{true, false} {
			channel, err := f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsPublic: &isPublic})
			require.NoError(t, err)
			assert.Equal(t, isPublic, channel.Settings.IsPublic)
			assert.False(t, channel.RequiresToken)
		}
	})
}
