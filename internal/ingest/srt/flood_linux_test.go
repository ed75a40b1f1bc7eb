package srt

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFloodIsSampled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for interval, expectedCount := range map[time.Duration]int{time.Millisecond: 0, 50 * time.Microsecond: 3} {
			sampler, count := floodSampler{}, 0
			for range 4 * floodSampleCount {
				if time.Sleep(interval); sampler.sampleDatagram() {
					count++
				}
			}
			require.Equal(t, expectedCount, count, interval)
		}
	})
}

// Nothing reads the listener's socket here, and floodMutex stops the other readers while the flood fills its queue.
func TestFloodingPortDoesNotDisplaceAnotherPortOfItsAddress(t *testing.T) {
	for _, address := range []string{":0", "127.0.0.1:0"} {
		listener, err := Listen(address, DefaultLatency)
		require.NoError(t, err)
		t.Cleanup(listener.Close)
		dialListener := func() *net.UDPConn {
			socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: listener.socket.LocalAddr().(*net.UDPAddr).Port})
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			return socket
		}
		offender, host := dialListener(), dialListener()
		sender := peer{socket: listener.socket, address: netip.MustParseAddrPort(offender.LocalAddr().String())}
		listener.isolateSender(sender, false)
		listener.isolateSender(sender, true)
		induction := []byte{0: 0x80, 19: 4, 39: 1, 63: 0}
		listener.floodMutex.Lock()
		for range 5000 {
			_, _ = offender.Write(induction)
		}
		_, err = host.Write(induction)
		listener.floodMutex.Unlock()
		require.NoError(t, err)
		require.NoError(t, host.SetReadDeadline(time.Now().Add(30*time.Second)))
		_, err = host.Read(induction)
		require.NoError(t, err)
	}
}
