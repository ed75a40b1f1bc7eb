package origin

import (
	"context"
	"crypto/tls"
	"errors"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

// Client sends commands to the writers of channels. Commands are idempotent: after any error but ErrNotLive and
// ErrTooManyCues, the caller looks the writer up again and repeats the command.
type Client struct {
	TLSConfig *tls.Config
}

// CommitCue returns once the cue, or one of the channel's newest 32 with the same ID, is committed. A cue without
// a StartDate starts with the first frame that no viewer has seen.
func (c Client) CommitCue(ctx context.Context, writer topology.Node, channel string, cue media.Cue) error {
	var request codec.Encoder
	request.Text(channel)
	media.EncodeCue(&request, cue)
	return c.sendCommand(ctx, writer, typeCommitCue, request.Buffer)
}

// EndBroadcast disconnects the channel's encoder, and returns once the end is committed.
func (c Client) EndBroadcast(ctx context.Context, writer topology.Node, channel string) error {
	var request codec.Encoder
	request.Text(channel)
	return c.sendCommand(ctx, writer, typeEndBroadcast, request.Buffer)
}

func (c Client) sendCommand(ctx context.Context, writer topology.Node, commandType wire.MessageType, body []byte) error {
	dialContext, cancel := context.WithTimeout(ctx, commandOptions.SilenceTimeout)
	defer cancel()
	conn, err := wire.Dial(dialContext, writer.PeerAddress, commandService, c.TLSConfig, commandOptions)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	_ = conn.Send(commandType, body) // Receive returns the failure.
	switch reply, err := conn.Receive(); {
	case err != nil:
		return err
	case reply.Type == typeCommitted:
		return nil
	case reply.Type == typeNotLive:
		return ErrNotLive
	case reply.Type == typeTooManyCues:
		return ErrTooManyCues
	default:
		return errors.New(string(reply.Body))
	}
}
