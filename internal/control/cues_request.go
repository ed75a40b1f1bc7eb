package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
)

// writerExchange sends one request, through any number of writers of one broadcast.
type writerExchange struct {
	*API
	request origin.CueRequest
	// mayHaveEffect reports an attempt that may have reached a writer, and was not refused.
	mayHaveEffect bool
}

// runOnChannel calls run with the request's channel, and with a deadline for the response. If usesCache is set, a live channel needs no
// read of etcd: the writer checks the channel's ID, so only origin.ErrNotLive can mean that the cache is stale.
func (e *writerExchange) runOnChannel(request *http.Request, usesCache bool, run func(context.Context) error) error {
	request, cancel := withResponseDeadline(request)
	defer cancel()
	channel, err := e.Channels.Cached(request.PathValue("name")), origin.ErrNotLive
	if e.request.Channel, e.request.ChannelID = request.PathValue("name"), channel.Value.ID; usesCache && e.state(channel).IsLive() {
		err = run(request.Context())
	}
	if errors.Is(err, origin.ErrNotLive) && !e.mayHaveEffect {
		if channel, err = e.findChannel(request); err == nil {
			e.request.ChannelID, e.request.BroadcastID = channel.Value.ID, 0
			err = run(request.Context())
		}
	}
	if origin.IsRefusal(err) && e.mayHaveEffect { // A 4xx status would say that the request has had none.
		return fmt.Errorf("an earlier attempt may have taken effect, and its repetition was refused: %s", err.Error())
	}
	return err
}

// sendAttempt sends the request to the writer that etcd names. prepare may change a copy of it, given that writer's broadcast.
func (e *writerExchange) sendAttempt(ctx context.Context, prepare func(*origin.CueRequest, media.TimelineID)) (answer origin.CueAnswer, err error) {
	entry, isRead := e.States.Cached(e.request.Channel), e.request.Command == nil && e.request.Caption == nil
	if !e.isLive(entry) { // The broadcast may have started a moment ago.
		if entry, err = e.readState(ctx, e.request.Channel); !entry.Value.IsOpen() || isRead && !e.isLive(entry) {
			return answer, cmp.Or(err, origin.ErrNotLive)
		}
	}
	writer, err := e.findWriter(entry.Value)
	if err != nil {
		return answer, err
	}
	request := e.request
	prepare(&request, entry.Value.BroadcastID())
	answer, err = e.Writers.SendCueRequest(ctx, writer, request)
	if errors.Is(err, origin.ErrUncommitted) && (request.Command == nil || request.Command.Action != packager.CueEnd) {
		err = errors.New(err.Error()) // Any other answer, pending or not, needs the committed record.
	}
	switch {
	case isRead || errors.Is(err, origin.ErrNotSent):
		return answer, err
	case errors.Is(err, origin.ErrNotLive):
		return answer, e.confirmNotLive(ctx)
	}
	// A repetition must not reach the next broadcast.
	e.request.BroadcastID = cmp.Or(e.request.BroadcastID, answer.BroadcastID, entry.Value.BroadcastID())
	e.mayHaveEffect = e.mayHaveEffect || !origin.IsRefusal(err)
	return answer, err
}

// cueExchange is the writerExchange of a cue's command, or of a request for the running cues.
type cueExchange struct {
	writerExchange
	// cues or refusal is the newest answer.
	cues    []media.Cue
	refusal error
}

// sendCueRequest returns the running cues if command is nil. With a pending error, it returns the committed cue too,
// unless that has ended and left the playlists.
func (a *API) sendCueRequest(request *http.Request, command *packager.CueCommand) ([]media.Cue, error) {
	e := &cueExchange{writerExchange: writerExchange{API: a, request: origin.CueRequest{Channel: request.PathValue("name"), Command: command}}}
	if command != nil {
		knownRevision := e.findKnownRevision()
		earliestTime, latestTime := a.boundArrival(request)
		e.request.Arrival = a.Writers.RegisterArrival(e.request.Channel, earliestTime, latestTime)
		defer a.Writers.ReleaseArrival(e.request.Arrival)
		if time.Since(earliestTime) < minStallDuration { // The cache may have passed an older request.
			command.KnownRevision = knownRevision
		}
	}
	err := e.runOnChannel(request, command != nil && command.Action == packager.CueUpdate, e.run)
	if command != nil && command.Sequence != 0 && errors.Is(err, origin.ErrNotLive) {
		return e.findEndedCue(request.Context())
	}
	if err != nil && !admin.IsPending(err) {
		return nil, err
	}
	return e.cues, err
}

// findEndedCue returns the cue of an ended broadcast if the command repeats one of its updates. Otherwise, the error is origin.ErrNotLive
// unless the command may do so.
func (e *cueExchange) findEndedCue(ctx context.Context) ([]media.Cue, error) {
	entry, err := e.readState(ctx, e.request.Channel)
	state, command := entry.Value, e.request.Command
	if err != nil || !state.IsEnded() || state.ChannelID != e.request.ChannelID {
		return nil, cmp.Or(err, origin.ErrNotLive)
	}
	var newest *media.Cue
	for index := range state.Cues {
		if state.Cues[index].ID == command.ID {
			newest = &state.Cues[index]
		}
	}
	if newest == nil && !slices.Contains(state.RecentCueIDs, command.ID) {
		return nil, origin.ErrNotLive
	}
	if isApplied, err := command.CheckRepetition(newest); !isApplied {
		return nil, cmp.Or(err, origin.ErrNotLive)
	}
	return []media.Cue{*newest}, nil
}

func (e *cueExchange) run(ctx context.Context) error {
	e.cues, e.refusal = nil, nil
	err := e.repeatUntilRecorded(ctx, e.request.Channel, e.send)
	switch command, isRefused := e.request.Command, e.refusal != nil; {
	case isRefused && admin.IsPending(err) && command.Action != packager.CueEnd:
		return fmt.Errorf("etcd has not recorded the change that causes this answer, so it is not final: %s", e.refusal.Error())
	case isRefused:
		return cmp.Or(err, e.refusal)
	case err == nil && command != nil:
		return e.recordCueID(ctx, e.formatCueKey(e.request.BroadcastID))
	}
	return err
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

func (e *writerExchange) isLive(entry stateEntry) bool {
	return entry.Value.IsLive() && entry.Value.ChannelID == e.request.ChannelID
}

// confirmNotLive returns origin.ErrNotLive if etcd agrees with a writer's answer. That writer may be an earlier broadcast's,
// and an end that etcd lacks can be undone.
func (e *writerExchange) confirmNotLive(ctx context.Context) error {
	entry, err := e.readState(ctx, e.request.Channel)
	if err == nil && e.isLive(entry) {
		return errors.New("a broadcast of the channel has just ended, but etcd has one that is live")
	}
	return cmp.Or(err, origin.ErrNotLive)
}

// prepareCommand adds what only control nodes know.
func (e *cueExchange) prepareCommand(request *origin.CueRequest, broadcastID media.TimelineID) {
	if request.Command == nil {
		return
	}
	if request.Command.Action == packager.CueStart { // IsIDUsed holds only for that broadcast, and the cache may be stale.
		request.BroadcastID = cmp.Or(request.BroadcastID, broadcastID)
	}
	request.Command.IsIDUsed = e.UsedCueIDs.Cached(e.formatCueKey(cmp.Or(request.BroadcastID, broadcastID))).Exists()
	request.ExceededLimit = e.describeExceededLimit(request.Channel)
}

// send returns no error for a cue's refusal, because the loss of two stores can undo its cause like any other change.
func (e *cueExchange) send(ctx context.Context) (stateCondition, error) {
	answer, err := e.sendAttempt(ctx, e.prepareCommand)
	switch {
	case e.request.Command == nil:
		e.cues = answer.Cues
		return nil, err
	case e.mayHaveEffect && errors.Is(err, packager.ErrTooManyCues):
		return nil, fmt.Errorf("an earlier attempt may take effect, and its repetition met a limit: %s", err.Error())
	case errors.Is(err, origin.ErrNotLive) || err != nil && !origin.IsRefusal(err):
		return nil, err
	}
	e.cues, e.refusal = answer.Cues, err
	if errors.Is(err, packager.ErrTooManyCues) || errors.Is(err, packager.ErrCueOrderUnknown) || answer.EventPosition == (media.Position{}) {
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
