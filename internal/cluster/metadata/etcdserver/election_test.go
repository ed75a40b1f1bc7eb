package etcdserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

func TestMemberWaitsForTheCampaignOfADistantOne(t *testing.T) {
	const handshakeDuration = 500 * time.Millisecond // Two round trips between regions.
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(handshakeDuration)
		return server.TLS, nil
	}}
	server.StartTLS()
	defer server.Close()
	monitor := leaderMonitor{dialPeer: func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		return (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", address)
	}}
	member := &membership.Member{RaftAttributes: membership.RaftAttributes{PeerURLs: []string{raftScheme + server.Listener.Addr().String()}}}
	startedAt := time.Now()
	monitor.waitForCampaign(t.Context(), member)
	require.GreaterOrEqual(t, time.Since(startedAt), handshakeDuration+campaignInterval)
}
