package replication

import (
	"context"
	"errors"
	"fmt"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
)

// RemoteWriterError is returned by Acquire when another origin is the channel's writer and can commit.
type RemoteWriterError struct {
	Node topology.Node
	// IsDetour is that of partlog.RemoteWriterError.
	IsDetour bool
}

func (e *RemoteWriterError) Error() string {
	return (&partlog.RemoteWriterError{NodeName: e.Node.Name, IsDetour: e.IsDetour}).Error()
}

// Acquire returns the channel's local writer for an encoder. It takes the channel over if its writer does not answer
// or cannot commit, and starts a new timeline if the last one has ended or belongs to a deleted channel. After an
// error other than RemoteWriterError and partlog.ErrEnded, the encoder should try another origin.
func (s *Service) Acquire(ctx context.Context, request partlog.AcquireRequest) (*Writer, error) {
	channel, channelID := request.Channel, request.ChannelID
	writer, err := s.requestWriter(ctx, request)
	mismatch, isMismatch := errors.AsType[*partlog.ChannelMismatchError](err)
	if !isMismatch {
		return writer, err
	}
	// If channelID is current after the other ID was seen in the log, the other is the older one.
	entry, err := s.config.Channels.Get(ctx, channel)
	if err != nil {
		return nil, fmt.Errorf("read channel %q: %w", channel, err)
	}
	if entry.Value.ID != channelID {
		return nil, fmt.Errorf("%w %q with ID %d", metadata.ErrUnknownChannel, channel, channelID)
	}
	request.SupersededID = mismatch.ChannelID
	return s.requestWriter(ctx, request)
}

func (s *Service) requestWriter(ctx context.Context, request partlog.AcquireRequest) (*Writer, error) {
	type outcome struct {
		writer *Writer
		err    error
	}
	result, err := callInLoop(ctx, s, func(deliver func(outcome)) {
		s.refreshOrigins()
		s.observeChanges()
		s.node.Acquire(request, func(log *partlog.Writer, err error) {
			if remote, isRemote := errors.AsType[*partlog.RemoteWriterError](err); isRemote && s.links[remote.NodeName] != nil {
				err = &RemoteWriterError{Node: s.links[remote.NodeName].node, IsDetour: remote.IsDetour}
			}
			deliver(outcome{s.writers[log], err})
		})
	})
	if err != nil {
		return nil, err
	}
	return result.writer, result.err
}

// ReadEndSequence returns a channel's partlog.State.EndSequence.
func (s *Service) ReadEndSequence(ctx context.Context, channel string) (uint64, error) {
	entry, err := s.config.States.Get(ctx, channel)
	return entry.Value.EndSequence, err
}
