package native

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/transport/wire"
)

// ErrClosed is the error of a Publisher that was closed, ended or aborted.
var ErrClosed = errors.New("publisher is closed")

// PublisherConfig configures one encoder session.
type PublisherConfig struct {
	Channel   string
	StreamKey string
	Format    media.Format
	// Addresses lists the ingest addresses of origins. They are tried in turn, starting with the first. In a cluster of several
	// regions, the Publisher keeps to those of the first region that answers, and learns of others for when that fails.
	Addresses []string
	// TLSConfig enables TLS. An empty ServerName means the host of each address.
	TLSConfig *tls.Config
	// SessionID must differ from that of every earlier session of the channel. The default is random.
	SessionID uint64
	// Identity is what Publisher.GetIdentity returned for the same encoder's previous session, if it had one.
	Identity
	// IsBackup declares a second stream of a show. It starts no broadcast, and is published only after the other has failed.
	IsBackup bool
	// OpenTime is when the host connected, or zero.
	OpenTime time.Time
	// Dial replaces the TCP dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// OnAcknowledgement is called in order from one goroutine. An acknowledgement that is in flight when a
	// connection fails is lost, although its record is committed.
	OnAcknowledgement func(Acknowledgement)
	Logger            *slog.Logger

	// ListOrigins and PeerDialer are set by the adapters, which reach origins through the peer service instead of Addresses.
	ListOrigins func() []topology.Node
	PeerDialer  wire.Dialer
	// ListDistantOrigins, unless it is nil, returns the origins to try in turn while none of ListOrigins accepts a connection.
	ListDistantOrigins func() []topology.Node
	// Region is the adapter's.
	Region string
	// HasDates is set by the adapters too. See Hello.HasDates.
	HasDates bool
	// OnAudience, unless it is nil, receives the demand for the tracks of a transcoded Format. It must not block.
	OnAudience func(media.Audience)

	isEndRequest bool
}

// PublisherStatistics is a snapshot of a Publisher's counters.
type PublisherStatistics struct {
	// Address is the origin at the other end of the accepted connection, or empty if there is none.
	Address string
	// IsStandby reports that the writer has last answered that another encoder is on the air.
	IsStandby bool
	// ConnectionCount counts the connections that a writer accepted.
	ConnectionCount int
	// UnacknowledgedBytes is the size of the backlog.
	UnacknowledgedBytes int
	// DiscardedEntryCount counts the entries that left the backlog without an acknowledgement.
	DiscardedEntryCount int
	// PartCommitTime is when the newest part of the session was acknowledged, or zero.
	PartCommitTime time.Time
}

// Publisher is the client of the native protocol. It connects in the background, keeps entries until they are
// acknowledged, and moves to another origin when its connection fails. Its methods are safe for concurrent use.
type Publisher struct {
	config PublisherConfig
	// ctx ends with the session, and its cause is the Publisher's error.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// firstAcceptance ends when a writer first accepts the session, or has it stand by.
	firstAcceptance context.Context
	markAccepted    context.CancelFunc
	done            chan struct{}

	mutex   sync.Mutex
	backlog backlog
	// conn is nil unless a writer has accepted it.
	conn *wire.Conn
	// finishBody is the body of the finish message, once Close or End has been called.
	finishBody []byte
	// isFinishSent reports that conn has been sent the finish message.
	isFinishSent bool
	identity     Identity
	// replayTimer is set while batches wait for the replay's pace.
	replayTimer *time.Timer
	hold        frameHold
	standby     standbyState
	statistics  PublisherStatistics
	sourceDelay media.SourceDelay
	signature   pendingSignature
}

// NewPublisher starts a session. It does not wait for a connection; see WaitUntilAccepted.
func NewPublisher(config PublisherConfig) (*Publisher, error) {
	if len(config.Addresses) == 0 && config.ListOrigins == nil {
		return nil, fmt.Errorf("publisher of channel %q has no origin address", config.Channel)
	}
	if err := config.Format.Validate(); err != nil {
		return nil, err
	}
	config.SessionID = cmp.Or(config.SessionID, rand.Uint64()|1)
	config.EncoderID = cmp.Or(config.EncoderID, config.SessionID)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).With("channel", config.Channel)
	ctx, cancel := context.WithCancelCause(context.Background())
	publisher := &Publisher{config: config, ctx: ctx, cancel: cancel, done: make(chan struct{})}
	publisher.firstAcceptance, publisher.markAccepted = context.WithCancel(context.Background())
	publisher.identity = config.Identity
	publisher.identity.ContinuesBroadcast = config.ContinuesBroadcast || config.IsBackup
	go func() {
		cancel((&connector{publisher: publisher, config: &publisher.config, retry: newRetryPolicy()}).run(ctx))
		publisher.mutex.Lock()
		publisher.backlog.batches = nil
		publisher.mutex.Unlock()
		close(publisher.done)
	}()
	return publisher, nil
}

// WaitUntilAccepted returns nil once a writer has accepted the session, also as a standby, or the error that ended it.
func (p *Publisher) WaitUntilAccepted(ctx context.Context) error {
	select {
	case <-p.firstAcceptance.Done():
		return nil
	case <-p.done:
		return p.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WriteFrames queues frames and never blocks. Their Data is not copied, and must not be modified afterwards. Each
// frame of a track starts where the previous one ended; any other timestamp is marked as a loss. Tracks are
// interleaved by decode time, audio first. It returns an error for an invalid frame, or once the session is over.
func (p *Publisher) WriteFrames(frames ...media.Frame) error {
	for len(frames) > 0 {
		count := 0
		for size := 0; count < len(frames) && size < maxBatchSize; count++ {
			size += len(frames[count].Data)
		}
		if err := p.writeBatch(Batch{Frames: slices.Clone(frames[:count])}); err != nil {
			return err
		}
		frames = frames[count:]
	}
	return nil
}

// SetSourceDelay declares the time from capture to writing, for later frames. A plausible CaptureTime of a native
// encoder overrides it.
func (p *Publisher) SetSourceDelay(delay media.SourceDelay) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sourceDelay = delay
}

// WriteCue queues a cue that starts at the frame with the given decode time. Write it before that frame, so that
// both are in one record. The writer sets its StartDate.
func (p *Publisher) WriteCue(cue media.Cue, decodeTime int64) error {
	return p.writeBatch(Batch{Marks: []Mark{{Cue: cue, DecodeTime: decodeTime}}})
}

func (p *Publisher) writeBatch(batch Batch) error {
	if err := batch.validate(&p.config.Format); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil || p.finishBody != nil {
		return cmp.Or(p.Err(), ErrClosed)
	}
	now := time.Now()
	if batch.SourceDelay = p.sourceDelay; len(batch.Frames) > 0 {
		batch.Signature = p.signature.take(now)
	}
	p.backlog.add(batch, now)
	p.standby.recordBatch(&batch, now)
	switch {
	case p.standby.conn != nil:
		p.holdForSwitch(&batch, now)
	case p.backlog.isOverLimit(now):
		// Batches that the socket has taken cannot be withdrawn, so only a new connection returns to the live edge.
		p.backlog.discardOlderThan(now.Add(-maxReplayAgeAfterLoss))
		p.backlog.discardExcessBytes()
		if p.conn != nil {
			p.conn.Close()
		}
	default:
		p.holdOrSend(&batch)
	}
	return nil
}

// sendUnsent sends the batches that are due, and after the last one the finish message. The caller holds the mutex.
// The receiving goroutine handles a failure, and the next connection sends the messages again.
func (p *Publisher) sendUnsent() {
	if p.conn == nil || p.replayTimer != nil {
		return
	}
	due, delay := p.backlog.takeDueBatches(time.Now())
	for index := range due {
		_ = p.conn.Queue(typeBatch, due[index].marshal()...)
	}
	p.conn.Flush()
	if delay > 0 {
		p.replayTimer = time.AfterFunc(delay, p.continueReplay)
	} else if p.finishBody != nil && !p.isFinishSent {
		p.isFinishSent = true
		_ = p.conn.Send(typeFinish, p.finishBody)
	}
}

func (p *Publisher) continueReplay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.replayTimer = nil
	p.sendUnsent()
}

// Close waits until every entry is committed or dropped, and disconnects. The channel lists gaps until another
// session starts or its idle timeout expires. If ctx ends first, the session is aborted.
func (p *Publisher) Close(ctx context.Context) error { return p.finish(ctx, finishSession) }

// CloseForNextFormat is Close, except that the encoder keeps its priority over others for its next session.
func (p *Publisher) CloseForNextFormat(ctx context.Context) error { return p.finish(ctx, finishFormat) }

// End is Close, except that it also ends the broadcast.
func (p *Publisher) End(ctx context.Context) error { return p.finish(ctx, finishBroadcast) }

// The bodies of a finish message.
const (
	finishFormat    = "format"
	finishSession   = "session"
	finishBroadcast = "broadcast"
)

func (p *Publisher) finish(ctx context.Context, scope string) error {
	p.mutex.Lock()
	if p.finishBody == nil {
		p.finishBody = []byte(scope)
		p.sendUnsent()
		p.sendOffer()
	}
	p.mutex.Unlock()
	select {
	case <-p.done:
	case <-ctx.Done():
		p.Abort()
		return ctx.Err()
	}
	if err := p.Err(); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

func (p *Publisher) isEndingBroadcast() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.config.isEndRequest || string(p.finishBody) == finishBroadcast
}

// GetIdentity returns the identity for the encoder's next connection or session.
func (p *Publisher) GetIdentity() Identity {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	identity := p.identity
	identity.ContinuesBroadcast = identity.ContinuesBroadcast || p.finishBody != nil && p.statistics.ConnectionCount > 0
	return identity
}

// joinCurrentBroadcast keeps a session that waits for another encoder's broadcast from starting the next one.
func (p *Publisher) joinCurrentBroadcast() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.identity.ContinuesBroadcast {
		p.identity.ContinuesBroadcast, p.identity.BroadcastID = true, 0
	}
}

// Abort disconnects at once, as a crashed encoder would.
func (p *Publisher) Abort() {
	p.cancel(ErrClosed)
	<-p.done
}

// Done is closed when the session is over.
func (p *Publisher) Done() <-chan struct{} { return p.done }

// Err returns nil while the session lasts, and then ErrClosed or a *Refusal.
func (p *Publisher) Err() error { return context.Cause(p.ctx) }

// Statistics returns the current counters.
func (p *Publisher) Statistics() PublisherStatistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := p.statistics
	statistics.UnacknowledgedBytes, statistics.DiscardedEntryCount = p.backlog.size, p.backlog.discardedEntryCount
	return statistics
}

// canResumeWithoutLoss reports whether the backlog still has every entry that the writer lacks.
func (p *Publisher) canResumeWithoutLoss(acceptance Acceptance) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.backlog.findFirstEntry() <= max(acceptance.NextEntry, acceptance.ResumeEntry)
}

// attachConnection sends the backlog on a connection that a writer has accepted.
func (p *Publisher) attachConnection(conn *wire.Conn, address string, acceptance Acceptance, replayAge time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.identity.BroadcastID = cmp.Or(acceptance.BroadcastID, p.identity.BroadcastID)
	p.endStandby(acceptance)
	p.backlog.prepareReplay(acceptance, replayAge, time.Now())
	p.conn, p.statistics.Address, p.isFinishSent = conn, address, false
	p.endHold()
	p.statistics.ConnectionCount++
	p.markAccepted()
}

func (p *Publisher) detachConnection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conn, p.statistics.Address = nil, ""
	if p.replayTimer != nil && p.replayTimer.Stop() {
		p.replayTimer = nil
	}
}

func (p *Publisher) handleAcknowledgement(acknowledgement Acknowledgement) {
	p.mutex.Lock()
	if p.identity.ContinuesBroadcast = true; acknowledgement.EndTime > acknowledgement.StartTime {
		p.identity.CommittedSequence, p.statistics.PartCommitTime = acknowledgement.Position.Sequence, time.Now()
	}
	p.hold.start(&acknowledgement, p.backlog.findWriteTime(acknowledgement.NextEntry), time.Now(), p.config.HasDates)
	p.backlog.release(acknowledgement.NextEntry)
	p.mutex.Unlock()
	if p.config.OnAcknowledgement != nil {
		p.config.OnAcknowledgement(acknowledgement)
	}
}
