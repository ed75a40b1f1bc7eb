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
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/wait"
)

const (
	// writerTimeout outlasts a takeover, so that a request made during one reaches the new writer.
	writerTimeout    = 5 * time.Second
	writerRetryDelay = 50 * time.Millisecond

	defaultTokenLifetimeSeconds = 3600
	maxTokenLifetimeSeconds     = 30 * 24 * 3600
)

var errNoPlaybackKeys = newError(http.StatusConflict, "playback tokens are off: this control node has no --playback-key-file")

// Writers sends idempotent commands to the origin that writes a channel. origin.Client implements it.
type Writers interface {
	RunCueCommand(ctx context.Context, writer topology.Node, channel string, command *packager.CueCommand) ([]media.Cue, error)
	EndBroadcast(ctx context.Context, writer topology.Node, channel string) error
	ApplyRevocations(ctx context.Context, writer topology.Node, channel string, areAllKeysNew bool) error
}

// callWriter repeats command with the channel's current writer until one gives a final answer.
func (a *API) callWriter(ctx context.Context, channelName string, command func(context.Context, topology.Node) error) error {
	ctx, cancel := context.WithTimeout(ctx, writerTimeout)
	defer cancel()
	for {
		writer, err := a.findWriter(ctx, channelName)
		if err == nil {
			err = command(ctx, writer)
		}
		if err == nil || origin.IsRefusal(err) {
			return err
		}
		if !wait.Sleep(ctx, writerRetryDelay) {
			return fmt.Errorf("no writer of channel %q answered within %v: %w", channelName, writerTimeout, err)
		}
	}
}

func (a *API) findWriter(ctx context.Context, channelName string) (topology.Node, error) {
	entry := a.States.Cached(channelName)
	if !entry.Value.IsLive() {
		// The broadcast may have started a moment ago, which the cache does not show yet.
		var err error
		if entry, err = a.States.Get(ctx, channelName); err != nil {
			return topology.Node{}, err
		}
	}
	if !entry.Value.HasWriter() || entry.Value.IsEnded {
		return topology.Node{}, origin.ErrNotLive
	}
	writer, isListed := a.Directory.FindNode(entry.Value.WriterName())
	if !isListed {
		return topology.Node{}, fmt.Errorf("node %s is not registered", entry.Value.WriterName())
	}
	return writer, nil
}

func (a *API) endBroadcast(request *http.Request) error {
	channel, err := a.findChannel(request)
	if err != nil {
		return err
	}
	err = a.callWriter(request.Context(), channel.Key, func(ctx context.Context, writer topology.Node) error {
		return a.Writers.EndBroadcast(ctx, writer, channel.Key)
	})
	if !errors.Is(err, origin.ErrNotLive) {
		return err
	}
	return nil
}

// confirmRevocation waits until the channel's writer has applied the change that etcd now holds. A writer that cannot
// reach etcd hands the channel over within writerTimeout, if a member can. Its only error says that the change is pending.
func (a *API) confirmRevocation(ctx context.Context, channelName string, areAllKeysNew bool) error {
	err := a.callWriter(ctx, channelName, func(ctx context.Context, writer topology.Node) error {
		return a.Writers.ApplyRevocations(ctx, writer, channelName, areAllKeysNew)
	})
	if err == nil || errors.Is(err, origin.ErrNotLive) {
		return nil
	}
	pending := newError(http.StatusAccepted, "pending: the change is recorded, but the broadcast may still be on the air: %v", err)
	pending.IsPending = true
	return pending
}

func (a *API) createToken(request *http.Request, body admin.TokenRequest) (admin.Token, error) {
	if body.LifetimeSeconds < 0 || body.LifetimeSeconds > maxTokenLifetimeSeconds {
		return admin.Token{}, newError(http.StatusBadRequest, "lifetime_seconds is %d, expected 1 to %d", body.LifetimeSeconds, maxTokenLifetimeSeconds)
	}
	if a.TokenKeys == nil {
		return admin.Token{}, errNoPlaybackKeys
	}
	channel, err := a.findChannel(request)
	if err != nil {
		return admin.Token{}, err
	}
	lifetime := time.Duration(cmp.Or(body.LifetimeSeconds, defaultTokenLifetimeSeconds)) * time.Second
	expiry := time.Now().UTC().Add(lifetime).Truncate(time.Second)
	signed, err := a.TokenKeys.Sign(channel.Key, expiry)
	return admin.Token{Token: signed, ExpiresAt: expiry}, err
}
