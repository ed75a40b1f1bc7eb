package wire_test

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

func TestClientOfAnotherVersionIsRefusedWithTheReason(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		var output bytes.Buffer
		config, listener := pkitest.NewNodeConfig(t), memnet.Listen(t)
		server := wire.NewServer(config, slog.New(slog.NewTextHandler(&output, nil)))
		server.Handle("log", wire.Options{}, func(*wire.Conn) { t.Error("the service ran") })
		go server.Serve(t.Context(), listener)

		socket, err := memnet.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		olderConfig := config.Clone()
		olderConfig.NextProtos = []string{"log/1"}
		require.ErrorContains(t, tls.Client(socket, olderConfig).Handshake(), "no application protocol")
		synctest.Wait()
		assert.Contains(t, output.String(), "incompatible release")
		assert.Contains(t, output.String(), "service=log protocol_version=1 expected_protocol_version=2")
	})
}
