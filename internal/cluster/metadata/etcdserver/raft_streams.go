package etcdserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// raftStreams closes the socket of a Raft stream when its receiver opens the next. etcd would attach that one only after a blocked write to
// the previous has timed out. See journal/bugs/promise-605-raft-stream-waits-for-a-dead-one.md.
type raftStreams struct {
	sockets sync.Map // From raftStreamKey to net.Conn.
}

// raftStreamKey has the IDs that etcd checks, so that a member of another cluster closes nothing. The path has the type and the receiver.
type raftStreamKey struct {
	path, clusterID, senderID string
}

type socketContextKey struct{}

// addSocketToContext is the ConnContext of a server of TLS connections that calls serveRequest.
func addSocketToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketContextKey{}, conn.(*tls.Conn).NetConn())
}

func (s *raftStreams) serveRequest(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	if strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix) {
		key := raftStreamKey{request.URL.Path, request.Header.Get("X-Etcd-Cluster-ID"), request.Header.Get("X-Raft-To")}
		socket := request.Context().Value(socketContextKey{})
		if previous, isOpen := s.sockets.Swap(key, socket); isOpen {
			_ = previous.(net.Conn).Close()
		}
		defer s.sockets.CompareAndDelete(key, socket)
	}
	handler.ServeHTTP(writer, request)
}
