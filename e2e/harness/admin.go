//go:build e2e

package harness

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// RunChannelCommand runs `vaselka channel` against any of the cluster's control nodes.
func RunChannelCommand(t *testing.T, cluster *launcher.Cluster, arguments ...string) string {
	t.Helper()
	return RunVaselka(t, append([]string{"channel"}, BuildAdminArguments(cluster, arguments...)...)...)
}

func (s *RecordedChannel) UpdateSettings(t *testing.T, patch admin.SettingsPatch) {
	_, err := s.Cluster.Admin.UpdateSettings(t.Context(), s.ChannelName, patch)
	require.NoError(t, err)
}

// BuildAdminArguments returns the arguments of a command that uses the cluster's admin API.
func BuildAdminArguments(cluster *launcher.Cluster, arguments ...string) []string {
	return append(arguments, "--admin-url", strings.Join(cluster.Admin.URLs, ","), "--admin-token", cluster.AdminToken)
}

func ReadChannel(t *testing.T, cluster *launcher.Cluster, name string) admin.Channel {
	channel, err := cluster.Admin.Channel(t.Context(), name)
	require.NoError(t, err)
	return channel
}

func (s *RecordedChannel) EndBroadcast(t *testing.T) {
	WaitUntil(t, "a confirmed end", func() bool { return s.Cluster.Admin.EndBroadcast(t.Context(), s.ChannelName) == nil })
}
