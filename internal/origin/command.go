package origin

import (
	"errors"
	"fmt"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wire"
)

// commandService carries one command of a Client and its reply per connection.
const commandService = "broadcast"

const (
	typeEndBroadcast     wire.MessageType = 2
	typeApplyRevocations wire.MessageType = 7
	// The replies. Only the last has a body, which is an error message.
	typeCommitted   wire.MessageType = 3
	typeNotLive     wire.MessageType = 4
	typeUncommitted wire.MessageType = 5
	typeUnavailable wire.MessageType = 6
)

const (
	// commandTimeout exceeds the longest interval between two records.
	commandTimeout = 2 * time.Second
)

// findExchangeTimeout bounds a handshake with an origin, or its read from etcd. With regions, each can take two round trips between them.
func findExchangeTimeout(origin topology.Node) time.Duration {
	if origin.Region != "" {
		return commandOptions.SilenceTimeout + 700*time.Millisecond
	}
	return commandOptions.SilenceTimeout
}

// The heartbeats let a Client notice a paused writer and move to its successor.
var commandOptions = wire.Options{
	MaxMessageSize:    4 * media.MaxCueSize,
	HeartbeatInterval: 100 * time.Millisecond,
	SilenceTimeout:    500 * time.Millisecond,
}

var (
	// ErrNotLive is returned for a command to a channel that has no broadcast in progress.
	ErrNotLive = errors.New("channel is not live")
	// ErrUncommitted is returned for a command that the writer has accepted, and will apply if it commits again.
	ErrUncommitted = errors.New("the writer has committed no record in time")
)

type commandRequest struct {
	channel string
	// broadcastID is set in typeEndBroadcast.
	broadcastID media.TimelineID
}

func (r *commandRequest) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &r.channel)
	codec.Uint(f, 2, &r.broadcastID)
}

func (s *Service) serveCommand(conn *wire.Conn) {
	message, err := conn.Receive()
	if err != nil {
		return
	}
	// The client repeats a command that gets no reply, so a failure to send needs no handling.
	switch err := s.runCommand(message); {
	case err == nil:
		_ = conn.Send(typeCommitted)
	case errors.Is(err, ErrNotLive):
		_ = conn.Send(typeNotLive)
	case errors.Is(err, ErrUncommitted):
		_ = conn.Send(typeUncommitted)
	default:
		_ = conn.Send(typeUnavailable, []byte(err.Error()))
	}
	_, _ = conn.Receive() // Closing first could reset the connection before the reply is read.
}

func (s *Service) runCommand(message wire.Message) error {
	var request commandRequest
	if _, err := codec.Unmarshal(message.Body, request.visitFields); err != nil {
		return err
	}
	broadcast := s.findBroadcast(request.channel)
	if broadcast == nil || message.Type == typeEndBroadcast && request.broadcastID != broadcast.getBroadcastID() {
		return errBroadcastStopped
	}
	switch message.Type {
	case typeEndBroadcast:
		return broadcast.commitEnd()
	case typeApplyRevocations:
		return broadcast.applyRevocations()
	default:
		return fmt.Errorf("command has type %d, expected %d or %d", message.Type, typeEndBroadcast, typeApplyRevocations)
	}
}

func (b *broadcast) commitEnd() error {
	end := func() error {
		b.endBroadcast(native.NewRefusal(native.ReasonEnded, "an operator ended the broadcast"))
		return nil
	}
	return b.callAndWait(end, func() bool { return b.isEndCommitted || b.packager.IsEmpty() })
}

// callAndWait runs start on the loop's goroutine, and then waits for a commit after which isDone returns true.
func (b *broadcast) callAndWait(start func() error, isDone func() bool) error {
	return b.startCommand(start, isDone)()
}

// startCommand is callAndWait, except that it returns the function that waits.
func (b *broadcast) startCommand(start func() error, isDone func() bool) (waitUntilDone func() error) {
	done := make(chan struct{})
	waiter := func() bool {
		if !isDone() {
			return false
		}
		close(done)
		return true
	}
	err := b.call(func() error {
		err := start()
		if err == nil && !waiter() {
			b.waiters = append(b.waiters, waiter)
		}
		return err
	})
	return func() error {
		if err != nil {
			return err
		}
		select {
		case <-done:
			return nil
		case <-b.writer.Done():
			return errBroadcastStopped
		case <-time.After(commandTimeout):
			return ErrUncommitted
		}
	}
}
