package native

import (
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

// typeAudience goes from the writer to a session with transcoded tracks, after its acceptance.
const typeAudience wire.MessageType = 65

// visitTranscoding defines a field of the hello that sets IsTranscoded on all of its tracks.
func (h *Hello) visitTranscoding(f *codec.Fields, number int) {
	isTranscoded := len(h.Format.Video) > 0 && h.Format.Video[0].Rung.IsTranscoded
	if f.Bool(number, &isTranscoded); f.IsDecoding() {
		h.setTranscoded(isTranscoded)
	}
}

func (h *Hello) setTranscoded(isTranscoded bool) {
	for index := range h.Format.Video {
		h.Format.Video[index].Rung.IsTranscoded = isTranscoded
	}
}

// ReportAudience tells a transcoder the demand for its tracks.
func (c *EncoderConn) ReportAudience(audience media.Audience) {
	_ = c.conn.Send(typeAudience, codec.Marshal(nil, audience.VisitFields)) // Receive returns the failure.
}

func (c *connector) handleAudience(body []byte) error {
	var audience media.Audience
	_, err := codec.Unmarshal(body, audience.VisitFields)
	if err == nil && c.config.OnAudience != nil {
		c.config.OnAudience(audience)
	}
	return err
}
