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
	// exchangeSize is about the size of a 480p part.
	exchangeSize = 32 << 10
	// totalConnectionCount makes the bytes in flight exceed the processor's caches, as those of a real run do.
	totalConnectionCount = 4000
)

// measureSpeed returns the number of writes and reads of a part per second that all processors together make on
// loopback sockets, which is most of what edges and viewers do.
func measureSpeed(duration time.Duration) (float64, error) {
	processorCount := runtime.GOMAXPROCS(0)
	var speed atomic.Int64
	var group errgroup.Group
	for range processorCount {
		group.Go(func() error {
			rate, err := measureExchangeRate(totalConnectionCount/processorCount, duration)
			speed.Add(int64(rate))
			return err
		})
	}
	err := group.Wait()
	return float64(speed.Load()), err
}

func measureExchangeRate(connectionCount int, duration time.Duration) (float64, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	senders, receivers := make([]net.Conn, connectionCount), make([]net.Conn, connectionCount)
	for index := range connectionCount {
		if senders[index], err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return 0, err
		}
		defer senders[index].Close()
		if receivers[index], err = listener.Accept(); err != nil {
			return 0, err
		}
		defer receivers[index].Close()
	}
	// The first round is not timed, because it touches new memory.
	buffer := make([]byte, exchangeSize)
	err = exchangeParts(senders, receivers, buffer)
	start, exchangeCount := time.Now(), 0
	for ; err == nil && time.Since(start) < duration; exchangeCount += connectionCount {
		err = exchangeParts(senders, receivers, buffer)
	}
	return float64(exchangeCount) / time.Since(start).Seconds(), err
}

func exchangeParts(senders, receivers []net.Conn, buffer []byte) error {
	for _, sender := range senders {
		if _, err := sender.Write(buffer); err != nil {
			return err
		}
	}
	for _, receiver := range receivers {
		if _, err := io.ReadFull(receiver, buffer); err != nil {
			return err
		}
	}
	return nil
}

// computeWeights returns each machine's relative number of viewers, given the machines by descending speed. Speed
// above the median earns nothing, because it ends when the host's other guests become busy.
func computeWeights(participants []participant) []float64 {
	medianSpeed := participants[len(participants)/2].Speed
	weights := make([]float64, len(participants))
	for index, machine := range participants {
		weights[index] = min(1, machine.Speed/medianSpeed)
	}
	return weights
}
