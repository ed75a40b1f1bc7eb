package httpserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/pemfile"
	"vaselka/internal/transport/wait"
)

const certificateReloadInterval = 10 * time.Second

// WatchCertificate returns a TLS configuration that follows a PEM certificate chain and key on disk until ctx ends.
// The files are read in the background, never during a handshake. While they are invalid, as they are halfway
// through a renewal, the previous certificate stays in use.
func WatchCertificate(ctx context.Context, certificatePath, keyPath string, logger *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	tickets := new(ticketKeys)
	load := func() error {
		certificate, err := pemfile.LoadKeyPair(certificatePath, keyPath)
		if err != nil {
			return fmt.Errorf("load certificate %s with key %s: %w", certificatePath, keyPath, err)
		}
		current.Store(&certificate)
		return tickets.rotate(certificate.PrivateKey, time.Now())
	}
	if err := load(); err != nil {
		return nil, err
	}
	go func() {
		for wait.Sleep(ctx, certificateReloadInterval) {
			if err := load(); err != nil {
				logger.Warn("keeping the previous TLS certificate", "error", err)
			}
		}
	}()
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }
	return &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: getCertificate,
		WrapSession: tickets.wrapSession, UnwrapSession: tickets.unwrapSession,
	}, nil
}
