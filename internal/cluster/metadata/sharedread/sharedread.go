// Package sharedread lets the clients of an etcd member share its work for a table: one watch, one read, and one encoding of their results.
// etcd does each of them per client, so a write to a table that 1,000 nodes cache would cost it 1,000 times as much as one to a log state.
// The protocol is etcd's own. See journal/coalesced-reads.md.
package sharedread

import (
	"bytes"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/runtime/protoiface"
	"google.golang.org/protobuf/types/known/emptypb"
)

// NewInterceptors returns the options of a member's gRPC server. They must follow those that authorize requests, because they answer
// without the handler. getServer is first called for a request.
func NewInterceptors(getServer func() *etcdserver.EtcdServer) []grpc.ServerOption {
	lists := &listReader{queues: map[listKey]*listQueue{}}
	watches := &watchServer{
		getServer: getServer, limiter: rate.NewLimiter(unbatchedResponsesPerSecond, unbatchedResponsesPerSecond), feeds: map[string]*feed{},
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(lists.interceptRequest), grpc.ChainStreamInterceptor(watches.interceptStream)}
}

// isTableRange reports whether key and the exclusive end select all keys with a prefix that ends with "/".
func isTableRange(key, end []byte) bool {
	name, hasSlash := bytes.CutSuffix(key, []byte("/"))
	return hasSlash && string(end) == string(name)+"0" // "0" follows "/".
}

// encodedMessage is a protobuf message whose encoding exists already. gRPC's codec sends data without a copy, and nobody may modify it.
type encodedMessage struct {
	protoreflect.Message
	data []byte
}

func newEncodedMessage(data []byte) *encodedMessage {
	return &encodedMessage{new(emptypb.Empty).ProtoReflect(), data}
}

func (m *encodedMessage) Reset()                             {}
func (m *encodedMessage) ProtoMessage()                      {}
func (m *encodedMessage) String() string                     { return "an encoded message" }
func (m *encodedMessage) ProtoReflect() protoreflect.Message { return m }

func (m *encodedMessage) ProtoMethods() *protoiface.Methods {
	return &protoiface.Methods{Marshal: func(input protoiface.MarshalInput) (protoiface.MarshalOutput, error) {
		if len(input.Buf) == 0 {
			return protoiface.MarshalOutput{Buf: m.data[:len(m.data):len(m.data)]}, nil
		}
		return protoiface.MarshalOutput{Buf: append(input.Buf, m.data...)}, nil
	}}
}
