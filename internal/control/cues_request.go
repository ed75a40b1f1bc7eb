package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
)

// cueExchange sends one request for a cue, through any number of writers of one broadcast.
type cueExchange struct {
	*API
	request     origin.CueRequest
	arrivalTime time.Time
	// cues or refusal is the newest answer.
	cues    []media.Cue
	refusal error
	// wasSent reports that an attempt may have reached a writer.
	wasSent bool
}

// sendCueRequest returns the running cues if command is nil. With a pending error, it returns the committed cue too,
// unless that has ended and left the playlists.
func (a *API) sendCueRequest(request *http.Request, command *packager.CueCommand) ([]media.Cue, error) {
	exchange := &cueExchange{API: a, arrivalTime: time.Now()}
	request, cancel := withResponseDeadline(request)
	defer cancel()
	// An auction's updates need no read of etcd. The writer checks the channel's ID, and only ErrNotLive can mean that the cache is stale.
	cached := a.Channels.Cached(request.PathValue("name"))
	if command != nil && command.Action == packager.CueUpdate && a.state(cached).IsLive() {
		if cues, err := exchange.run(request.Context(), cached, command); !errors.Is(err, origin.ErrNotLive) || exchange.wasSent {
			return cues, err
		}
	}
	channel, err := a.findChannel(request)
	if err != nil {
		return nil, err
	}
	return exchange.run(request.Context(), channel, command)
}

func (e *cueExchange) run(ctx context.Context, channel channelEntry, command *packager.CueCommand) ([]media.Cue, error) {
	e.request = origin.CueRequest{Channel: channel.Key, ChannelID: channel.Value.ID, Command: command}
	if command != nil {
		command.KnownRevision = e.findKnownRevision()
	}
	err := e.repeatUntilRecorded(ctx, channel.Key, e.send)
	switch isRefused := e.refusal != nil; {
	case isRefused && admin.IsPending(err) && command.Action != packager.CueEnd:
		return nil, fmt.Errorf("etcd has not recorded the change that causes this answer, so it is not final: %s", e.refusal.Error())
	case isRefused:
		return nil, cmp.Or(err, e.refusal)
	case err == nil && command != nil:
		err = e.recordCueID(ctx, e.formatCueKey(e.request.BroadcastID))
	}
	return e.cues, err
}

func (e *cueExchange) formatCueKey(broadcastID media.TimelineID) string {
	return origin.FormatCueKey(e.request.Channel, broadcastID, e.request.Command.ID)
}

// findKnownRevision returns the newest revision of the command's cue in the cache, or 0.
func (e *cueExchange) findKnownRevision() (revision int) {
	for _, cue := range e.States.Cached(e.request.Channel).Value.Cues {
		if cue.ID == e.request.Command.ID {
			revision = cue.Revision
		}
	}
	return revision
}

func (e *cueExchange) isLive(entry stateEntry) bool {
	return entry.Value.IsLive() && entry.Value.ChannelID == e.request.ChannelID
}

// confirmNotLive returns origin.ErrNotLive if etcd agrees with a writer's answer. That writer may be an earlier broadcast's,
// and an end that etcd lacks can be undone.
func (e *cueExchange) confirmNotLive(ctx context.Context) error {
	entry, err := e.readState(ctx, e.request.Channel)
	if err == nil && e.isLive(entry) {
		return errors.New("a broadcast of the channel has just ended, but etcd has one that is live")
	}
	return cmp.Or(err, origin.ErrNotLive)
}

// send returns no error for a cue's refusal, because the loss of two stores can undo its cause like any other change.
func (e *cueExchange) send(ctx context.Context) (_ stateCondition, err error) {
	entry := e.States.Cached(e.request.Channel)
	if !e.isLive(entry) { // The broadcast may have started a moment ago.
		if entry, err = e.readState(ctx, e.request.Channel); !entry.Value.IsOpen() || e.request.Command == nil && !e.isLive(entry) {
			return nil, cmp.Or(err, origin.ErrNotLive)
		}
	}
	writer, err := e.findWriter(entry.Value)
	if err != nil {
		return nil, err
	}
	if command := e.request.Command; command != nil {
		command.RequestAge, e.request.ExceededLimit = time.Since(e.arrivalTime), e.describeExceededLimit(e.request.Channel)
		command.IsIDUsed = e.UsedCueIDs.Cached(e.formatCueKey(entry.Value.BroadcastID())).Exists()
	}
	answer, err := e.Writers.SendCueRequest(ctx, writer, e.request)
	if errors.Is(err, origin.ErrUncommitted) && (e.request.Command == nil || e.request.Command.Action != packager.CueEnd) {
		err = errors.New(err.Error()) // Any other answer, pending or not, needs the cues of the committed record.
	}
	switch {
	case e.request.Command == nil:
		e.cues = answer.Cues
		return nil, err
	case errors.Is(err, origin.ErrNotSent):
		return nil, err
	case errors.Is(err, origin.ErrNotLive):
		return nil, e.confirmNotLive(ctx)
	}
	// The command may have taken effect, so a repetition must not reach the next broadcast.
	e.request.BroadcastID = cmp.Or(e.request.BroadcastID, answer.BroadcastID, entry.Value.BroadcastID())
	if e.wasSent && errors.Is(err, packager.ErrTooManyCues) {
		return nil, fmt.Errorf("an earlier attempt may take effect, and its repetition met a limit: %s", err.Error())
	}
	if e.wasSent = true; err != nil && !origin.IsRefusal(err) {
		return nil, err
	}
	e.cues, e.refusal = answer.Cues, err
	if errors.Is(err, packager.ErrTooManyCues) || answer.EventPosition == (media.Position{}) {
		return nil, nil
	}
	return func(entry stateEntry) bool {
		return entry.Value.Timeline == answer.Timeline && !entry.Value.EventPosition.IsBefore(answer.EventPosition)
	}, nil
}

func (a *API) describeExceededLimit(channelName string) string {
	for _, checkLimit := range a.CueLimits {
		if err := checkLimit(channelName); err != nil {
			return err.Error()
		}
	}
	return ""
}
