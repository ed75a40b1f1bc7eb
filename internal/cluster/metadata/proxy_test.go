package metadata_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

// proxy forwards connections to etcd. While paused it keeps them open and silent, as a paused member does.
type proxy struct {
	listener net.Listener
	// gate is empty while the proxy is paused or writes. A mutex would keep the fake clock from advancing.
	gate chan struct{}
	// delay precedes each write to a client. It must be set before the first connection.
	delay time.Duration

	mutex       sync.Mutex
	target      string
	connections []net.Conn
}

func startProxy(t *testing.T, target string) *proxy {
	listener := memnet.Listen(t)
	result := &proxy{listener: listener, target: target, gate: make(chan struct{}, 1)}
	result.resume()
	t.Cleanup(func() {
		listener.Close()
		result.setTarget("")
	})
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			result.forward(client)
		}
	}()
	return result
}

func (p *proxy) forward(client net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.target == "" {
		client.Close()
		return
	}
	server, err := memnet.Dial(context.Background(), p.target)
	if err != nil {
		client.Close()
		return
	}
	p.connections = append(p.connections, client, server)
	go func() { _, _ = io.Copy(gatedWriter{server, p.gate, 0}, client) }()
	go func() { _, _ = io.Copy(gatedWriter{client, p.gate, p.delay}, server) }()
}

// setTarget closes all connections. With an empty target, new ones are closed too.
func (p *proxy) setTarget(target string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.Close()
	}
	p.target, p.connections = target, nil
}

func (p *proxy) pause()  { <-p.gate }
func (p *proxy) resume() { p.gate <- struct{}{} }

type gatedWriter struct {
	destination io.Writer
	gate        chan struct{}
	delay       time.Duration
}

func (w gatedWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	<-w.gate
	defer func() { w.gate <- struct{}{} }()
	return w.destination.Write(data)
}

// newProxiedClient returns a client for which each proxy is one member.
func newProxiedClient(t *testing.T, etcd *metadatatest.Etcd, proxies ...*proxy) *metadata.Client {
	var addresses []string
	for _, proxy := range proxies {
		addresses = append(addresses, proxy.listener.Addr().String())
	}
	client, err := metadata.NewClient(addresses, etcd.TLSConfig, slog.New(slog.DiscardHandler), grpc.WithContextDialer(memnet.Dial))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}
