package origin

import (
	"errors"
	"fmt"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
)

const (
	// sessionTimeout is the time without a frame after which a session gives way to another one.
	sessionTimeout = time.Second
)

var (
	errReplaced    = native.NewRefusal(native.ReasonBusy, "another encoder took the channel while this one was silent")
	errEndedByHost = native.NewRefusal(native.ReasonEnded, "the host ended the broadcast")
	// errEncoderExpected is not ReasonBusy, because the expected encoder may no longer exist.
	errEncoderExpected = native.NewRefusal(native.ReasonUnavailable, "the channel's new writer is waiting for the previous writer's encoder")
)

// encoderSession is a broadcast's view of its newest encoder session.
type encoderSession struct {
	// conn is nil while the session has no connection.
	conn    *native.EncoderConn
	attempt uint64
	// successorAddress is the last one that conn has been sent.
	successorAddress string
	// activityTime is when the session started or last delivered a frame that is not stale.
	activityTime time.Time
	// changesFormat reports that the finishing session's encoder starts another.
	isFinishing, changesFormat bool
	encoderID                  uint64
	// nextEntry follows the last entry that this broadcast has received.
	nextEntry uint64
	history   fingerprintHistory
}

type encoderInput struct {
	native.Input
	conn        *native.EncoderConn
	arrivalTime time.Time
	// err ends the connection's input.
	err error
}

// serveEncoder packages the connection's input on its own goroutine.
func (b *broadcast) serveEncoder(conn *native.EncoderConn) error {
	if conn.Hello.HostSession.EndCause != "" {
		return b.serveSessionEnd(conn)
	}
	if err := b.call(func() error { return b.attachEncoder(conn) }); err != nil {
		return err
	}
	for {
		input, err := conn.Receive()
		arrivalTime := b.time()
		if err := b.call(func() error {
			for len(b.uncommitted) >= maxUncommittedCount && !b.isStopped {
				b.hasRoom.Wait()
			}
			b.handleInput(&encoderInput{Input: input, conn: conn, arrivalTime: arrivalTime, err: err})
			return nil
		}); err != nil {
			return err
		}
		if _, isRefusal := errors.AsType[*native.Refusal](err); isRefusal {
			return err
		} else if err != nil {
			return nil //nolint:nilerr // A closed connection is how a session's connection normally ends.
		}
	}
}

func (b *broadcast) attachEncoder(conn *native.EncoderConn) error {
	hello, now := &conn.Hello, b.time()
	switch {
	case b.isOver():
		return errBroadcastStopped
	case b.findRevocation(metadata.NewStreamKey(hello.StreamKey).ID()) != nil:
		return errKeyNotCached
	case b.mustStandBy(hello):
		return b.attachStandby(conn, now)
	}
	isResumed := b.packager.Progress().SessionID == hello.SessionID
	if err := b.checkAdmission(hello, isResumed, now); err != nil {
		return err
	}
	if hello.IsEndRequest {
		b.endBroadcast(errEndedByHost)
		return errBroadcastStopped // The next attempt gets ReasonEnded once etcd has the end.
	}
	if isResumed {
		b.refuseEncoder(native.NewRefusal(native.ReasonUnavailable, "connection attempt %d replaced this one", hello.Attempt))
	} else if err := b.startSession(hello, now); err != nil {
		return err
	}
	b.packager.RecordAcceptance(hello.Date, conn.MeasureHelloDelay(), now)
	b.acceptEncoder(conn, isResumed)
	return nil
}

// startSession replaces the current session. It returns a *native.Refusal if hello has an invalid format.
func (b *broadcast) startSession(hello *native.Hello, now time.Time) error {
	correction := b.packager.FindDelayCorrection(hello.EncoderID)
	if err := b.packager.StartSession(hello.SessionID, hello.Format, now); err != nil {
		return native.NewRefusal(native.ReasonInvalidInput, "%v", err)
	}
	b.packager.SetDelayCorrection(correction)
	b.appendRecords(now) // The last parts of the previous session name its host.
	b.refuseEncoder(errReplaced)
	b.session = encoderSession{activityTime: now}
	b.health.restartIntervals(now)
	return nil
}

// acceptEncoder makes conn the connection of the current session.
func (b *broadcast) acceptEncoder(conn *native.EncoderConn, isResumed bool) {
	hello := &conn.Hello
	if !isResumed || b.session.attempt == 0 {
		b.progressTime = b.time()
	}
	b.session.conn, b.session.attempt, b.path.conn = conn, hello.Attempt, conn
	b.session.successorAddress = ""
	b.recordStreamKey(hello.StreamKey)
	b.packager.SetEncoder(hello.EncoderID, b.streamKeyID)
	b.session.isFinishing, b.session.changesFormat, b.session.encoderID = false, false, hello.EncoderID
	b.health.setHasEncoder(true)
	hostSession := hello.HostSession
	hostSession.EncoderID, hostSession.IsBackup, hostSession.Region = hello.EncoderID, hello.IsBackup, hello.HostRegion
	b.setHostSession(hostSession)

	acceptance := native.Acceptance{
		// The encoder may have missed the acceptance that started its session here, and must still not repeat its entries.
		IsResumed:     isResumed && (hello.CommittedSequence == 0 || b.packager.Progress().NextEntry > 0),
		BroadcastID:   b.writer.BroadcastID(),
		ResumeEntry:   b.session.nextEntry,
		IsLossMarked:  b.packager.IsLossMarked(),
		WriterAddress: native.SelectWriterAddress(b.service.config.Self),
	}
	if b.committed.SessionID == hello.SessionID {
		acceptance.NextEntry = b.committed.NextEntry
	}
	conn.Accept(acceptance)
	b.logger.Info("encoder connected", "session", fmt.Sprintf("%016x", hello.SessionID), "attempt", hello.Attempt,
		"is_resumed", isResumed, "is_forwarded", conn.IsForwarded, "rung_count", len(hello.Format.Video))
}

func (b *broadcast) checkAdmission(hello *native.Hello, isResumed bool, now time.Time) error {
	switch {
	case hello.IsEndRequest && !hello.IsBackup && b.hostSession.IsBackup: // A backup does not keep the host from ending the show.
	case isResumed && !b.packager.HasFormat(&hello.Format):
		return native.NewRefusal(native.ReasonInvalidInput, "session %d changed its format", hello.SessionID)
	case isResumed && hello.Attempt <= b.session.attempt:
		return native.NewRefusal(native.ReasonUnavailable,
			"connection attempt %d arrived after attempt %d", hello.Attempt, b.session.attempt)
	case (!isResumed || b.packager.IsSessionStale()) && b.packager.IsSuperseded(hello.EncoderID, hello.CommittedSequence):
		return errReplaced
	case isResumed:
	case now.Sub(b.session.activityTime) >= sessionTimeout, b.session.changesFormat && hello.EncoderID == b.session.encoderID:
	case b.session.attempt == 0:
		return errEncoderExpected
	default:
		return native.NewRefusal(native.ReasonBusy, "another encoder is publishing to channel %q", hello.Channel)
	}
	return nil
}

// refuseEncoder disconnects the current encoder, if there is one.
func (b *broadcast) refuseEncoder(refusal *native.Refusal) {
	if conn := b.detachEncoder(); conn != nil {
		b.path.conn = nil
		conn.Refuse(refusal)
		b.service.RecordRefusal(b.writer.Channel, refusal)
	}
}

func (b *broadcast) detachEncoder() *native.EncoderConn {
	conn := b.session.conn
	b.session.conn = nil
	b.health.setHasEncoder(false)
	return conn
}

func (b *broadcast) handleInput(input *encoderInput) {
	switch {
	case input.conn == b.standby.conn:
		b.handleStandbyInput(input)
	case input.conn != b.session.conn, input.Offer != nil: // An offer may have crossed the acceptance.
	case input.err != nil:
		b.logger.Info("encoder disconnected", "error", input.err)
		if _, isInvalid := errors.AsType[*native.Refusal](input.err); isInvalid {
			b.recordSessionEnd(input.conn.Hello.EncoderID, media.SessionInvalidInput)
		} else if errors.Is(input.err, native.ErrHostLeft) {
			b.recordSessionEnd(input.conn.Hello.EncoderID, media.SessionHostLeft)
		}
		b.detachEncoder()
	case b.packager.IsEmpty() && b.packager.IsSuperseded(input.conn.Hello.EncoderID, input.conn.Hello.CommittedSequence):
		b.refuseEncoder(errReplaced) // The lost timeline's records were loaded after the admission.
		b.session.activityTime = time.Time{}
	case input.IsFinish:
		b.finishSession(&input.Input)
	default:
		if err := b.addBatch(&input.Batch, input.arrivalTime); err != nil {
			b.recordSessionEnd(input.conn.Hello.EncoderID, media.SessionInvalidInput)
			b.refuseEncoder(native.NewRefusal(native.ReasonInvalidInput, "%v", err))
		}
		b.appendRecords(input.arrivalTime)
	}
}

func (b *broadcast) addBatch(batch *native.Batch, now time.Time) error {
	if b.hasOverdueWork(now) {
		b.clusterDelayEndTime = now
	}
	b.path.inputTime, b.path.shortageTime = now, time.Time{}
	entry, size := batch.FirstEntry, 0
	for index := range batch.Frames {
		size += len(batch.Frames[index].Data)
	}
	b.packager.SetSourceDelay(batch.SourceDelay, b.session.conn.Hello.HasDates)
	b.session.history.addSignature(batch.Signature, now.Add(-batch.Age))
	b.packager.SetCatchUp(b.session.history.newest.CatchUp)
	b.packager.RecordBatch(batch.Frames, batch.Age, now)
	if len(batch.Frames) > 0 {
		b.health.recordFrames(size, now.Add(-min(batch.Age, native.MaxHoldDuration)))
		b.service.metrics.ingestBytes.Add(float64(size))
	}
	for index := range batch.Frames {
		if err := b.packager.AddFrame(entry, &batch.Frames[index], batch.Age, now); err != nil {
			return err
		}
		entry++
	}
	if len(batch.Frames) > 0 && !b.packager.IsSessionStale() {
		b.session.activityTime = now
	}
	for _, mark := range batch.Marks {
		b.addMark(entry, mark, now)
		entry++
	}
	b.session.nextEntry = entry
	return nil
}

func (b *broadcast) finishSession(request *native.Input) {
	now := b.time()
	b.session.isFinishing, b.session.changesFormat = true, request.ChangesFormat
	if b.session.activityTime = now; !request.ChangesFormat {
		b.session.activityTime = time.Time{}
	}
	// An adapter also finishes a session whose host stays, and reports the end of the host's connection separately.
	if hello := &b.session.conn.Hello; !hello.HasDates && !request.ChangesFormat {
		b.recordSessionEnd(hello.EncoderID, media.SessionHostLeft)
	}
	if request.EndsBroadcast {
		b.endTimeline()
	} else {
		b.packager.Flush(now)
	}
	b.appendRecords(now)
	b.confirmFinishIfCommitted()
}

func (b *broadcast) confirmFinishIfCommitted() {
	if b.session.conn != nil && b.session.isFinishing && len(b.uncommitted) == 0 {
		b.logger.Info("encoder finished")
		b.detachEncoder().ConfirmFinish()
		if b.session.changesFormat {
			b.session.activityTime = b.time()
		}
	}
}

func (b *broadcast) acknowledgeRecord(header *media.Header, progress packager.Progress, commitDelay time.Duration) {
	if conn := b.session.conn; conn != nil && conn.Hello.SessionID == progress.SessionID {
		b.reportAudience()
		acknowledgement := native.Acknowledgement{
			NextEntry: progress.NextEntry,
			Timeline:  header.Timeline,
			Position:  header.Position,
			StartTime: progress.StartTime,
			EndTime:   progress.EndTime,

			CommitDelay: commitDelay,
		}
		if acknowledgement.IsUrgent = b.writer.IsUrgent(); len(b.uncommitted) == 0 {
			acknowledgement.HoldDuration = b.packager.PredictPartDuration()
		}
		if address := b.getSuccessorAddress(); address != b.session.successorAddress {
			acknowledgement.SuccessorAddress, b.session.successorAddress = address, address
		}
		conn.Acknowledge(acknowledgement)
	}
	b.confirmFinishIfCommitted()
}

func (b *broadcast) getSuccessorAddress() string {
	if successor := b.writer.GetSuccessor(); successor != nil {
		return native.SelectWriterAddress(*successor)
	}
	return ""
}

// newStopRefusal sends an encoder to the writer that has replaced this one, if there is one.
func (b *broadcast) newStopRefusal() *native.Refusal {
	refusal := native.GetRefusal(errBroadcastStopped)
	refusal.SuccessorAddress = b.getSuccessorAddress()
	return refusal
}
