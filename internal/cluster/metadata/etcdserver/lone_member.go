package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
)

// raftDialTimeout covers several attempts of etcd to reach a missing member, which are 100 ms apart.
const raftDialTimeout = 400 * time.Millisecond

// checkIsAlone fails if a member without data or other members would found a cluster beside a running one. The members
// of that one would take it for their replacement, and exit.
func checkIsAlone(ctx context.Context, config Config, client *metadata.Client) error {
	if _, err := metadata.NewRoster(client).Get(ctx, config.Name); err == nil {
		return errors.New("--etcd reaches a running cluster, but --etcd-members lists only this node, which would found a second one")
	}
	tlsConfig, err := pki.LoadNodeConfig(config.Certificate)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", config.RaftListen, tlsConfig)
	if err != nil {
		return fmt.Errorf("listen for etcd members: %w", err)
	}
	defer listener.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	mux := http.NewServeMux()
	mux.HandleFunc("/raft/", func(writer http.ResponseWriter, request *http.Request) {
		cancel(fmt.Errorf("a running cluster expects its member at %s, and called from %s, but --etcd-members lists only this node, which would found a second one",
			config.RaftListen, request.RemoteAddr))
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	server := &http.Server{Handler: mux, ReadTimeout: surveyTimeout, ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)}
	defer server.Close()
	go server.Serve(listener) //nolint:errcheck // It returns when the listener is closed.
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(raftDialTimeout):
		return nil
	}
}
