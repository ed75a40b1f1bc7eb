package partlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
)

// ErrUnavailable is wrapped by the error of an Acquire that may succeed later or on another origin.
var ErrUnavailable = errors.New("the channel log is unavailable")

// ErrPending is wrapped by the error of an Acquire that waits only for etcd, which has answered lately, or for CPU time. Another origin
// would wait too, and its takeover would compete.
var ErrPending = fmt.Errorf("%w: etcd or the origin is slow", ErrUnavailable)

// ErrAtCapacity is wrapped by the error of an Acquire for a new broadcast that no known origin has capacity for.
var ErrAtCapacity = errors.New("the cluster is at capacity")

// ErrEnded is the result of an Acquire that continues a broadcast, once etcd has confirmed that there is none.
var ErrEnded = errors.New("the broadcast has ended")

// ErrTimedOut is ErrEnded for a broadcast that nobody asked to end.
var ErrTimedOut = fmt.Errorf("%w after the idle timeout", ErrEnded)

// ErrStaleChannel is the result of a StateSwap, and of the Acquire that needed it, if the channel's stream
// keys may have changed since the node read them.
var ErrStaleChannel = fmt.Errorf("%w: the origin does not have the channel's newest revision", ErrUnavailable)

// RemoteWriterError is the result of an Acquire when another origin is the writer and can commit.
type RemoteWriterError struct {
	NodeName string
	// IsDetour reports that the origin, which is in another region, need not be the writer. Unlike this one, it can reach or become it.
	IsDetour bool
}

func (e *RemoteWriterError) Error() string {
	if e.IsDetour {
		return fmt.Sprintf("the channel is served through origin %q in another region", e.NodeName)
	}
	return fmt.Sprintf("the channel's writer is origin %q", e.NodeName)
}

// ChannelMismatchError is the result of an Acquire when the log belongs to another channel of the same name. IDs are
// not ordered, so the caller checks which is current, and repeats the request with SupersededID.
type ChannelMismatchError struct {
	ChannelID uint64
}

func (e *ChannelMismatchError) Error() string {
	return fmt.Sprintf("the log belongs to the channel with ID %d", e.ChannelID)
}

// AcquireRequest asks for a channel's writer on behalf of an encoder.
type AcquireRequest struct {
	Channel   string
	ChannelID uint64
	// SupersededID is the ID of a deleted channel whose log may be replaced, or 0.
	SupersededID uint64
	// ChannelRevision is the etcd revision of the channel that authorized the encoder, or 0 for no condition.
	ChannelRevision int64
	// ContinuesBroadcast asks for ErrEnded instead of a new broadcast and, unless BroadcastID is 0, instead of any but that one.
	ContinuesBroadcast bool
	BroadcastID        media.TimelineID
	// NextEndSequence, unless it is 0, asks for ErrEnded instead of a new broadcast if State.EndSequence has reached it.
	// MayFollowTimeout exempts an end by the idle timeout, for a host that connected only after the last part.
	NextEndSequence  uint64
	MayFollowTimeout bool
	// ConnectionAge, unless it is 0, is the time since the host connected. It replaces a NextEndSequence that is 0 or too low.
	ConnectionAge time.Duration
	// StreamKeyIDs are the channel's keys. An end is exempt too if its broadcast used another, revoked key.
	StreamKeyIDs []string
	// IsEndRequest keeps ContinuesBroadcast from starting a broadcast after a restore.
	IsEndRequest bool
	// IsJoinOnly does the same for a backup encoder.
	IsJoinOnly bool
	// IsWaiting reports that the encoder has only waited for another one's broadcast. It may start the next if that was canceled.
	IsWaiting bool
}

// isEndedIn reports whether the request continues a broadcast that state shows to be over. After a restore, etcd knows
// of no broadcast at all, and the encoders that have outlasted the loss may start theirs again.
func (r AcquireRequest) isEndedIn(state State) bool {
	isOpen := state.IsOpen() && state.ChannelID == r.ChannelID
	if !isOpen && r.precedesEndOf(state) {
		return true
	}
	isSame := r.BroadcastID == 0 || r.BroadcastID == state.BroadcastID() || state.IsFirstBroadcast
	isContinued := isOpen && isSame || r.IsWaiting && state.EndReason == EndCanceled
	return r.ContinuesBroadcast && !isContinued && (r.IsEndRequest || r.IsJoinOnly || state.mayFollowBroadcast())
}

type acquisition struct {
	AcquireRequest
	arrivedAt time.Duration
	done      func(*Writer, error)
	// hasReadEnd reports that the request arrived with a NextEndSequence.
	hasReadEnd bool
}

// Acquire passes done a local writer that accepts records, after a takeover or on a new timeline if necessary.
// It fails after failureTimeout, but a takeover that has sealed stores continues.
// done may run before Acquire returns, and must not call the Node.
func (n *Node) Acquire(request AcquireRequest, done func(*Writer, error)) {
	c := n.channel(request.Channel)
	c.acquisitions = append(c.acquisitions, acquisition{request, n.readClock(), done, request.NextEndSequence != 0})
	c.activate()
	c.watchState()
	c.advance()
}

func (c *channel) answerAcquisitions() {
	for index := range c.acquisitions {
		if request := &c.acquisitions[index]; request.ConnectionAge > 0 && request.NextEndSequence <= c.state.EndSequence {
			request.NextEndSequence = max(request.NextEndSequence, c.findEndBefore(request.arrivedAt-request.ConnectionAge)+1)
		}
	}
	c.acquisitions = slices.DeleteFunc(c.acquisitions, c.tryToAnswer)
	if len(c.acquisitions) == 0 || c.takeover != nil || c.isReleasing {
		return
	}
	if !c.isLoaded {
		c.locateWriter()
		return
	}
	// A new timeline waits until the writer has recorded the end of the old one in etcd.
	if w, request := c.writer, c.findRequest(c.state); request != nil && (w == nil || w.ChannelID != request.ChannelID || c.state.IsEnded()) {
		c.startTakeover(CauseEncoder)
	}
}

// findRequest returns the first waiting request for which a generation may follow state, or nil.
func (c *channel) findRequest(state State) *acquisition {
	for index := range c.acquisitions {
		if !c.acquisitions[index].isEndedIn(state) {
			return &c.acquisitions[index]
		}
	}
	return nil
}

// findOldestChannelRevision returns the lowest ChannelRevision of the waiting requests, or 0.
func (c *channel) findOldestChannelRevision() (revision int64) {
	for _, request := range c.acquisitions {
		revision = min(cmp.Or(revision, request.ChannelRevision), request.ChannelRevision)
	}
	return revision
}

func (c *channel) tryToAnswer(request acquisition) (isAnswered bool) {
	w := c.writer
	isEnded, isConfirmed := c.isLoaded && request.isEndedIn(c.state), c.confirmationTime() > request.arrivedAt
	isWritable := w != nil && w.ChannelID == request.ChannelID && !w.isEndAppended() && !isEnded
	switch {
	case c.state.ChannelID != 0 && c.state.ChannelID != request.ChannelID && c.state.ChannelID != request.SupersededID:
		request.done(nil, &ChannelMismatchError{ChannelID: c.state.ChannelID})
	case c.isLoaded && !isEnded && !request.IsEndRequest && c.node.areDisksFull() && !c.node.isEvacuating():
		request.done(nil, errDisksFull)
	case c.node.isRegionCutOff() && (!isWritable || w.isStalled()):
		request.done(nil, c.node.describeCutOff())
	case isWritable && w.isStalled() && c.node.isEvacuating():
		request.done(nil, c.evacuate())
	case isWritable && w.isStalled():
		request.done(nil, fmt.Errorf("%w: the local writer of %q cannot commit", ErrUnavailable, c.name))
	case isWritable && (!w.isSuspended || request.IsEndRequest):
		request.done(w, nil)
	case isEnded && c.awaitsEndClock(request):
		request.done(nil, fmt.Errorf("%w: origin %q has not measured the clock of the last end", ErrUnavailable, c.node.self.Name))
	case isEnded && isConfirmed && request.isTimedOutIn(c.state):
		request.done(nil, ErrTimedOut)
	case isEnded && isConfirmed:
		request.done(nil, ErrEnded)
	case c.node.readClock()-request.arrivedAt >= failureTimeout:
		reason := ErrUnavailable
		if c.isWaitingForCPU() {
			reason = ErrOverloaded
		} else if c.isTakeoverPending() {
			reason = ErrPending
		}
		request.done(nil, fmt.Errorf("%w: the takeover of %q did not finish in %v", reason, c.name, failureTimeout))
	case isEnded: // The observed state may predate the request's broadcast.
		c.node.environment.RequestStateConfirmation()
		return false
	case c.node.isNewlyPartitioned() && !c.node.isEvacuating(): // It can neither forward nor take over, and the encoder's next origin may reach a working writer.
		c.node.environment.RequestStateConfirmation()
		request.done(nil, fmt.Errorf("%w: origin %q reaches no origin in another zone", ErrUnavailable, c.node.self.Name))
	default:
		return false
	}
	return true
}

// isTakeoverPending reports whether another origin would be no faster. A takeover from another region cancels itself if it makes no progress.
func (c *channel) isTakeoverPending() bool {
	t := c.takeover
	isWaitingForQueues := t != nil && t.isWriterUnavailable && c.writer == nil && c.node.saturation.delay >= busyDelay
	isWaitingForRead := t != nil && t.isWriterUnavailable && t.reports == nil && t.replacesIntentWithRead() && !t.maySkipIntent()
	return t != nil && t.isDistant() || c.node.areStatesFresh() && (!c.isLoaded || !c.canPropose() || isWaitingForQueues || isWaitingForRead)
}

// cancelTakeover ends a takeover that has changed nothing, and fails the requests that wait for it.
func (c *channel) cancelTakeover(reason error) {
	c.failAcquisitions(reason)
	c.takeover = nil
}

func (c *channel) failAcquisitions(reason error) {
	for _, request := range c.acquisitions {
		request.done(nil, reason)
	}
	c.acquisitions = nil
}

// requestedChannelID returns the ID of the channel that the next generation must belong to.
func (c *channel) requestedChannelID() uint64 {
	if request := c.findRequest(c.state); request != nil {
		return request.ChannelID
	}
	return c.state.ChannelID
}

// checkAdmission returns nil if the node may start another broadcast. The takeover of a running one is never refused.
func (n *Node) checkAdmission() error {
	writerCount := n.load.WriterCount
	for _, c := range n.activeChannels {
		if c.takeover != nil && c.takeover.isAdmitted {
			writerCount++
		}
	}
	hasCapacity := func(p *peer) bool {
		return n.isResponsive(p) && p.health <= HealthDegraded && p.load.WriterCount*copyCount < p.capacity
	}
	switch {
	case !n.config.HasAdmissionControl:
		return nil
	case n.shedding.suspendedCount > 0 && slices.ContainsFunc(n.peers, func(p *peer) bool { return hasCapacity(p) && p.cpuState == cpuSpare }):
		return fmt.Errorf("%w: origin %q lacks CPU time", ErrUnavailable, n.self.Name)
	case writerCount*copyCount < n.config.Capacity && (n.cpuState != cpuSpare || !n.congestion.slowCommits.hasLasted(ProgressTimeout, n.readClock())):
		return nil
	case slices.ContainsFunc(n.peers, hasCapacity) || writerCount*copyCount < n.config.Capacity:
		return fmt.Errorf("%w: origin %q is full or overloaded with %d broadcasts", ErrUnavailable, n.self.Name, writerCount)
	}
	return fmt.Errorf("%w: origin %q writes %d broadcasts, half of its --store-capacity, and its peers are full too",
		ErrAtCapacity, n.self.Name, writerCount)
}
