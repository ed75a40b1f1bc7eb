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
