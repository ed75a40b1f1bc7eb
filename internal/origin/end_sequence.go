package origin

import (
	"context"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

// endSequenceService tells ingest nodes one number of a channel's log state, which they may not read in etcd.
const (
	endSequenceService                      = "end-sequence"
	typeEndSequenceMessage wire.MessageType = 1
)

// endSequenceQuery is the request and, with sequence, the reply.
type endSequenceQuery struct {
	channel  string
	sequence uint64
}

func (q *endSequenceQuery) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &q.channel)
	codec.Uint(f, 2, &q.sequence)
}

// ReadEndSequence asks any origin for a channel's partlog.State.EndSequence.
func (c Client) ReadEndSequence(ctx context.Context, origin topology.Node, channel string) (uint64, error) {
	query := endSequenceQuery{channel: channel}
	reply, err := c.exchangeMessages(ctx, origin, endSequenceService, commandOptions, wire.Message{Type: typeEndSequenceMessage, Body: codec.Marshal(nil, query.visitFields)})
	if err != nil {
		return 0, err
	}
	var answer endSequenceQuery
	_, err = codec.Unmarshal(reply.Body, answer.visitFields)
	return answer.sequence, err
}

// serveEndSequence closes the connection without a reply if etcd does not answer.
func (s *Service) serveEndSequence(conn *wire.Conn) {
	message, err := conn.Receive()
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var query endSequenceQuery
	if _, err := codec.Unmarshal(message.Body, query.visitFields); err != nil {
		return
	}
	if query.sequence, err = s.config.Replication.ReadEndSequence(ctx, query.channel); err == nil {
		_ = conn.Send(typeEndSequenceMessage, codec.Marshal(nil, query.visitFields)) // The client asks another origin after a failure.
		_, _ = conn.Receive()                                                        // Closing first could reset the connection before the reply is read.
	}
}
