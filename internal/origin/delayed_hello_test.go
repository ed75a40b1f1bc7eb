package origin_test

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

// startHoldingProxy forwards connections to address. It calls hold between a client's first TLS message and all later ones.
func startHoldingProxy(t *testing.T, address string, hold func()) string {
	listener := memnet.Listen(t)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				server, err := memnet.Dial(t.Context(), address)
				if err != nil {
					return
				}
				defer server.Close()
				go func() { _, _ = io.Copy(client, server) }()
				buffer := make([]byte, 1<<16)
				size, _ := client.Read(buffer)
				_, _ = server.Write(buffer[:size])
				hold()
				_, _ = io.Copy(server, client)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestHelloThatIsInTransitDuringAnEndStartsNoBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		first := channel.startHost(0)
		first.writeFrames(12)
		channel.waitForKind(media.KindPart)
		held, released := make(chan struct{}), make(chan struct{})
		address := startHoldingProxy(t, channel.cluster.nodes[0].PeerAddress, sync.OnceFunc(func() {
			close(held)
			<-released
		}))
		publisher, err := native.NewPublisher(native.PublisherConfig{
			Channel: channel.name, StreamKey: channel.streamKey, Format: first.session.Format(), OpenTime: time.Now(),
			ListOrigins: func() []topology.Node { return []topology.Node{{Name: "proxy", PeerAddress: address}} }, PeerDialer: memnet.NewDialer(channel.cluster.etcd.TLSConfig),
		})
		require.NoError(t, err)
		t.Cleanup(publisher.Abort)
		<-held
		require.NoError(t, first.End(t.Context()))
		waitUntil(t, func() bool { return channel.readState().IsEnded() })
		time.Sleep(100 * time.Millisecond) // This exceeds the age in the hello.
		close(released)
		require.ErrorContains(t, publisher.WaitUntilAccepted(t.Context()), "has ended")
	})
}
