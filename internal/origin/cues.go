package origin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
)

// Every revision of a cue is stored in etcd and becomes a webhook, so their rate per channel is limited.
const (
	cueStartsPerSecond = 2
	cueStartBurst      = 16
	// An auction's 20 updates a second leave room to catch up after a pause.
	cueUpdatesPerSecond = 25
	cueUpdateBurst      = 50
	// maxUnrecordedSize bounds the bytes of the events that each record carries while etcd is unavailable, and
	// eventOverhead is about those of an event without its cue's text.
	maxUnrecordedSize = 64 << 10
	eventOverhead     = 64
)

// refusalCauses are the errors that a repeated command would get again. A reply names one by its index.
var refusalCauses = []error{
	ErrNotLive, packager.ErrTooManyCues, packager.ErrCueConflict, packager.ErrCueNotRunning, packager.ErrCueDateRange, packager.ErrCueOrderUnknown,
	packager.ErrTooManyCaptions, packager.ErrCaptionDateRange, packager.ErrCaptionConflict, packager.ErrCueOutcomeUnknown, packager.ErrCueChangeDelayed,
}

// CueRequest is a request to a channel's writer.
type CueRequest struct {
	Channel string `json:"channel"`
	// ChannelID and BroadcastID, unless they are 0, must be the writer's. It answers ErrNotLive otherwise.
	ChannelID   uint64           `json:"channel_id,omitempty"`
	BroadcastID media.TimelineID `json:"broadcast_id,omitempty"`
	// Command and Caption are nil in a request for the running cues.
	Command *packager.CueCommand     `json:"command,omitempty"`
	Caption *packager.CaptionCommand `json:"caption,omitempty"`
	// ExceededLimit, unless it is empty, is the reason to refuse a command that would add a revision.
	ExceededLimit string `json:"exceeded_limit,omitempty"`
	// Arrival is the result of CueClient.RegisterArrival for Command. If it is nil, the request arrives when it is sent.
	Arrival *CueArrival `json:"-"`
}

// CueAnswer is a writer's answer to a CueRequest, which it may have refused.
type CueAnswer struct {
	// Cues holds the newest revision of the command's cue, or all running cues.
	Cues        []media.Cue      `json:"cues,omitempty"`
	BroadcastID media.TimelineID `json:"broadcast_id,omitempty"`
	// Caption is the request's, with its actual start date and language.
	Caption *packager.CaptionCommand `json:"caption,omitempty"`
	// IsCaptionPending reports that etcd may lack Caption, so that it is only as durable as the media.
	IsCaptionPending bool `json:"caption_pending,omitempty"`
	// The answer to a command is certain once etcd has the events of Timeline up to EventPosition, which is zero if
	// the writer knows that it has.
	Timeline      media.TimelineID `json:"timeline,omitempty"`
	EventPosition media.Position   `json:"event_position,omitzero"`
}

// cueLimiters has a channel's rate limits.
type cueLimiters struct{ starts, updates, captions *rate.Limiter }

func newCueLimiters() cueLimiters {
	return cueLimiters{rate.NewLimiter(cueStartsPerSecond, cueStartBurst), rate.NewLimiter(cueUpdatesPerSecond, cueUpdateBurst), rate.NewLimiter(captionsPerSecond, captionBurst)}
}

type cueError struct {
	Message string `json:"message"`
	// CauseIndex is -1 for a temporary error.
	CauseIndex    int  `json:"cause_index"`
	IsUncommitted bool `json:"uncommitted,omitempty"`
}

func (e *cueError) Error() string { return e.Message }

func (e *cueError) Is(target error) bool {
	return e.IsUncommitted && errors.Is(target, ErrUncommitted) || e.CauseIndex >= 0 && e.CauseIndex == slices.Index(refusalCauses, target)
}

func findRefusalCause(err error) int {
	return slices.IndexFunc(refusalCauses, func(cause error) bool { return errors.Is(err, cause) })
}

// IsRefusal reports whether err is a writer's final answer to a command of a Client.
func IsRefusal(err error) bool { return findRefusalCause(err) >= 0 }

// startCueRequest queues a request's command for the next record, and returns the function that awaits the answer.
func (s *Service) startCueRequest(request CueRequest, arrival timeRange) (waitForAnswer func() (CueAnswer, error)) {
	broadcast := s.findBroadcast(request.Channel)
	if broadcast == nil {
		return func() (CueAnswer, error) { return CueAnswer{}, errBroadcastStopped }
	}
	if request.Caption != nil {
		return func() (CueAnswer, error) { return broadcast.runCaptionRequest(request) }
	}
	var result *packager.CueResult
	waitUntilCommitted := broadcast.startCommand(func() (err error) {
		result, err = broadcast.submitCueRequest(request, arrival)
		return err
	}, func() bool { return result.IsDecided && broadcast.isCommitted(result.Position) })
	return func() (CueAnswer, error) {
		err := waitUntilCommitted()
		if request.Command == nil && errors.Is(err, ErrNotLive) {
			err = cmp.Or(broadcast.confirmWriter(), err)
		}
		if err != nil {
			return CueAnswer{}, err
		}
		return broadcast.buildCueAnswer(request, result)
	}
}

// recordRequestDelay reports that a control node which has used a channel has lost its connection.
func (s *Service) recordRequestDelay(channelName string) {
	if broadcast := s.findBroadcast(channelName); broadcast != nil {
		_ = broadcast.call(func() error { // The successor of a stopped writer awaits requests anyway.
			broadcast.packager.RecordRequestDelay(broadcast.time())
			return nil
		})
	}
}

// buildCueAnswer takes a result whose record is committed.
func (b *broadcast) buildCueAnswer(request CueRequest, result *packager.CueResult) (CueAnswer, error) {
	answer := CueAnswer{Cues: slices.Clone(result.Cues), BroadcastID: b.getBroadcastID(), Timeline: b.writer.Timeline}
	for index := range answer.Cues {
		answer.Cues[index].Tracking = media.CueTracking{}
	}
	for _, event := range b.writer.ListUnrecordedEvents() {
		if request.Command != nil && event.Cue.ID == request.Command.ID && !result.Position.IsBefore(event.Position) {
			answer.EventPosition = event.Position
		}
	}
	if answer.EventPosition == (media.Position{}) { // The answer will not be compared with etcd.
		return answer, cmp.Or(b.confirmWriter(), result.Err)
	}
	return answer, result.Err
}

func (b *broadcast) getBroadcastID() media.TimelineID {
	return b.writer.BroadcastID()
}

// confirmWriter runs a read barrier, which proves that no other writer has replaced this one.
func (b *broadcast) confirmWriter() error {
	statuses := make(chan partlog.BarrierStatus, 1)
	b.service.config.Replication.Confirm([]string{b.writer.Channel}, func(_ string, confirmation partlog.Confirmation) {
		statuses <- confirmation.Status
	})
	select {
	case status := <-statuses:
		if status == partlog.BarrierConfirmed && b.writer.Err() == nil {
			return nil
		}
	case <-time.After(commandTimeout):
	}
	return errors.New("this origin cannot confirm that it still writes the channel")
}

// submitCueRequest requires the mutex.
func (b *broadcast) submitCueRequest(request CueRequest, arrival timeRange) (*packager.CueResult, error) {
	if err := b.checkAddressee(request); err != nil {
		return nil, err
	}
	if b.isSuspended && (request.Command == nil || request.Command.Action != packager.CueEnd) {
		return nil, errors.New(errSuspended.Message) // No record or barrier would decide the request.
	}
	now := b.time()
	if request.Command == nil {
		return b.packager.ListRunningCues(now), nil
	}
	command := *request.Command
	command.RequestAge, command.AgeUncertainty = now.Sub(arrival.latest), arrival.measureWidth()
	if b.packager.WouldAddCue(command, now) {
		if request.ExceededLimit != "" {
			return nil, fmt.Errorf("%w: %s", packager.ErrTooManyCues, request.ExceededLimit)
		}
		if err := b.admitCueRevision(command.Action, now); err != nil {
			return nil, err
		}
	}
	return b.packager.AddCueCommand(command, now)
}

// checkAddressee returns nil if the broadcast is the one that request names, is live, and has a record.
func (b *broadcast) checkAddressee(request CueRequest) error {
	switch {
	case request.ChannelID != 0 && request.ChannelID != b.writer.ChannelID,
		request.BroadcastID != 0 && request.BroadcastID != b.getBroadcastID(),
		b.packager.IsEnded(), !b.packager.HasStarted():
		return ErrNotLive
	case b.packager.IsEmpty():
		return errors.New("the broadcast's new timeline has no record yet")
	}
	return nil
}

// isCommitted takes the position of a record that the packager has emitted.
func (b *broadcast) isCommitted(position media.Position) bool {
	return len(b.uncommitted) == 0 || position.IsBefore(b.uncommitted[0].Record.Position)
}

// admitCueRevision returns nil if a cue may start or change now. An end needs no admission.
func (b *broadcast) admitCueRevision(action packager.CueAction, now time.Time) error {
	size := 0
	for _, event := range b.writer.ListUnrecordedEvents() {
		size += eventOverhead + event.Cue.MeasureText()
	}
	if size > maxUnrecordedSize {
		return fmt.Errorf("%w: etcd has not recorded %d bytes of earlier changes, limit %d", packager.ErrTooManyCues, size, maxUnrecordedSize)
	}
	limiter, actionName := b.cueLimiters.starts, "starts"
	if action == packager.CueUpdate {
		limiter, actionName = b.cueLimiters.updates, "updates"
	}
	if !limiter.AllowN(now, 1) {
		return fmt.Errorf("%w: the limit is %v %s per second, in bursts of %d", packager.ErrTooManyCues, limiter.Limit(), actionName, limiter.Burst())
	}
	return nil
}
