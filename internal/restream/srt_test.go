package restream

import (
	"context"
	"io"
	"net/netip"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
)

// lossyListener is a connection whose listener requests retransmissions at a constant rate.
type lossyListener struct {
	gosrt.Conn
	connectedAt    time.Time
	bytesPerSecond float64
	closed         chan struct{}
}

func (l *lossyListener) Read([]byte) (int, error) {
	<-l.closed
	return 0, io.EOF
}

func (*lossyListener) Write(data []byte) (int, error) { return len(data), nil }

func (l *lossyListener) Close() error {
	close(l.closed)
	return nil
}

func (l *lossyListener) Stats(statistics *gosrt.Statistics) {
	statistics.Accumulated.ByteRetrans = uint64(time.Since(l.connectedAt).Seconds() * l.bytesPerSecond)
}

func TestSRTListenerCannotRequestUnlimitedRetransmissions(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		rates := map[string]float64{"lossy": minSRTRate / 2, "flooding": 10 * minSRTRate}
		r.service.Dialer.DialSRT = func(_ context.Context, _ netip.AddrPort, config gosrt.Config) (gosrt.Conn, error) {
			return &lossyListener{connectedAt: time.Now(), bytesPerSecond: rates[config.StreamId], closed: make(chan struct{})}, nil
		}
		assigned := metadata.ChannelOutputs{ChannelID: testChannelID, Relay: metadata.Process{Name: "relay"}}
		for name := range rates {
			assigned.Outputs = append(assigned.Outputs, metadata.Output{ID: name, URL: "srt://target.test:9000?streamid=" + name})
		}
		r.service.SetOutputs("shop", metadata.ChannelOutputs{}, assigned)
		r.broadcastSeconds(30)
		require.Equal(t, status.OutputLive, r.getHealth("lossy").State)
		require.EqualValues(t, 1, r.getHealth("lossy").ConnectionCount)
		require.Equal(t, errSRTRetransmissions.Error(), r.getHealth("flooding").Error)
	})
}
