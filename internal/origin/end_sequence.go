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

// ReadEndSequence asks any origin for a channel's partlog.State.EndSequence at an etcd revision. Revision 0 is the present.
func (c Client) ReadEndSequence(ctx context.Context, origin topology.Node, channel string, revision int64) (uint64, error) {
	var request codec.Encoder
	request.Text(channel)
	request.Int(revision)
	reply, err := c.exchangeMessages(ctx, origin, endSequenceService, commandOptions, wire.Message{Type: typeEndSequenceMessage, Body: request.Buffer})
	if err != nil {
		return 0, err
	}
	decoder := codec.NewDecoder(reply.Body)
	return decoder.Uint(), decoder.Err()
}

// serveEndSequence closes the connection without a reply if etcd does not answer.
func (s *Service) serveEndSequence(conn *wire.Conn) {
	message, err := conn.Receive()
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	request := codec.NewDecoder(message.Body)
	if sequence, err := s.config.Replication.ReadEndSequence(ctx, request.Text(), request.Int()); err == nil {
		var reply codec.Encoder
		reply.Uint(sequence)
		_ = conn.Send(typeEndSequenceMessage, reply.Buffer) // The client asks another origin after a failure.
		_, _ = conn.Receive()                               // Closing first could reset the connection before the reply is read.
	}
}
