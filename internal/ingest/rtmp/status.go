package rtmp

import (
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// StatusCode is the code of a refusal.
type StatusCode string

const (
	// StatusBadName is the code that OBS and Android encoders report as a refused stream.
	StatusBadName StatusCode = "NetStream.Publish.BadName"
	// StatusFailed is for a failure of the server, after which the same request may succeed.
	StatusFailed StatusCode = "NetStream.Failed"
)

func buildStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func (c *Conn) writeStatus(streamID uint32, status amf0.Object) error {
	return c.writeMessages(&message.CommandAMF0{
		ChunkStreamID:   statusChunkStreamID,
		MessageStreamID: streamID,
		Name:            "onStatus",
		Arguments:       amf0.Data{nil, status},
	})
}

// Refuse sends an error, before or after StartPublish. ffmpeg prints the description, and OBS logs it.
func (c *Conn) Refuse(code StatusCode, description string) {
	_ = c.writeStatus(publishStreamID, buildStatus("error", string(code), description)) // The connection is closed next.
}

// RequestReconnect sends the reconnect request of Enhanced RTMP, which other clients ignore. It may be called during
// ReadFrames, which reports a failure.
func (c *Conn) RequestReconnect() {
	_ = c.writeStatus(0, buildStatus("status", "NetConnection.Connect.ReconnectRequest", "reconnect to continue the stream"))
}
