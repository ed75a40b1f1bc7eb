package native_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

// runWithAndWithoutForwarder passes the addresses that a publisher of writer has. The last is that of an origin which it must not ask.
func runWithAndWithoutForwarder(t *testing.T, test func(t *testing.T, writer *fakeOrigin, addresses []string)) {
	for _, name := range []string{"direct", "forwarded"} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				writer, other := startOrigin(t), startOrigin(t)
				first := writer
				if name == "forwarded" {
					first = startOrigin(t, func(origin *fakeOrigin, _ *ingest.Server) { origin.writer = writer })
				}
				test(t, writer, []string{first.address, other.address})
				select {
				case <-other.encoders:
					require.Fail(t, "the encoder has tried another origin")
				default:
				}
			})
		})
	}
}

func TestPublisherStaysWithAnOriginThatLacksCPUTime(t *testing.T) {
	runWithAndWithoutForwarder(t, func(t *testing.T, writer *fakeOrigin, addresses []string) {
		publisher := startPublisher(t, native.PublisherConfig{Addresses: addresses})
		conn := writer.accept(native.Acceptance{})
		conn.AnnounceQueueDelay(time.Second) // Heartbeats are then 400 ms apart, beyond the usual timeout.
		time.Sleep(2 * time.Second)
		writeFrames(t, publisher, 0)
		requireFrames(t, conn, 0)
		require.Equal(t, 1, publisher.Statistics().ConnectionCount)
	})
}

func TestPostponedPublisherWaitsOnOneConnection(t *testing.T) {
	runWithAndWithoutForwarder(t, func(t *testing.T, writer *fakeOrigin, addresses []string) {
		publisher := startPublisher(t, native.PublisherConfig{Addresses: addresses})
		conn := receive(t, writer.encoders)
		for range 60 {
			time.Sleep(time.Second)
			conn.Postpone(time.Second)
		}
		conn.Accept(native.Acceptance{})
		writeFrames(t, publisher, 0)
		requireFrames(t, conn, 0)
		require.EqualValues(t, 1, conn.Hello.Attempt)
	})
}

func TestSuspendedPublisherReturnsToItsWriter(t *testing.T) {
	runWithAndWithoutForwarder(t, func(t *testing.T, writer *fakeOrigin, addresses []string) {
		startPublisher(t, native.PublisherConfig{Addresses: append(addresses, writer.address)})
		writer.accept(native.Acceptance{WriterAddress: writer.address}).Refuse(native.NewRefusal(native.ReasonSuspended, "no CPU time"))
		require.False(t, receive(t, writer.encoders).IsForwarded)
	})
}

func TestPostponedPublisherReplaysAllFramesUnlessItsBacklogHasOverflowed(t *testing.T) {
	const frameInterval = 500 * time.Millisecond
	for frameCount, expectedFirstIndex := range map[int]int{5: 0, 11: 0, 18: 15} {
		memnet.RunTest(t, func(t *testing.T) {
			writer := startOrigin(t)
			publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{writer.address}})
			writer.accept(native.Acceptance{}).Refuse(native.NewRefusal(native.ReasonSuspended, "no CPU time"))
			conn := receive(t, writer.encoders)
			for index := range frameCount {
				conn.Postpone(frameInterval)
				writeFrames(t, publisher, index)
				time.Sleep(frameInterval - time.Millisecond)
			}
			conn.Accept(native.Acceptance{IsResumed: true})
			for index := expectedFirstIndex; index < frameCount; index++ {
				requireFrames(t, conn, index)
			}
		})
	}
}
