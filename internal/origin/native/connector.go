package native

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

const (
	// acceptanceTimeout bounds the wait for an origin that sends heartbeats but cannot reach or become the writer.
	acceptanceTimeout = 2 * time.Second
	// maxPendingCount is how many consecutive attempts wait for one origin's takeover.
	maxPendingCount = 4
	// minForwardedDuration is how long a forwarded connection lasts before the Publisher dials the writer itself.
	minForwardedDuration = 5 * time.Second
)

// connector runs a Publisher's connections, one at a time.
type connector struct {
	publisher *Publisher
	config    *PublisherConfig

	attempt uint64
	retry   retryPolicy
	silent  silentOrigins
	regions regionTiers
	distant distantOrigins
	// search is nil unless the connector is looking for another region.
	search *regionSearch
	// hasConnected reports that the newest attempt opened a connection. undelayedCount counts the attempts since the last backoff.
	hasConnected   bool
	undelayedCount int
	// pendingCount counts the attempts since the last accepted connection that ended with ReasonPending.
	pendingCount int
	// silentWriter is the address of the last connection's writer, if this node or a forwarder timed out on it.
	silentWriter string
	// successorAddress is the newest Acknowledgement.SuccessorAddress of the accepted connection.
	successorAddress string
	// hasWaited reports that an origin has held a hello for lack of CPU time since the last accepted connection.
	hasWaited bool
	// busySince is the time of the first of the consecutive attempts that ended with ReasonBusy.
	busySince time.Time
	// startTime is that of the session.
	startTime time.Time
	// forwardedDurations grows with each move to the writer, so that an unusable direct path is tried rarely.
	forwardedDurations backoff.ExponentialBackOff
	// nextAddress, if it is set, takes the next attempt out of turn.
	nextAddress atomic.Pointer[string]
}

// run connects until the session is over, and returns the reason.
func (c *connector) run(ctx context.Context) error {
	c.forwardedDurations = backoff.ExponentialBackOff{InitialInterval: minForwardedDuration, MaxInterval: time.Minute, Multiplier: 2}
	c.silent.probe, c.startTime = c.probeAddress, time.Now()
	defer c.silent.clear()
	defer c.stopSearch()
	defer func() { c.regions.takeSocket("") }()
	var address string
	for {
		address = c.selectAddress(ctx, address)
		err := c.runConnection(ctx, address)
		reason := GetRefusal(err).Reason
		c.regions.recordFailure(err)
		c.recordHomeAttempt(address)
		if reason != ReasonBusy {
			c.busySince = time.Time{}
		} else if c.busySince.IsZero() {
			c.busySince = time.Now()
		}
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, ErrClosed):
			return err
		case (reason == ReasonEnded || reason == ReasonTimedOut) && c.publisher.isEndingBroadcast(): // The confirmation of the end was lost.
			return ErrClosed
		case reason == ReasonEnded && c.publisher.isAwaitingBroadcast():
			if err := c.waitForBroadcast(ctx); err != nil {
				return err
			}
			c.nextAddress.Store(new(address))
			continue
		case c.isRegionIsolated() && c.config.ListOrigins != nil: // Only the adapter's host can move.
			return ErrRegionIsolated
		case reason == ReasonUnavailable, reason == ReasonIsolated:
		case reason == ReasonSuspended:
			// The writer holds the next hello. The delay spreads the handshakes of all the channels that it has suspended.
			c.nextAddress.CompareAndSwap(nil, new(address))
			wait.Sleep(ctx, rand.N(minSilenceTimeout))
		case reason == ReasonPending:
			// Another origin would start a competing takeover, and add to the load that makes this one slow.
			if c.pendingCount++; c.pendingCount%maxPendingCount != 0 {
				c.nextAddress.Store(new(address))
			}
		case reason == ReasonBusy && time.Since(c.busySince) <= encoderSilenceTimeout: // After that, the other session has proved to be alive.
			c.publisher.joinCurrentBroadcast()
			c.nextAddress.Store(new(address))
		default:
			return err
		}
		if c.retry.failureCount == 0 {
			c.config.Logger.Info("ingest connection failed", "address", address, "attempt", c.attempt,
				"timeout", c.retry.timeout, "announced_timeout", c.retry.announcedTimeout, "error", err)
		}
		c.updateSearch(ctx, err)
		// The backoff relieves origins that answer. One that is down must not postpone the attempt at the next.
		delay := c.retry.recordFailure()
		if c.undelayedCount++; c.hasConnected || c.undelayedCount >= len(c.listAddresses()) {
			c.undelayedCount = 0
			wait.Sleep(c.getSearchContext(ctx), delay)
		}
	}
}

func (c *connector) listAddresses() (addresses []string) {
	if len(c.regions.tiers) > 0 {
		return c.regions.tiers[0].Addresses
	} else if c.config.ListOrigins == nil {
		return c.config.Addresses
	}
	for _, origin := range c.config.ListOrigins() {
		addresses = append(addresses, origin.PeerAddress)
	}
	return addresses
}

// SelectWriterAddress returns the address that names an origin in an Acceptance, also if it has no ingest port.
func SelectWriterAddress(origin topology.Node) string {
	return cmp.Or(origin.IngestAddress, origin.PeerAddress)
}

// findDirectAddress returns the address at which this Publisher reaches the origin with the given ingest address.
func (c *connector) findDirectAddress(ingestAddress string) (address string, isFound bool) {
	if c.config.ListOrigins == nil {
		return ingestAddress, slices.Contains(c.listAddresses(), ingestAddress)
	}
	for _, origin := range c.config.ListOrigins() {
		if SelectWriterAddress(origin) == ingestAddress {
			return origin.PeerAddress, true
		}
	}
	return "", false
}

// selectAddress returns the first address after the previous one that is not silent. It waits while there is none.
func (c *connector) selectAddress(ctx context.Context, previous string) string {
	for ctx.Err() == nil {
		c.moveIfRegionFound()
		addresses := c.listAddresses()
		if address := c.nextAddress.Swap(nil); address != nil {
			return *address
		} else if len(addresses) == 0 {
			break
		} else if distant := c.selectDistantAddress(addresses, previous); distant != "" {
			return distant
		}
		c.retry.recordProbeDuration(c.silent.takeAnswers(c.getSearchContext(ctx), addresses))
		if late := c.silent.connected; late.handshake != nil && slices.Contains(addresses, late.address) {
			return late.address
		}
		start := slices.Index(addresses, previous) + 1
		if start == 0 {
			start = c.distant.homeFailureCount
		}
		for offset := range addresses {
			if address := addresses[(start+offset)%len(addresses)]; !c.silent.contains(address) {
				return address
			}
		}
	}
	return previous
}

func (c *connector) runConnection(ctx context.Context, address string) error {
	sessionContext := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keepAttempt := context.AfterFunc(c.getSearchContext(ctx), cancel)
	defer keepAttempt()
	conn, pending, err := c.connect(ctx, address)
	if c.hasConnected = err == nil; c.hasConnected {
		defer conn.Close()
		context.AfterFunc(ctx, conn.Close)
		var acceptance Acceptance
		recordAnswer := func() {
			keepAttempt()
			c.stopSearch()
			c.regions.resetFailures()
		}
		if acceptance, err = c.sendHello(conn, recordAnswer); err == nil {
			return c.runAcceptedConnection(ctx, conn, address, acceptance)
		}
	}
	if isTimeout(err) {
		c.silent.add(sessionContext, address, c.retry.timeout+c.retry.roundTrip, pending)
	} else {
		pending.discard()
	}
	return err
}

func (c *connector) runAcceptedConnection(ctx context.Context, conn *wire.Conn, address string, acceptance Acceptance) error {
	c.silent.clear()
	// The timeout was false if the same writer answers. A needless takeover hides that, but not that timeouts recur.
	if c.silentWriter != "" && (c.silentWriter == acceptance.WriterAddress || c.retry.isOverloaded()) {
		c.retry.recordSilence(c.retry.timeout)
	}
	replayAge := maxReplayAge
	if acceptance.IsLossMarked || c.retry.isOverloaded() || c.hasWaited && !c.publisher.canResumeWithoutLoss(acceptance) {
		replayAge = maxReplayAgeAfterLoss
	} else if c.hasWaited {
		replayAge = maxBacklogAge
	}
	c.hasWaited, c.successorAddress = false, ""
	c.publisher.attachConnection(conn, address, acceptance, replayAge)
	defer c.publisher.detachConnection()
	if direct, isFound := c.findDirectAddress(acceptance.WriterAddress); isFound && direct != address && acceptance.isForwarded {
		timer := time.AfterFunc(c.forwardedDurations.NextBackOff(), func() { c.moveToWriter(ctx, conn, direct) })
		defer timer.Stop()
	}
	err := conn.ReceiveAll(func(message wire.Message) error { return c.handleMessage(conn, message) })
	c.silentWriter, c.busySince, c.pendingCount = "", time.Time{}, 0
	if isTimeout(err) || (acceptance.isForwarded && errors.Is(err, io.EOF)) {
		c.silentWriter = acceptance.WriterAddress
	}
	c.retry.recordDisconnection(c.silentWriter != "")
	isWriterSlow := GetRefusal(err).Reason == ReasonSuspended || errors.Is(err, net.ErrClosed) && c.retry.announcedTimeout > minSilenceTimeout
	if direct, isFound := c.findDirectAddress(acceptance.WriterAddress); isFound && isWriterSlow {
		// The channel is suspended, or the backlog has overflowed. Another origin could only forward it, at twice the cost.
		c.nextAddress.CompareAndSwap(nil, &direct)
	} else if successor, isFound := c.findSuccessor(err); isFound && (successor != address || !isTimeout(err)) {
		c.nextAddress.CompareAndSwap(nil, &successor)
	} else if acceptance.isForwarded && !isTimeout(err) {
		// The forwarder is alive and can take over, whereas the next address might be the failed writer's.
		c.nextAddress.CompareAndSwap(nil, &address)
	}
	return err
}

// findSuccessor returns the origin to try after an accepted connection has ended with err. A writer that refuses may have lost the
// member that it named earlier.
func (c *connector) findSuccessor(err error) (address string, isFound bool) {
	ingestAddress := c.successorAddress
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		ingestAddress = refusal.SuccessorAddress
	}
	if ingestAddress == "" {
		return "", false
	}
	return c.findDirectAddress(ingestAddress)
}

// moveToWriter closes a forwarded connection if the writer is reachable. Forwarding doubles the ingest traffic.
func (c *connector) moveToWriter(ctx context.Context, forwarded *wire.Conn, address string) {
	ctx, cancel := context.WithTimeout(ctx, maxSilenceTimeout)
	defer cancel()
	if socket, err := c.dialSocket(ctx, address); err == nil {
		_ = socket.Close()
		c.nextAddress.Store(&address)
		forwarded.Close()
	}
}

func (c *connector) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	if c.config.Dial != nil {
		return c.config.Dial(ctx, address)
	}
	return wire.DialTCP(ctx, address)
}

// connect returns pending, with an error, if a handshake is still in progress.
func (c *connector) connect(ctx context.Context, address string) (conn *wire.Conn, pending *handshake, err error) {
	options := encoderOptions
	if c.config.ListOrigins != nil {
		origins, isAtAddress := c.config.ListOrigins(), func(origin topology.Node) bool { return origin.PeerAddress == address }
		if !slices.ContainsFunc(origins, isAtAddress) {
			origins = c.listDistantOrigins()
		}
		isDistant := slices.ContainsFunc(origins, func(origin topology.Node) bool { return isAtAddress(origin) && origin.Region != c.config.Region })
		c.retry.roundTrip = 0
		options.SilenceTimeout = c.retry.getTimeout()
		if !isDistant {
			return c.connectWithinRegion(ctx, address, options)
		}
		conn, c.retry.roundTrip, err = Peer{address, isDistant}.dial(ctx, c.config.PeerDialer, adapterService, options)
		return conn, nil, err
	}
	options.SilenceTimeout = c.retry.getTimeout()
	socket := c.regions.takeSocket(address)
	if socket == nil {
		dialContext, cancel := context.WithTimeout(ctx, options.SilenceTimeout)
		defer cancel()
		if socket, err = c.dialPublicPort(dialContext, address, c.retry.timeout+c.retry.roundTrip); err != nil {
			return nil, nil, err
		}
	}
	_ = socket.SetDeadline(time.Time{})
	return wire.NewConn(socket, options), nil, nil
}

func (c *connector) connectWithinRegion(ctx context.Context, address string, options wire.Options) (_ *wire.Conn, pending *handshake, _ error) {
	if pending = c.silent.takeHandshake(address); pending == nil {
		pending = startHandshake(max(min(handshakeTimeoutFactor*options.SilenceTimeout, maxSilenceTimeout), options.SilenceTimeout),
			func(ctx context.Context) (*wire.Conn, error) {
				return c.config.PeerDialer.Dial(ctx, address, adapterService, options)
			})
	}
	ctx, cancel := context.WithTimeout(ctx, options.SilenceTimeout)
	defer cancel()
	if !pending.waitUntilDone(ctx) {
		return nil, pending, fmt.Errorf("connect to origin %s: %w", address, ctx.Err())
	}
	if pending.err == nil {
		pending.conn.SetSilenceTimeout(options.SilenceTimeout)
	}
	return pending.conn, nil, pending.err
}

// probeAddress implements silentOrigins.probe. The kernel of a paused origin accepts connections, so that proves nothing.
func (c *connector) probeAddress(ctx context.Context, address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if c.config.ListOrigins != nil {
		return ProbeOrigin(ctx, address, c.config.PeerDialer)
	}
	socket, err := c.dialPublicPort(ctx, address, timeout)
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = socket.Read(make([]byte, 1)) // The first heartbeat.
	return err
}

// dialPublicPort sends the preface, and returns a socket whose deadline is timeout after its connection.
func (c *connector) dialPublicPort(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	socket, err := c.dialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		// Otherwise the kernel keeps sending the frames of a closed connection, beside their replay.
		_ = tcpSocket.SetLinger(0)
	}
	if c.config.TLSConfig != nil {
		socket = wire.NewTLSClient(socket, getClientTLSConfig(c.config.TLSConfig, address))
	}
	// The write runs the TLS handshake, which a paused origin does not answer.
	_ = socket.SetDeadline(time.Now().Add(timeout)) // The write reports a closed socket.
	if _, err := io.WriteString(socket, preface); err != nil {
		_ = socket.Close()
		return nil, describeHandshakeError(address, err)
	}
	return socket, nil
}

// ProbeOrigin returns nil if the origin at peerAddress completes a handshake.
func ProbeOrigin(ctx context.Context, peerAddress string, dialer wire.Dialer) error {
	conn, err := dialer.Dial(ctx, peerAddress, adapterService, encoderOptions)
	if err == nil {
		conn.Close()
	}
	return err
}

func getClientTLSConfig(config *tls.Config, address string) *tls.Config {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

// describeHandshakeError makes an untrusted certificate final, because no retry can succeed.
func describeHandshakeError(address string, err error) error {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return NewRefusal(ReasonUnauthorized, "origin %s: %v", address, err)
	}
	return err
}

// sendHello calls recordAnswer when the writer accepts the session, or has it stand by.
func (c *connector) sendHello(conn *wire.Conn, recordAnswer func()) (Acceptance, error) {
	c.attempt++
	c.retry.announcedTimeout = 0
	config := c.config
	hello := Hello{
		Channel: config.Channel, StreamKey: config.StreamKey, SessionID: config.SessionID, Attempt: c.attempt,
		Format: config.Format, Identity: c.publisher.GetIdentity(), IsEndRequest: config.isEndRequest,
		HasDates: config.HasDates, silenceTimeout: c.retry.timeout, acceptsNotices: true, awaitsAcknowledgements: true,
		IsBackup: config.IsBackup, CanStandBy: true, HostRegion: config.Region, IsRetry: c.retry.failureCount > min(c.retry.acknowledgementCount, 1),
		RequestsRegions: config.ListOrigins == nil,
	}
	if !config.OpenTime.IsZero() {
		hello.ConnectionAge = time.Since(config.OpenTime)
		hello.Date = config.OpenTime.Add(hello.ConnectionAge)
	}
	_ = conn.Send(typeHello, hello.marshal()) // Receive returns the failure.
	timer := time.AfterFunc(acceptanceTimeout, conn.Close)
	defer timer.Stop()
	message, err := conn.Receive()
	for ; err == nil && (message.Type == typeNotice || message.Type == typeRegions); message, err = conn.Receive() {
		if err := c.handleMessage(conn, message); err != nil {
			return Acceptance{}, err
		}
		timer.Reset(acceptanceTimeout + c.retry.announcedTimeout)
	}
	if err == nil && (message.Type == typeStandby || message.Type == typeAcceptance) {
		recordAnswer()
	}
	if err == nil && message.Type == typeStandby && timer.Stop() {
		message, err = c.standBy(conn, message.Body)
	}
	switch {
	case err != nil:
		return Acceptance{}, fmt.Errorf("wait for acceptance: %w", err)
	case message.Type == typeFinished:
		return Acceptance{}, ErrClosed
	case message.Type == typeRefusal:
		return Acceptance{}, unmarshalRefusal(message.Body)
	case message.Type == typeAcceptance:
		return unmarshalAcceptance(message.Body)
	default:
		return Acceptance{}, fmt.Errorf("origin sent message type %d, expected an acceptance", message.Type)
	}
}

func (c *connector) handleMessage(conn *wire.Conn, message wire.Message) error {
	switch message.Type {
	case typeAcknowledgement:
		acknowledgement, err := unmarshalAcknowledgement(message.Body)
		if err == nil {
			c.successorAddress = cmp.Or(acknowledgement.SuccessorAddress, c.successorAddress)
			c.publisher.handleAcknowledgement(acknowledgement)
			c.retry.recordAcknowledgement(conn.TakeLongestSilence())
			conn.SetSilenceTimeout(c.retry.getTimeout())
			conn.ExtendNextSilence(acknowledgement.getSilenceExtension())
		}
		return err
	case typeNotice:
		return c.handleNotice(conn, message.Body)
	case typeRegions:
		return c.handleRegions(message.Body)
	case typeAudience:
		return c.handleAudience(message.Body)
	case typeRefusal:
		return unmarshalRefusal(message.Body)
	case typeFinished:
		return ErrClosed
	default:
		return fmt.Errorf("origin sent message type %d, expected an acknowledgement", message.Type)
	}
}
