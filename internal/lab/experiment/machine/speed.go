package machine

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	speedMeasurementDuration = 3 * time.Second
	// exchangeSize is about the size of a 720p part.
	exchangeSize = 64 << 10
	// fixedLoadShare is the part of an average machine that its origin, relay, encoders and network use, whatever its
	// number of viewers.
	fixedLoadShare = 0.2
	minWeight      = 0.02
)

// measureSpeed returns the number of writes and reads of a part per second that all processors together make on
// loopback sockets, which is most of what edges and viewers do.
func measureSpeed(duration time.Duration) (float64, error) {
	deadline := time.Now().Add(duration)
	var exchangeCount atomic.Int64
	var group errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			count, err := countExchanges(deadline)
			exchangeCount.Add(count)
			return err
		})
	}
	err := group.Wait()
	return float64(exchangeCount.Load()) / duration.Seconds(), err
}

func countExchanges(deadline time.Time) (exchangeCount int64, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	defer receiver.Close()
	for buffer := make([]byte, exchangeSize); err == nil && time.Now().Before(deadline); exchangeCount++ {
		if _, err = sender.Write(buffer); err == nil {
			_, err = io.ReadFull(receiver, buffer)
		}
	}
	return exchangeCount, err
}

// computeWeights returns each machine's relative number of viewers.
func computeWeights(participants []participant) []float64 {
	meanSpeed := 0.0
	for _, machine := range participants {
		meanSpeed += machine.Speed / float64(len(participants))
	}
	weights := make([]float64, len(participants))
	for index, machine := range participants {
		weights[index] = max(minWeight, machine.Speed/meanSpeed-fixedLoadShare)
	}
	return weights
}
