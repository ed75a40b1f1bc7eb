package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
)

// Writers sends idempotent commands to the origin that writes a channel. origin.CueClient implements it.
type Writers interface {
	RegisterArrival(channel string, earliestTime, latestTime time.Time) *origin.CueArrival
	ReleaseArrival(*origin.CueArrival)
	SendCueRequest(ctx context.Context, writer topology.Node, request origin.CueRequest) (origin.CueAnswer, error)
	EndBroadcast(ctx context.Context, writer topology.Node, channel string, broadcastID media.TimelineID) error
	ApplyRevocations(ctx context.Context, writer topology.Node, channel string) error
}

func (a *API) findWriter(state partlog.State) (topology.Node, error) {
	writer, isListed := a.Directory.FindNode(state.WriterName())
	if !isListed {
		return writer, fmt.Errorf("node %s is not registered", state.WriterName())
	}
	return writer, nil
}

// readState reads a channel's log state from etcd. With an error, it returns the cached state.
func (a *API) readState(ctx context.Context, channelName string) (stateEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	entry, err := a.States.Get(ctx, channelName)
	if err != nil {
		entry = a.States.Cached(channelName)
	}
	return entry, err
}

func (a *API) endBroadcast(request *http.Request) error {
	request, cancel := withResponseDeadline(request)
	defer cancel()
	channel, err := a.findChannel(request)
	if err != nil {
		return err
	}
	if a.States.Cached(channel.Key).Value.Phase == partlog.PhaseNone { // After a restore, a connected host may be about to resume.
		if err := replication.EndUnknownBroadcast(request.Context(), a.States, channel.Key); err != nil {
			return fmt.Errorf("record the end: %w", err)
		}
	}
	if err := a.repeatUntilRecorded(request.Context(), channel.Key, (&endCommand{API: a, channelName: channel.Key}).send); err != nil {
		return err
	}
	// The idle timeout may have ended the broadcast first, which alone would let its host resume.
	return a.repeatUntilRecorded(request.Context(), channel.Key, func(ctx context.Context) (stateCondition, error) {
		entry, err := a.readState(ctx, channel.Key)
		if err != nil {
			return nil, err
		}
		return nil, replication.ClearTimeout(ctx, a.States, entry)
	})
}

// endCommand ends one broadcast, through any number of writers. It spares the next, which a host that reconnects starts.
type endCommand struct {
	*API
	channelName string
	// broadcastID is that of the first command that was sent, perhaps from a stale cache. target is a state of that
	// broadcast, once etcd or the writer has shown that it was the current one.
	broadcastID media.TimelineID
	target      stateEntry
}

func (c *endCommand) isRecorded(entry stateEntry) bool {
	isOver := !entry.Value.IsOpen() || entry.Value.BroadcastID() != c.target.Value.BroadcastID()
	return isOver && c.target.Exists() && entry.Revision > c.target.Revision
}

func (c *endCommand) send(ctx context.Context) (stateCondition, error) {
	entry, err := c.readState(ctx, c.channelName)
	if !entry.Value.IsOpen() || c.isRecorded(entry) {
		return nil, err
	}
	broadcastID := cmp.Or(c.broadcastID, c.target.Value.BroadcastID(), entry.Value.BroadcastID())
	mayBeTarget := !c.target.Exists() && entry.Value.BroadcastID() == broadcastID
	if err == nil && mayBeTarget {
		c.target = entry
	}
	writer, err := c.findWriter(entry.Value)
	if err != nil {
		return nil, err
	}
	if err = c.Writers.EndBroadcast(ctx, writer, c.channelName, broadcastID); err == nil && mayBeTarget {
		c.target = entry
	}
	if !errors.Is(err, origin.ErrNotSent) {
		c.broadcastID = broadcastID
	}
	return c.isRecorded, err
}

// confirmRevocation waits until the channel's writer has applied the change that etcd now holds. Every later writer has
// it from its start. A writer that cannot reach etcd hands the channel over within confirmationTimeout, if a member can.
// The only error says that the change is pending.
func (a *API) confirmRevocation(ctx context.Context, channelName string) error {
	end := &endCommand{API: a, channelName: channelName}
	err := a.repeatUntilRecorded(ctx, channelName, func(ctx context.Context) (stateCondition, error) {
		if end.target.Exists() {
			return end.send(ctx)
		}
		entry, err := a.readState(ctx, channelName)
		if err != nil || !entry.Value.IsOpen() {
			return nil, err
		}
		writer, err := a.findWriter(entry.Value)
		if err != nil {
			return nil, err
		}
		if err := a.Writers.ApplyRevocations(ctx, writer, channelName); !errors.Is(err, origin.ErrNotLive) {
			return nil, err
		}
		end.target = entry
		return end.isRecorded, nil
	})
	if err != nil && !admin.IsPending(err) {
		return newPendingError("the change is recorded, but the broadcast may still be on the air: %v", err)
	}
	return err
}
