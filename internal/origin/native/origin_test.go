package native_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

const (
	waitTimeout = 10 * time.Second
	streamKey   = "secret"
)

var session = encoder.NewSession("shop", 1, time.Now())

// fakeOrigin is a native.Handler that passes each connection to its test.
type fakeOrigin struct {
	t           *testing.T
	address     string
	peerAddress string
	tlsConfig   *tls.Config
	encoders    chan *native.EncoderConn
	// writer is the origin to which this one forwards, or nil.
	writer *fakeOrigin
}

func startOrigin(t *testing.T, options ...func(*fakeOrigin, *ingest.Server)) *fakeOrigin {
	listener, peerListener := memnet.Listen(t), memnet.Listen(t)
	origin := &fakeOrigin{
		t: t, address: listener.Addr().String(), peerAddress: peerListener.Addr().String(),
		tlsConfig: pkitest.NewNodeConfig(t), encoders: make(chan *native.EncoderConn),
	}
	logger := slog.New(slog.DiscardHandler)
	server := ingest.NewServer(ingest.Config{
		Self: topology.Node{PeerAddress: origin.peerAddress}, Directory: origin, Channels: origin, Origin: origin,
		RecordRefusal: func(string, *native.Refusal) {}, TLSConfig: origin.tlsConfig, PeerDialer: memnet.NewDialer(origin.tlsConfig), Logger: logger,
	})
	for _, option := range options {
		option(origin, server)
	}
	peerServer := wire.NewServer(origin.tlsConfig, logger)
	native.RegisterServices(peerServer, origin)
	var tasks sync.WaitGroup
	tasks.Go(func() { server.Serve(t.Context(), listener) })
	tasks.Go(func() { peerServer.Serve(t.Context(), peerListener) })
	t.Cleanup(tasks.Wait)
	return origin
}

func (o *fakeOrigin) ServeEncoder(ctx context.Context, conn *native.EncoderConn) error {
	if o.writer != nil {
		return conn.Forward(ctx, native.Peer{Address: o.writer.peerAddress}, memnet.NewDialer(o.writer.tlsConfig))
	}
	select {
	case o.encoders <- conn:
	case <-o.t.Context().Done():
	}
	select {
	case <-ctx.Done():
	case <-o.t.Context().Done():
	}
	return nil
}

func (*fakeOrigin) Authenticate(_ context.Context, _, key string) (metadata.Entry[metadata.Channel], error) {
	if key != streamKey {
		return metadata.Entry[metadata.Channel]{}, metadata.ErrWrongStreamKey
	}
	return metadata.Entry[metadata.Channel]{}, nil
}

func (o *fakeOrigin) FindByStreamKey(ctx context.Context, key string) (string, error) {
	_, err := o.Authenticate(ctx, "shop", key)
	return "shop", err
}

func (*fakeOrigin) Cached(string) metadata.Entry[metadata.Channel] {
	return metadata.Entry[metadata.Channel]{Value: metadata.Channel{StreamKeys: []metadata.StreamKey{metadata.NewStreamKey(streamKey)}}}
}

func (*fakeOrigin) ListNodes(topology.Role) []topology.Node { return nil }

func receive[T any](t *testing.T, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(waitTimeout):
		require.FailNow(t, "nothing was received")
		panic("unreachable")
	}
}

func (o *fakeOrigin) accept(acceptance native.Acceptance) *native.EncoderConn {
	o.t.Helper()
	conn := receive(o.t, o.encoders)
	conn.Accept(acceptance)
	return conn
}

func receiveInput(t *testing.T, conn *native.EncoderConn) native.Input {
	t.Helper()
	input, err := conn.Receive()
	require.NoError(t, err)
	return input
}

func startPublisher(t *testing.T, config native.PublisherConfig) *native.Publisher {
	config.Channel, config.StreamKey, config.Format = "shop", streamKey, session.Format()
	if config.Dial == nil {
		config.Dial = memnet.Dial
	}
	publisher, err := native.NewPublisher(config)
	require.NoError(t, err)
	t.Cleanup(publisher.Abort)
	return publisher
}

// writeFrames writes one batch of one frame for each index, so that an entry's number is its frame's index.
func writeFrames(t *testing.T, publisher *native.Publisher, indexes ...int) {
	for _, index := range indexes {
		require.NoError(t, publisher.WriteFrames(session.BuildFrame(0, index)))
	}
}

func requireFrames(t *testing.T, conn *native.EncoderConn, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		expected := session.BuildFrame(0, index)
		expected.CaptureTime = time.UnixMicro(expected.CaptureTime.UnixMicro())
		input := receiveInput(t, conn)
		require.EqualValues(t, index, input.FirstEntry)
		require.Equal(t, []media.Frame{expected}, input.Frames)
	}
}

func (*fakeOrigin) ListCachedByStreamKey(string) []string { return nil }
