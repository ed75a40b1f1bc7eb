package origin

import (
	"context"
	"errors"
	"fmt"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

// ErrNotSent is wrapped by the error for a command that has certainly reached no writer.
var ErrNotSent = errors.New("the command was not sent")

// Client sends commands to the writers of channels. Commands are idempotent: after an error for which IsRefusal is
// false, the caller looks the writer up again and repeats the command.
type Client struct {
	Dialer wire.Dialer
}

// EndBroadcast disconnects the channel's encoder, and returns once the end is committed. It ends no other broadcast.
func (c Client) EndBroadcast(ctx context.Context, writer topology.Node, channel string, broadcastID media.TimelineID) error {
	return c.sendCommand(ctx, writer, typeEndBroadcast, commandRequest{channel: channel, broadcastID: broadcastID})
}

// ApplyRevocations returns once the writer knows every earlier change of the channel: nil if the broadcast is still
// authorized, and ErrNotLive if its end is committed.
func (c Client) ApplyRevocations(ctx context.Context, writer topology.Node, channel string) error {
	return c.sendCommand(ctx, writer, typeApplyRevocations, commandRequest{channel: channel})
}

func (c Client) sendCommand(ctx context.Context, writer topology.Node, commandType wire.MessageType, request commandRequest) error {
	message := wire.Message{Type: commandType, Body: codec.Marshal(nil, request.visitFields)}
	switch reply, err := c.exchangeMessages(ctx, writer, commandService, commandOptions, message); {
	case err != nil:
		return err
	case reply.Type == typeCommitted:
		return nil
	case reply.Type == typeNotLive:
		return ErrNotLive
	case reply.Type == typeUncommitted:
		return ErrUncommitted
	default:
		return errors.New(string(reply.Body))
	}
}

// exchangeMessages sends request on a new connection to a service of writer, and returns the reply.
func (c Client) exchangeMessages(
	ctx context.Context, writer topology.Node, service string, options wire.Options, request wire.Message,
) (wire.Message, error) {
	dialContext, cancel := context.WithTimeout(ctx, findExchangeTimeout(writer))
	defer cancel()
	conn, err := c.Dialer.Dial(dialContext, writer.PeerAddress, service, options)
	if err != nil {
		return wire.Message{}, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	_ = conn.Send(request.Type, request.Body) // Receive returns the failure.
	return conn.Receive()
}
