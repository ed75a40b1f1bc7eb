//go:build e2e

package restream

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/node/launcher"
)

func TestBackupAndRestoreReportTheOutputsThatTheyOmit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1)})
	harness.RunChannelCommand(t, cluster, "create", "shop")
	harness.RunChannelCommand(t, cluster, "add-output", "shop", "rtmps://target.test/app/"+streamKey, "--id=partner", "--rung=480p")
	var warnings strings.Builder
	command := exec.CommandContext(t.Context(), harness.ExecutablePath, harness.BuildAdminArguments(cluster, "channel", "backup")...)
	command.Stderr = &warnings
	backup, err := command.Output()
	require.NoError(t, err)
	require.Contains(t, warnings.String(), "cannot restore the 1 in omitted_outputs")
	require.NotContains(t, string(backup), streamKey)

	recovered := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1)})
	output := harness.RunChannelCommand(t, recovered, "restore", harness.WriteTemporaryFile(t, "backup.json", string(backup)))
	require.Regexp(t, `(?s)add-output.*shop +partner +rtmps://target.test:443 +480p`, output)
}
