package origin

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
)

const (
	// maxUncommittedCount is the number of uncommitted records at which a broadcast stops taking frames.
	maxUncommittedCount = 64
	// maxClusterDelay is the delay of a commit, or of the loss timer, from which the cluster and not the host is taken to have
	// held frames back. The process's sockets may then hold the missing frames.
	maxClusterDelay = 250 * time.Millisecond
	// maxTimerDuration makes the timer late by maxClusterDelay in any pause that is long enough to cause a gap.
	maxTimerDuration = packager.LossTimeout - media.PartTarget - 2*maxClusterDelay
)

var errBroadcastStopped = errors.New("this origin has stopped writing the channel")

// uncommittedRecord is a record between the packager and its commit.
type uncommittedRecord struct {
	packager.Output
	// readyTime is the arrival time of the record's last frame.
	readyTime time.Time
}

// fairMutex is a channel of capacity 1. Its waiters proceed in order, so a backlog of frames does not starve commits.
type fairMutex chan struct{}

func (m fairMutex) Lock()   { m <- struct{}{} }
func (m fairMutex) Unlock() { <-m }

// broadcast writes one timeline of one channel. The mutex guards the fields after it.
type broadcast struct {
	service *Service
	writer  *replication.Writer
	logger  *slog.Logger
	// startTime is read once, and time adds monotonic time to it, so a step of the wall clock changes nothing.
	startTime           time.Time
	authorizationChecks chan struct{}
	audience            audienceState
	health              health

	mutex fairMutex
	// hasRoom is signalled when uncommitted has shrunk, or isStopped is set.
	hasRoom   sync.Cond
	isStopped bool
	timer     *time.Timer
	// armedDeadline is the time for which timer is armed, or zero.
	armedDeadline time.Time
	packager      *packager.Packager
	session       encoderSession
	path          encoderPath
	hostSession   media.HostSession
	standby       standbySession
	lagReference  lagReference
	placement     placement
	// progressTime is when the newest part was emitted or, if that is later, when its encoder reached this writer.
	progressTime time.Time
	// clusterDelayEndTime is the last time at which the cluster may have held the encoder's frames back.
	clusterDelayEndTime time.Time
	// streamKeyID names the key of the broadcast's newest encoder.
	streamKeyID string
	// isKeyUnconfirmed reports that a new timeline has only etcd's streamKeyID, which a lost record may still correct.
	isKeyUnconfirmed bool
	// unrecordedRungs follows the channel's settings, and outlasts its deletion.
	unrecordedRungs media.RungSet
	// source is the newest one that the writer has been given.
	source media.Source
	// uncommitted is in log order. Its first appendedCount records are in the writer.
	uncommitted   []uncommittedRecord
	appendedCount int
	// committed is the progress of the last committed record.
	committed packager.Progress
	// waiters are checked after each commit, and removed when they return true.
	waiters     []func() bool
	cueLimiters cueLimiters
	// loadedCueIDs is nil unless the packager awaits the IDs that earlier writers have used.
	loadedCueIDs <-chan []metadata.Entry[struct{}]
	// hasMarks reports that an encoder has sent a cue. etcd's use of its quota is then followed, to be known at the next one.
	hasMarks bool
	// releaseTime is when the writer of an ended or unstarted broadcast is released.
	releaseTime    time.Time
	isEndCommitted bool
	isUnlisted     bool
	isSuspended    bool
	// retention is the time from the commit of the end to that of the playlists, and from there to the release.
	retention time.Duration
}

func newBroadcast(service *Service, writer *replication.Writer) (*broadcast, error) {
	now := time.Now()
	config := packager.Config{Last: writer.Last, FirstSequence: writer.FirstSequence, IdleTimeout: service.config.IdleTimeout}
	config.InheritedCues, config.InheritedLadder, config.FirstDiscontinuityCount = writer.Cues, writer.Ladder, writer.FirstDiscontinuityCount
	config.MaxBitrate, config.FencedDuration = service.config.MaxChannelBitrate, writer.FencedDuration
	config.FindLostRecord, config.WasHostAway, config.InheritedSource = writer.NewestLoaded, writer.IsHostAway, writer.Source
	config.ListLostRecords = writer.ListLostRecords
	config.InheritedCaptions, config.InheritedCaptionPosition, config.PreviousEndSequence = writer.Captions, writer.GetCaptionPosition(), writer.EndSequence
	config.MaxFirstFrameAge = partlog.StateRetention // An older frame may precede an end that etcd no longer has.
	config.Clocks = packager.WriterClocks{NodeName: service.config.Self.Name, Offsets: writer.ClockOffsets, ReadStep: func() time.Duration {
		current := time.Now()
		return current.Round(0).Sub(now) - current.Sub(now) // Round removes the monotonic reading.
	}}
	config.Clocks.BootID, config.Clocks.FindZeroTime = service.config.Self.BootID, func(bootID uint64) (time.Time, time.Duration) {
		return writer.ProcessClocks[bootID].ZeroTime, writer.ProcessClocks[bootID].MaxError
	}
	resumed, err := packager.New(config, now)
	if err != nil {
		return nil, err
	}
	if writer.Last == nil {
		resumed.SetRecentCueIDs(writer.RecentCueIDs)
	}
	b := &broadcast{
		service:             service,
		writer:              writer,
		logger:              service.config.Logger.With("channel", writer.Channel, "timeline", writer.Timeline.String()),
		startTime:           now,
		timer:               time.NewTimer(math.MaxInt64),
		authorizationChecks: make(chan struct{}, 1),
		packager:            resumed,
		path:                encoderPath{inputTime: now},
		progressTime:        now.Add(-writer.FencedDuration),
		streamKeyID:         cmp.Or(resumed.Progress().StreamKeyID, writer.StreamKeyID), // etcd may be behind the log.
		source:              writer.Source,
		committed:           resumed.Progress(),
		cueLimiters:         newCueLimiters(),
		retention:           media.Retention + media.MaxListingDelay,
		releaseTime:         now.Add(config.IdleTimeout),
	}
	b.health.lastFrameTime, b.isKeyUnconfirmed = now, resumed.IsEmpty() && resumed.HasStarted()
	if resumed.IsEnded() {
		b.isEndCommitted, b.isUnlisted, b.releaseTime = true, writer.Phase == partlog.PhaseUnlisted, now.Add(b.retention)
	} else if writer.Last != nil && writer.Last.Kind == media.KindPart {
		// The predecessor's encoder is on its way here, and keeps its priority over a second one.
		b.session.activityTime = now
	}
	b.mutex = make(fairMutex, 1)
	b.hasRoom.L = b.mutex
	b.mutex.Lock() // No call may precede start.
	return b, nil
}

func (b *broadcast) time() time.Time { return b.startTime.Add(time.Since(b.startTime)) }

// start requires the mutex.
func (b *broadcast) start() {
	b.logger.Info("broadcast started", "is_takeover", b.writer.Last != nil)
	b.startLoadingUsedCueIDs()
	b.inheritHostSession()
	if b.streamKeyID != b.writer.StreamKeyID {
		b.writer.SetStreamKeyID(b.streamKeyID)
	}
	b.requestAuthorizationCheck()
}

// run handles the events of the writer and of the timer. It takes over the mutex, which newBroadcast has locked.
func (b *broadcast) run() {
	defer b.timer.Stop()
	for b.start(); ; {
		b.endEvent()
		select {
		case header := <-b.writer.Committed():
			b.mutex.Lock()
			b.handleCommit(header)
		case <-b.timer.C:
			b.mutex.Lock()
			b.handleTimer(b.armedDeadline)
			b.armedDeadline = time.Time{}
		case <-b.authorizationChecks:
			b.mutex.Lock()
			b.checkAuthorization()
			b.moveToItsRegion(b.time())
		case <-b.writer.Stalled():
			b.mutex.Lock()
			b.handleStall(b.time())
		case <-b.writer.SuspensionChanges():
			b.mutex.Lock()
			b.handleSuspension(b.time())
		case <-b.writer.Done():
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.refuseEncoder(b.newStopRefusal())
			b.refuseStandby(native.GetRefusal(errBroadcastStopped))
			b.logger.Info("broadcast stopped", "cause", b.writer.Err())
			b.isStopped = true
			b.hasRoom.Broadcast()
			return
		}
	}
}

// endEvent appends the records of an event, arms the timer, and releases the mutex.
func (b *broadcast) endEvent() {
	defer b.mutex.Unlock()
	now := b.time()
	b.appendRecords(now)
	if b.standby.conn != nil && b.isOver() {
		b.refuseStandby(native.GetRefusal(errBroadcastStopped)) // Its next attempt gets ReasonEnded once etcd has the end.
	}
	// The deadline moves later with every part. Rearming only for an earlier one saves that timer operation.
	if deadline := b.deadline(); !deadline.IsZero() && (b.armedDeadline.IsZero() || deadline.Before(b.armedDeadline)) {
		duration := min(deadline.Sub(now), wait.Align(maxTimerDuration-wait.AlignmentInterval))
		b.timer.Reset(duration)
		b.armedDeadline = now.Add(duration)
	}
}

// call runs function as one event of the broadcast, on the caller's goroutine, and returns its result.
func (b *broadcast) call(function func() error) error {
	if b.mutex.Lock(); b.isStopped {
		b.mutex.Unlock()
		return errBroadcastStopped
	}
	defer b.endEvent()
	return function()
}

// deadline returns the time of the next gap or of the release, or zero. No gap is due while a record awaits its
// commit: a writer that cannot commit disconnects its encoder, and the frames that it then lacks are not lost.
func (b *broadcast) deadline() time.Time {
	switch {
	case len(b.uncommitted) > 0 || b.releaseTime.IsZero() || b.isSuspended:
		return time.Time{}
	case !b.packager.HasStarted() && b.session.conn == nil:
		// An encoder that was refused as busy gets the time to retry.
		return b.startTime.Add(max(b.session.activityTime.Add(sessionTimeout).Sub(b.startTime), 0) + packager.LossTimeout)
	case !b.packager.HasStarted() || b.packager.IsEnded():
		return b.releaseTime
	default:
		return b.packager.Deadline()
	}
}

// handleTimer takes the time for which the timer was armed, or zero.
func (b *broadcast) handleTimer(dueTime time.Time) {
	now := b.time()
	if !dueTime.IsZero() && now.Sub(dueTime) > maxClusterDelay {
		b.recordClusterDelay(now)
	}
	switch deadline := b.deadline(); {
	case deadline.IsZero() || now.Before(deadline):
	case b.isEndCommitted && !b.isUnlisted && b.retention != deletedRetention:
		// An edge may have listed a part for the first time just now.
		b.isUnlisted, b.releaseTime = true, now.Add(b.retention)
		b.writer.MarkUnlisted()
	case !b.packager.HasStarted() && b.session.conn == nil:
		b.writer.MarkCanceled()
		b.releaseWriter()
	case !b.packager.HasStarted() || b.packager.IsEnded():
		b.refuseEncoder(b.newIdleRefusal())
		b.releaseWriter()
	case b.postponeLossIfHeld(now):
	default:
		b.packager.Tick(now)
		if b.packager.IsEnded() {
			b.writer.MarkTimedOut()
			refusal := b.newIdleRefusal()
			// An ingest node starts a session only with frames, so one that has sent none may start another.
			if conn := b.session.conn; conn != nil && conn.Hello.HasDates && now.Sub(b.session.activityTime) >= sessionTimeout {
				refusal.Reason = native.ReasonTimedOut
			}
			b.refuseEncoder(refusal)
		}
	}
}

// newIdleRefusal is final. An encoder that reconnected would replace the ended playlist with an empty timeline.
func (b *broadcast) newIdleRefusal() *native.Refusal {
	return native.NewRefusal(native.ReasonEnded,
		"no video that starts with a keyframe arrived within the idle timeout of %v", b.service.config.IdleTimeout)
}

func (b *broadcast) releaseWriter() {
	b.releaseTime = time.Time{}
	b.writer.Release()
}

// isOver reports whether the broadcast has been ended, or released before its first record.
func (b *broadcast) isOver() bool {
	return b.packager.IsEnded() || b.releaseTime.IsZero()
}

// endBroadcast ends the timeline, and tells the encoder why.
func (b *broadcast) endBroadcast(cause *native.Refusal) {
	b.refuseEncoder(cause)
	if b.isOver() {
		return
	}
	b.logger.Info("ending the broadcast", "cause", cause.Message)
	b.endTimeline()
}

// endTimeline appends the end, or releases a broadcast that never had a record.
func (b *broadcast) endTimeline() {
	if b.packager.End(b.time()); !b.packager.HasStarted() {
		b.releaseWriter()
	}
}

// appendRecords takes the packager's new records, and appends as many as the writer accepts.
func (b *broadcast) appendRecords(readyTime time.Time) {
	if source := b.packager.GetSource(); source.EncoderID != b.source.EncoderID || source.FirstSequence != b.source.FirstSequence {
		if b.packager.Progress().SessionID != 0 {
			source.Clock = b.packager.DescribeDateClock()
		}
		b.source = source
		b.writer.SetSource(source)
	}
	for _, output := range b.packager.TakeOutputs() {
		if b.inheritHostSession(); output.Record.Kind == media.KindPart {
			b.progressTime = readyTime
		}
		if output.Record.Part == 0 {
			b.describeForRecording(&output.Record.Header)
		}
		output.Record.IsHeldByCluster = readyTime.Add(-output.Record.SourceDelay).Before(b.clusterDelayEndTime)
		if output.Record.HostSession = b.hostSession; len(b.uncommitted) == 0 {
			b.health.setOldestUncommittedTime(readyTime)
		}
		b.uncommitted = append(b.uncommitted, uncommittedRecord{Output: output, readyTime: readyTime})
	}
	// After a full backlog the next commit retries, and after any other error the writer is done.
	for b.appendedCount < len(b.uncommitted) && b.writer.Append(b.uncommitted[b.appendedCount].Record) == nil {
		b.appendedCount++
	}
}

func (b *broadcast) handleCommit(header *media.Header) {
	now, record := b.time(), b.uncommitted[0]
	b.uncommitted, b.appendedCount = slices.Delete(b.uncommitted, 0, 1), b.appendedCount-1
	b.service.metrics.droppedFrameCount.Add(float64(record.DroppedFrameCount - b.committed.DroppedFrameCount))
	b.committed = record.Progress
	b.hasRoom.Broadcast()

	delay := now.Sub(record.readyTime)
	b.service.metrics.recordCommit(header, delay)
	var oldestUncommittedTime time.Time
	if len(b.uncommitted) > 0 {
		oldestUncommittedTime = b.uncommitted[0].readyTime
	}
	b.health.recordCommit(header, delay, oldestUncommittedTime)
	if delay > maxClusterDelay {
		b.recordClusterDelay(now)
	}
	if header.Kind == media.KindEnd {
		b.isEndCommitted, b.releaseTime = true, now.Add(b.retention)
	}
	if b.hasMarks = b.hasMarks || b.packager.HasWaitingMarks(); b.hasMarks {
		b.service.etcdSpace.RequestRead()
		b.retryMarks(now)
	}
	b.confirmStreamKey()
	b.moveToItsRegion(now)
	b.acknowledgeRecord(header, record.Progress, delay)
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter func() bool) bool { return waiter() })
}
