//go:build linux

// Package roofline is the cheapest server that the edge benchmark's clients accept: the system calls, the
// encryption and little else. It has no flow control, timeouts, freshness checks or input validation, shares only
// the cipher with the edge, and must never face a network.
package roofline

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/experiment/edgebench/mirror"
	"vaselka/internal/transport/aesgcm"
	"vaselka/internal/transport/eventloop"
)

// Config describes a server for one playlist and one protocol.
type Config struct {
	// SourceURL is the base URL of the edge whose playlist at PlaylistPath is mirrored.
	SourceURL    string
	PlaylistPath string
	UsesHTTP2    bool
	// TLSConfig is nil for cleartext.
	TLSConfig *tls.Config
	// LoopCount is the number of event loops, each with its own copy of the responses. 0 means one per available core.
	LoopCount int
}

// Serve runs the loops until ctx ends. They then stay blocked, so the process should exit.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	if config.TLSConfig != nil && !aesgcm.IsSupported() {
		return errors.New("the roofline over TLS needs a processor with VAES")
	}
	loops := make([]*loop, cmp.Or(config.LoopCount, runtime.NumCPU()))
	// The loops never yield, and the mirror must not wait for one.
	runtime.GOMAXPROCS(runtime.NumCPU() + 2)
	for index := range loops {
		var err error
		if loops[index], err = newLoop(config); err != nil {
			return err
		}
		go loops[index].run()
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	group.Go(func() error {
		return mirror.Follow(ctx, config.SourceURL, config.PlaylistPath, func(update *mirror.Update) error {
			for _, loop := range loops {
				loop.post(func() { loop.publish(update) })
			}
			return nil
		})
	})
	group.Go(func() error {
		for index := 0; ; index++ {
			conn, err := listener.Accept()
			if err != nil {
				return err
			}
			go handOver(conn.(*net.TCPConn), config.TLSConfig, loops[index%len(loops)])
		}
	})
	return group.Wait()
}

// handOver gives a connection to a loop. After a failure it closes the connection, which the client counts.
func handOver(conn *net.TCPConn, tlsConfig *tls.Config, owner *loop) {
	defer conn.Close()
	client := new(connection)
	var err error
	if tlsConfig != nil {
		if client.records, err = performHandshake(conn, tlsConfig); err != nil {
			return
		}
	}
	if client.descriptor, err = eventloop.DetachSocket(conn); err == nil {
		owner.post(func() { owner.add(client) })
	}
}
