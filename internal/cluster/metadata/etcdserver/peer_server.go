package etcdserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
)

// servePeers takes the place of etcd's Raft listener, which admits no further paths, and is closed until etcd starts.
func (m *Member) servePeers() (io.Closer, error) {
	listener, err := transport.NewListenerWithOpts(m.config.RaftListen, "http", transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, fmt.Errorf("listen for etcd members: %w", err)
	}
	mux, streams := http.NewServeMux(), new(raftStreams)
	mux.HandleFunc(statusPath, m.serveStatus)
	mux.HandleFunc(heartbeatPath, m.serveHeartbeats)
	mux.HandleFunc(leasePath, m.serveRenewals)
	mux.HandleFunc(copyPath, m.serveCopy)
	mux.HandleFunc(tailPath, m.serveTail)
	mux.HandleFunc(confirmationPath, m.serveConfirmation)
	mux.HandleFunc(withdrawalPath, m.serveWithdrawal)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if running := m.running.Load(); running != nil {
			streams.serveRequest(running.peerHandler, writer, request)
			return
		}
		if strings.HasPrefix(request.URL.Path, rafthttp.RaftPrefix) {
			m.raftCaller.Store(&request.RemoteAddr)
		}
		http.Error(writer, "the etcd member has not started", http.StatusServiceUnavailable)
	})
	server := &http.Server{Handler: mux, ConnContext: addSocketToContext, ErrorLog: slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug)} //nolint:gosec // The listener has timeouts.
	go server.Serve(raftListener{listener, m.config.Credentials})                                                                                  //nolint:errcheck // It returns when the server is closed.
	return server, nil
}

func (m *Member) serveStatus(writer http.ResponseWriter, request *http.Request) {
	var status peerStatus
	stopped, err := m.stoppedStatus.Load(), errNotRunning
	if stopped != nil {
		status, err = *stopped, nil
	}
	if m.running.Load() != nil {
		err = m.useServer(request.Context(), func(ctx context.Context, running *runningMember) error {
			return running.updateStatus(ctx, &status, request.URL.Query().Has(quorumQuery))
		})
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	status.Machine, status.ExpiresLeases = m.config.Machine, true
	_ = json.NewEncoder(writer).Encode(status)
}

func (r *runningMember) updateStatus(ctx context.Context, status *peerStatus, testsQuorum bool) error {
	if testsQuorum && r.Leader() != 0 {
		readContext, cancel := context.WithTimeout(ctx, statusTimeout/2)
		defer cancel()
		status.HasQuorum = r.LinearizableReadNotify(readContext) == nil
	}
	record, err := r.readLocalRecord(ctx)
	if !status.Record.Includes(record) {
		status.Record = record
	}
	if status.LogEnd.IsBefore(record.Position) {
		status.LogEnd = record.Position
	}
	status.ClusterID, status.Members, status.ProposedToken = record.ClusterID, r.Cluster().Members(), ""
	status.IsPopulated, _ = metadata.ReadLocalHistory(ctx, r)
	status.IsRunning, status.HasHadQuorum, status.IsUnheardLeader = true, r.isReady(), r.isUnheardLeader.Load()
	return err
}

func (m *Member) serveCopy(writer http.ResponseWriter, request *http.Request) {
	err := m.useServer(request.Context(), func(_ context.Context, running *runningMember) error {
		return m.directory.writeCopy(writer, running.Backend())
	})
	if err != nil {
		m.config.Logger.Warn("this member's data was not sent to a starting one", "error", err)
		panic(http.ErrAbortHandler) // The receiver must not take a part for the whole.
	}
}

// setStoppedStatus changes what the node says about its data until etcd has newer facts.
func (m *Member) setStoppedStatus(state witness.MemberState, proposedToken string) {
	state.Name, state.Machine = m.config.Name, m.config.Machine
	m.stoppedStatus.Store(&peerStatus{MemberState: state, ProposedToken: proposedToken})
}
