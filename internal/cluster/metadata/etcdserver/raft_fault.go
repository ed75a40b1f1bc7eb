package etcdserver

import (
	"strings"

	"go.uber.org/zap/zapcore"
)

// raftFault is a contradiction between a member's log and its leader's, on which the Raft library would panic.
type raftFault int

const (
	// faultOutdatedLog means that the leader has acknowledgements of entries that this member lacks.
	faultOutdatedLog raftFault = iota
	// faultOutdatedQuorum means that the leader lacks entries that this member knows to be committed.
	faultOutdatedQuorum
)

// raftFaultHook receives the fault in place of the panic. It has a capacity of one.
type raftFaultHook chan raftFault

// OnWrite implements zapcore.CheckWriteHook. After a fault it blocks Raft's only goroutine for good, so the member
// neither votes nor acknowledges, and cannot be closed.
func (h raftFaultHook) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	switch {
	case h != nil && strings.HasPrefix(entry.Message, "tocommit("):
		h <- faultOutdatedLog
	case h != nil && strings.Contains(entry.Message, "conflict with committed entry"):
		h <- faultOutdatedQuorum
	default:
		panic(entry.Message)
	}
	select {}
}
