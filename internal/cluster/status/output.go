package status

import "strings"

// OutputState is the health of one output of a channel.
type OutputState string

// The states of an output.
const (
	// OutputIdle means that the channel is not live, or is suspended.
	OutputIdle       OutputState = "idle"
	OutputConnecting OutputState = "connecting"
	OutputLive       OutputState = "live"
	// OutputSlow means that the target takes less than the stream's bitrate.
	OutputSlow    OutputState = "slow"
	OutputFailing OutputState = "failing"
)

// Output is what a relay reports of one output.
type Output struct {
	State OutputState `json:"state"`
	// Error is set in OutputFailing.
	Error string `json:"error,omitempty"`
	// LagSeconds is the duration of the media that the relay has, and has not sent.
	LagSeconds float64 `json:"lag_seconds"`
	// ConnectionCount and SentSize count from the time at which the relay took the output.
	ConnectionCount int   `json:"connection_count"`
	SentSize        int64 `json:"sent_bytes"`
}

// HasOutputsOf reports whether the node is assigned any output of the channel.
func (r *Report) HasOutputsOf(channelName string) bool {
	for key := range r.Outputs {
		if strings.HasPrefix(key, FormatOutputKey(channelName, "")) {
			return true
		}
	}
	return false
}

// FormatOutputKey returns a key of Report.Outputs.
func FormatOutputKey(channelName, outputID string) string { return channelName + "/" + outputID }
