package native_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/ingest"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

var unavailable = native.NewRefusal(native.ReasonUnavailable, "try another origin")

func TestPublisherResumesAtTheNextOrigin(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		first, second := startOrigin(t), startOrigin(t)
		acknowledgements := make(chan native.Acknowledgement, 1)
		publisher := startPublisher(t, native.PublisherConfig{
			Addresses:         []string{first.address, second.address},
			OnAcknowledgement: func(acknowledgement native.Acknowledgement) { acknowledgements <- acknowledgement },
		})
		writeFrames(t, publisher, 0, 1, 2, 3)
		conn := first.accept(native.Acceptance{})
		requireFrames(t, conn, 0, 1, 2, 3)
		sent := native.Acknowledgement{NextEntry: 1, Timeline: 9, Position: media.Position{Sequence: 5, Part: 1}, EndTime: 3000}
		conn.Acknowledge(sent)
		require.Equal(t, sent, receive(t, acknowledgements))
		conn.Refuse(unavailable)

		resumed := second.accept(native.Acceptance{IsResumed: true, NextEntry: 2})
		require.Equal(t, conn.Hello.SessionID, resumed.Hello.SessionID)
		require.Greater(t, resumed.Hello.Attempt, conn.Hello.Attempt)
		requireFrames(t, resumed, 2, 3)
		require.Zero(t, publisher.Statistics().DiscardedEntryCount)
	})
}

func TestPublisherRepeatsNothingToAWriterThatDoesNotKnowItsSession(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		origin := startOrigin(t)
		publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{origin.address}})
		writeFrames(t, publisher, 0, 1)
		conn := origin.accept(native.Acceptance{})
		requireFrames(t, conn, 0, 1)
		conn.Refuse(unavailable)

		conn = receive(t, origin.encoders)
		writeFrames(t, publisher, 2)
		conn.Accept(native.Acceptance{})
		requireFrames(t, conn, 2)
		require.Equal(t, 2, publisher.Statistics().DiscardedEntryCount)
	})
}

func TestPublisherLeavesASilentOrigin(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		paused, origin := memnet.Listen(t), startOrigin(t)
		publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{paused.Addr().String(), origin.address}})
		origin.accept(native.Acceptance{})
		require.NoError(t, publisher.WaitUntilAccepted(t.Context()))
		require.Equal(t, origin.address, publisher.Statistics().Address)
	})
}

func TestPublisherWaitsForAPendingTakeoverAtTheSameOrigin(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		slow, next := startOrigin(t), startOrigin(t)
		startPublisher(t, native.PublisherConfig{Addresses: []string{slow.address, next.address}})
		for range 4 {
			receive(t, slow.encoders).Refuse(native.NewRefusal(native.ReasonPending, "the takeover continues"))
		}
		require.EqualValues(t, 5, receive(t, next.encoders).Hello.Attempt)
	})
}

func TestFinishFollowsAPacedReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := &fakeOrigin{t: t, encoders: make(chan *native.EncoderConn)}
		publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{"pipe"}, Dial: func(context.Context, string) (net.Conn, error) {
			client, server := net.Pipe()
			go native.ServeStream(origin, server)
			return client, nil
		}})
		writeFrames(t, publisher, 0)
		first := origin.accept(native.Acceptance{})
		// In virtual time, the second frame is written after the interval that a replay sends at once.
		time.AfterFunc(1200*time.Millisecond, func() {
			writeFrames(t, publisher, 1)
			first.Refuse(unavailable)
			_ = publisher.Close(t.Context())
		})

		conn := origin.accept(native.Acceptance{IsResumed: true})
		replayStartTime := time.Now()
		requireFrames(t, conn, 0, 1)
		require.True(t, receiveInput(t, conn).IsFinish)
		require.Positive(t, time.Since(replayStartTime))
	})
}

func TestFinishIsRepeatedAfterAReconnect(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		origin := startOrigin(t)
		publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{origin.address}})
		results := make(chan error)
		go func() { results <- publisher.End(t.Context()) }()
		for _, isConfirmed := range []bool{false, true} {
			conn := origin.accept(native.Acceptance{})
			require.Equal(t, native.Input{IsFinish: true, EndsBroadcast: true}, receiveInput(t, conn))
			if isConfirmed {
				conn.ConfirmFinish()
			} else {
				conn.Refuse(unavailable)
			}
		}
		require.NoError(t, receive(t, results))
		require.ErrorIs(t, publisher.WriteFrames(session.BuildFrame(0, 0)), native.ErrClosed)
	})
}

func TestForwardedSessionMovesToItsWriter(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		writer := startOrigin(t)
		forwarder := startOrigin(t, func(origin *fakeOrigin, _ *ingest.Server) { origin.writer = writer })
		publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{forwarder.address, memnet.Listen(t).Addr().String(), writer.address}})
		writeFrames(t, publisher, 0)
		conn := writer.accept(native.Acceptance{WriterAddress: writer.address})
		require.True(t, conn.IsForwarded)
		requireFrames(t, conn, 0)

		direct := receive(t, writer.encoders)
		require.False(t, direct.IsForwarded)
		require.Equal(t, conn.Hello.Attempt+1, direct.Hello.Attempt)
	})
}

func TestForwardedSessionReturnsToItsForwarderWhenTheWriterFails(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		writer := startOrigin(t)
		forwarder := startOrigin(t, func(origin *fakeOrigin, _ *ingest.Server) { origin.writer = writer })
		startPublisher(t, native.PublisherConfig{Addresses: []string{forwarder.address, writer.address}})
		writer.accept(native.Acceptance{}).Refuse(unavailable)
		require.True(t, receive(t, writer.encoders).IsForwarded)
	})
}

func TestFinalRefusalPassesThroughAForwarder(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		writer := startOrigin(t)
		forwarder := startOrigin(t, func(origin *fakeOrigin, _ *ingest.Server) { origin.writer = writer })
		publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{forwarder.address}})
		refusal := native.NewRefusal(native.ReasonEnded, "an operator ended the broadcast")
		writer.accept(native.Acceptance{}).Refuse(refusal)
		receive(t, publisher.Done())
		require.Equal(t, refusal, publisher.WriteFrames(session.BuildFrame(0, 0)))
	})
}

func TestTLS(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		origin := startOrigin(t, func(_ *fakeOrigin, server *ingest.Server) { server.IsTLSRequired = true })
		addresses := []string{origin.address}
		for expected, config := range map[string]native.PublisherConfig{
			"requires TLS":      {Addresses: addresses},
			"unknown authority": {Addresses: addresses, TLSConfig: pkitest.NewNodeConfig(t)},
		} {
			require.ErrorContains(t, startPublisher(t, config).WaitUntilAccepted(t.Context()), expected)
		}
		writeFrames(t, startPublisher(t, native.PublisherConfig{Addresses: addresses, TLSConfig: origin.tlsConfig}), 0)
		requireFrames(t, origin.accept(native.Acceptance{}), 0)
	})
}
