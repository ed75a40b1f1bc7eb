package control

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
)

func TestStreamThatCannotBeTranscodedIsAttributedToItsHost(t *testing.T) {
	for input, expected := range map[status.Ingest]admin.Health{
		{TranscoderDroppedShare: 0.5}:                     {State: admin.HealthCluster, Reason: "the transcoder on ingest-1 drops 50% of the frames"},
		{Problem: "too large", IsFormatUnsupported: true}: {State: admin.HealthHost, Reason: "on ingest-1, too large"},
		{Problem: "no spare CPU"}:                         {State: admin.HealthCluster, Reason: "on ingest-1, no spare CPU"},
	} {
		assert.Equal(t, expected, diagnoseIngest([]admin.TreeNode{{Name: "ingest-1", Channel: status.Channel{Ingest: &input}}}, &status.Writer{}))
	}
}

func TestIrregularFramesAreAttributedToTheStageThatMeasuredThem(t *testing.T) {
	for _, test := range []struct {
		writerIntervalSeconds float64
		input                 status.Ingest
		expectedState         admin.HealthState
		expectedReason        string
	}{
		{1.7, status.Ingest{IsTranscoded: true, LongestInputIntervalSeconds: 1.7, LongestOutputIntervalSeconds: 1.7}, admin.HealthHost, "in bursts"},
		{1.7, status.Ingest{IsTranscoded: true, LongestOutputIntervalSeconds: 1.7}, admin.HealthCluster, "the transcoder on ingest-1 has stalled for 1.7 s"},
		{1.7, status.Ingest{IsTranscoded: true, LongestOutputIntervalSeconds: 1.7, UplinkDelaySeconds: 1}, admin.HealthCluster, "has stalled"},
		{1.7, status.Ingest{IsTranscoded: true, LongestOutputIntervalSeconds: 1.7, UndecodableShare: 0.5}, admin.HealthHost, "50% of the encoder's frames cannot be decoded"},
		{1.7, status.Ingest{LongestOutputIntervalSeconds: 1.7}, admin.HealthHost, "in bursts"},
		{1.7, status.Ingest{LongestInputIntervalSeconds: 1.7, WasSuspended: true}, admin.HealthCluster, "ingest-1 was suspended"},
		{1.7, status.Ingest{LongestOutputIntervalSeconds: 0.1}, admin.HealthCluster, "frames leave ingest-1 on time"},
		{0.7, status.Ingest{LongestOutputIntervalSeconds: 0.1}, admin.HealthUnknown, "ingest-1 has reported no such interval"},
		{0.1, status.Ingest{IsTranscoded: true, PictureAgeSeconds: 9}, admin.HealthHost, "audio, but no picture for 9.0 s"},
		{0.1, status.Ingest{IsTranscoded: true, PictureAgeSeconds: 2, TranscoderDelaySeconds: 2}, admin.HealthCluster, "2.0 s behind"},
		{0.1, status.Ingest{IsTranscoded: true, PictureAgeSeconds: 2}, admin.HealthOK, ""},
		{0.1, status.Ingest{RepairProblem: "B-frames are cut"}, admin.HealthHost, "B-frames are cut"},
	} {
		health := diagnoseChannel(channelEvidence{state: buildLiveState(1, "origin-1"), tree: []admin.TreeNode{
			{Name: "ingest-1", Channel: status.Channel{Ingest: &test.input}},
			{Name: "origin-1", Channel: status.Channel{Writer: &status.Writer{HasEncoder: true, LongestFrameIntervalSeconds: test.writerIntervalSeconds}}},
		}})
		assert.Equal(t, test.expectedState, health.State, "%+v", test.input)
		assert.Contains(t, health.Reason, test.expectedReason)
	}
}
