package native_test

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// A writer that recovers waits for its encoder for packager.LossTimeout, 1.5 s.
func TestSilentOriginsDoNotDelayTheReturnToARecoveredOne(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		for outage := 2 * time.Second; outage < 9*time.Second; outage += 300 * time.Millisecond {
			memnet.RunTest(t, func(t *testing.T) {
				writer, recoveryTime := startOrigin(t), time.Now().Add(outage)
				paused := memnet.Listen(t).Addr().String()
				dial := func(ctx context.Context, address string) (net.Conn, error) {
					switch isDown := address == writer.address && time.Now().Before(recoveryTime); {
					case isDown && !isSilent:
						return nil, syscall.ECONNREFUSED
					case isDown && !wait.SleepUntil(ctx, recoveryTime):
						return nil, ctx.Err()
					case address == "partitioned:1" || address == "partitioned:2":
						<-ctx.Done()
						return nil, ctx.Err()
					}
					return memnet.Dial(ctx, address)
				}
				startPublisher(t, native.PublisherConfig{Addresses: []string{paused, "partitioned:1", writer.address, "partitioned:2"}, Dial: dial})
				writer.accept(native.Acceptance{})
				require.Less(t, time.Since(recoveryTime), 600*time.Millisecond, "outage=%v isSilent=%v", outage, isSilent)
			})
		}
	}
}

func TestSlowOriginIsReachedBesideOneThatRefusesAtOnce(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		slow := startOrigin(t)
		startPublisher(t, native.PublisherConfig{Addresses: []string{"refusing:1", slow.address}, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address != slow.address {
				return nil, syscall.ECONNREFUSED
			} else if !wait.Sleep(ctx, 900*time.Millisecond) {
				return nil, ctx.Err()
			}
			return memnet.Dial(ctx, address)
		}})
		slow.accept(native.Acceptance{})
	})
}

func TestStoppedOriginsDoNotDelayTheReturnToARecoveredOne(t *testing.T) {
	for outage := 3 * time.Second; outage < 6*time.Second; outage += 300 * time.Millisecond {
		memnet.RunTest(t, func(t *testing.T) {
			writer, recoveryTime, dialCount := startOrigin(t), time.Now().Add(outage), 0
			addresses := []string{"stopped:1", "stopped:2", "stopped:3", "stopped:4", "stopped:5", writer.address}
			startPublisher(t, native.PublisherConfig{Addresses: addresses, Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if dialCount++; address != writer.address || time.Now().Before(recoveryTime) {
					return nil, syscall.ECONNREFUSED
				}
				return memnet.Dial(ctx, address)
			}})
			writer.accept(native.Acceptance{})
			require.Less(t, time.Since(recoveryTime), 600*time.Millisecond, "outage=%v", outage)
			require.Less(t, dialCount, len(addresses)*int(outage/(100*time.Millisecond)), "the rounds do not back off")
		})
	}
}

func TestAdapterWithASlowLinkKeepsItsFirstHandshake(t *testing.T) {
	for _, dialDuration := range []time.Duration{450 * time.Millisecond, 850 * time.Millisecond} {
		memnet.RunTest(t, func(t *testing.T) {
			writer, startTime := startOrigin(t), time.Now()
			origins := []topology.Node{{PeerAddress: writer.peerAddress}, {PeerAddress: "other:1"}, {PeerAddress: "other:2"}, {PeerAddress: "other:3"}}
			dialer := wire.Dialer{TLSConfig: writer.tlsConfig, DialSocket: func(ctx context.Context, _ string) (net.Conn, error) {
				if !wait.Sleep(ctx, dialDuration) {
					return nil, ctx.Err()
				}
				return memnet.Dial(ctx, writer.peerAddress)
			}}
			publisher := startPublisher(t, native.PublisherConfig{ListOrigins: func() []topology.Node { return origins }, PeerDialer: dialer})
			conn := writer.accept(native.Acceptance{})
			require.Less(t, time.Since(startTime), dialDuration+300*time.Millisecond)
			writeFrames(t, publisher, 0)
			requireFrames(t, conn, 0)
		})
	}
}
