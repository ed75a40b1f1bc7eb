package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

// waitForSession waits until the channel's writer, whichever node that is, reports a session.
func (c *channel) waitForSession(hostNode *node, cause media.SessionEndCause) {
	c.t.Helper()
	waitUntil(c.t, func() bool {
		var report status.Report
		var session media.HostSession
		for _, n := range c.cluster.nodes {
			if n.Name == c.readState().WriterName() {
				n.service.FillReport(&report)
			}
		}
		if writer := report.Channels[c.name].Writer; writer != nil {
			session = writer.Session
		}
		return session.NodeName == hostNode.Name && session.BootID == hostNode.BootID && session.EndCause == cause
	})
}

func TestWriterRecordsWhyASessionEnded(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t)
		channel, nodes := cluster.createChannel(t), cluster.nodes
		direct := channel.startHost(0).publishInBackground()
		channel.waitForKind(media.KindPart)
		channel.waitForSession(nodes[0], "")
		direct.Abort()
		channel.waitForSession(nodes[0], media.SessionHostLeft)

		forwarded := channel.startHost(1).publishInBackground()
		channel.waitForSession(nodes[1], "")
		forwarded.Abort()
		channel.waitForSession(nodes[1], media.SessionHostLeft)

		time.Sleep(3 * time.Second) // A gap carries the cause.
		nodes[0].stop()
		waitUntil(t, func() bool { return channel.readState().WriterName() != nodes[0].Name })
		channel.waitForSession(nodes[1], media.SessionHostLeft)
	})
}

func TestReportedEndAppliesOnlyToItsEncoder(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		cluster := startCluster(t)
		channel, nodes := cluster.createChannel(t), cluster.nodes
		host := channel.startHost(0).publishInBackground()
		waitUntil(t, func() bool { return !host.Statistics().PartCommitTime.IsZero() })
		config := native.PublisherConfig{Channel: channel.name, StreamKey: channel.streamKey, Identity: host.GetIdentity(), PeerDialer: memnet.NewDialer(cluster.etcd.TLSConfig)}
		config.ListOrigins = func() []topology.Node { return []topology.Node{nodes[1].Node} }
		config.EncoderID++
		require.NoError(t, native.ReportSessionEnd(t.Context(), config, media.SessionHostLeft))
		channel.waitForSession(nodes[0], "")
		config.EncoderID--
		require.NoError(t, native.ReportSessionEnd(t.Context(), config, media.SessionNodeIsolated))
		channel.waitForSession(nodes[0], media.SessionNodeIsolated)
		require.True(t, channel.readState().IsLive(), "the report has ended the broadcast")
	})
}
