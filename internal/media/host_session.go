package media

import "vaselka/internal/media/codec"

// SessionEndCause says why a host's session has ended. It is empty until the node that held the host's connection reports that.
type SessionEndCause string

// The causes. Their values are part of the admin API.
const (
	// SessionHostLeft means that the host closed its connection, or that its uplink fell silent.
	SessionHostLeft         SessionEndCause = "host_left"
	SessionInvalidInput     SessionEndCause = "invalid_input"
	SessionNodeIsolated     SessionEndCause = "node_isolated"
	SessionTranscoderFailed SessionEndCause = "transcoder_failed"
)

// HostSession describes the connection of a broadcast's newest host. Each record carries it, so it outlasts writers.
// Its zero value means that nothing is known.
type HostSession struct {
	EncoderID uint64 `json:"-"`
	// NodeName and BootID name the process to which the host has connected.
	NodeName     string          `json:"node"`
	BootID       uint64          `json:"boot_id,string"`
	IsIngestNode bool            `json:"ingest_node"`
	EndCause     SessionEndCause `json:"end_cause,omitempty"`
	// IsBackup reports that the host's encoder has declared a backup stream. Only the writer sets it.
	IsBackup bool `json:"backup,omitempty"`
	// Region is that of the node. Only the writer sets it.
	Region string `json:"-"`
}

// VisitFields defines the session's encoding.
func (s *HostSession) VisitFields(f *codec.Fields) {
	codec.Uint(f, 1, &s.EncoderID)
	codec.Text(f, 2, &s.NodeName)
	codec.Uint(f, 3, &s.BootID)
	f.Bool(4, &s.IsIngestNode)
	codec.Text(f, 5, &s.EndCause)
	f.Bool(6, &s.IsBackup)
	codec.Text(f, 7, &s.Region)
}
