package ingest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"vaselka/internal/wire"
)

const (
	// A short dial timeout ends an uplink stall sooner than the kernel's retransmission of a SYN would. Every
	// longDialInterval-th attempt has the long one, in case the round-trip time has grown.
	minDialTimeout   = 400 * time.Millisecond
	maxDialTimeout   = 1600 * time.Millisecond
	longDialInterval = 8
	// acceptanceTimeout bounds the wait for an origin that sends heartbeats but cannot reach or become the writer.
	acceptanceTimeout = 2 * time.Second
	// Each attempt after the first immediateAttemptCount is delayed.
	immediateAttemptCount = 3
	minRetryDelay         = 10 * time.Millisecond
	maxRetryDelay         = 320 * time.Millisecond
	// busyTimeout is how long a Publisher retries while another session holds the channel. It covers the time that
	// a writer needs to notice that the other session has stopped.
	busyTimeout = 3 * time.Second
	// minForwardedDuration is how long a forwarded connection lasts before the Publisher dials the writer itself.
	minForwardedDuration = 5 * time.Second
)

// connector runs a Publisher's connections, one at a time.
type connector struct {
	publisher *Publisher
	config    *PublisherConfig

	attempt uint64
	// failureCount counts the attempts since the last connection that was healthy.
	failureCount int
	// forwardedDuration doubles with each move to the writer, so that an unusable direct path is tried rarely.
	forwardedDuration time.Duration
	// roundTripTime is the duration of the newest TCP handshake.
	roundTripTime time.Duration
	// nextAddress, if it is set, takes the next attempt out of turn.
	nextAddress atomic.Pointer[string]
}

// run connects until the session is over, and returns the reason.
func (c *connector) run(ctx context.Context) error {
	var address string
	var busySince time.Time
	for {
		address = c.selectAddress(address)
		err := c.runConnection(ctx, address)
		switch reason := GetRefusal(err).Reason; {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, ErrClosed):
			return err
		case reason == ReasonUnavailable:
			if c.failureCount == 0 {
				busySince = time.Time{}
			}
		case reason == ReasonBusy && busySince.IsZero():
			busySince = time.Now()
		case reason != ReasonBusy || time.Since(busySince) > busyTimeout:
			return err
		}
		if c.failureCount == 0 {
			c.config.Logger.Info("ingest connection failed", "address", address, "attempt", c.attempt, "error", err)
		}
		c.failureCount++
		select {
		case <-time.After(c.getRetryDelay()):
		case <-ctx.Done():
		}
	}
}

func (c *connector) getRetryDelay() time.Duration {
	if c.failureCount <= immediateAttemptCount {
		return 0
	}
	delay := min(minRetryDelay<<min(c.failureCount-immediateAttemptCount, 10), maxRetryDelay)
	return delay/2 + rand.N(delay/2)
}

func (c *connector) listAddresses() []string {
	if c.config.listPeerAddresses != nil {
		return c.config.listPeerAddresses()
	}
	return c.config.Addresses
}

// selectAddress returns the address that follows the previous one.
func (c *connector) selectAddress(previous string) string {
	if address := c.nextAddress.Swap(nil); address != nil {
		return *address
	}
	addresses := c.listAddresses()
	return addresses[(slices.Index(addresses, previous)+1)%len(addresses)]
}

func (c *connector) runConnection(ctx context.Context, address string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := c.connect(ctx, address)
	if err != nil {
		return err
	}
	defer conn.Close()
	context.AfterFunc(ctx, conn.Close)

	acceptance, err := c.sendHello(conn)
	if err != nil {
		return err
	}
	c.publisher.attachConnection(conn, address, acceptance)
	defer c.publisher.detachConnection()
	if acceptance.WriterAddress != address && slices.Contains(c.config.Addresses, acceptance.WriterAddress) {
		c.forwardedDuration = min(max(2*c.forwardedDuration, minForwardedDuration), time.Minute)
		timer := time.AfterFunc(c.forwardedDuration, func() { c.moveToWriter(ctx, conn, acceptance.WriterAddress) })
		defer timer.Stop()
	}
	err = conn.ReceiveAll(c.handleMessage)
	if acceptance.isForwarded && !errors.Is(err, os.ErrDeadlineExceeded) {
		// The forwarder is alive and can take over, whereas the next address might be the failed writer's.
		c.nextAddress.CompareAndSwap(nil, &address)
	}
	return err
}

// moveToWriter closes a forwarded connection if the writer is reachable. Forwarding doubles the ingest traffic.
func (c *connector) moveToWriter(ctx context.Context, forwarded *wire.Conn, address string) {
	ctx, cancel := context.WithTimeout(ctx, maxDialTimeout)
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
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (c *connector) connect(ctx context.Context, address string) (*wire.Conn, error) {
	timeout := min(max(minDialTimeout, 2*c.roundTripTime), maxDialTimeout)
	if (c.failureCount+1)%longDialInterval == 0 {
		timeout = maxDialTimeout
	}
	dialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options := encoderOptions
	if c.config.listPeerAddresses != nil {
		return wire.Dial(dialContext, address, adapterService, c.config.TLSConfig, options)
	}
	startTime := time.Now()
	socket, err := c.dialSocket(dialContext, address)
	if err != nil {
		return nil, err
	}
	c.roundTripTime = time.Since(startTime)
	options.SilenceTimeout = max(minSilenceTimeout, 3*c.roundTripTime)
	if c.config.TLSConfig != nil {
		socket = tls.Client(socket, getClientTLSConfig(c.config.TLSConfig, address))
	}
	// The write runs the TLS handshake, which a paused origin does not answer.
	defer time.AfterFunc(options.SilenceTimeout, func() { _ = socket.Close() }).Stop()
	if _, err := io.WriteString(socket, preface); err != nil {
		_ = socket.Close()
		return nil, describeHandshakeError(address, err)
	}
	return wire.NewConn(socket, options), nil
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

func (c *connector) sendHello(conn *wire.Conn) (Acceptance, error) {
	c.attempt++
	config := c.config
	hello := Hello{config.Channel, config.StreamKey, config.SessionID, c.attempt, config.Format}
	_ = conn.Send(typeHello, hello.marshal()) // Receive returns the failure.
	timer := time.AfterFunc(acceptanceTimeout, conn.Close)
	defer timer.Stop()
	switch message, err := conn.Receive(); {
	case err != nil:
		return Acceptance{}, fmt.Errorf("wait for acceptance: %w", err)
	case message.Type == typeRefusal:
		return Acceptance{}, unmarshalRefusal(message.Body)
	case message.Type == typeAcceptance:
		return unmarshalAcceptance(message.Body)
	default:
		return Acceptance{}, fmt.Errorf("origin sent message type %d, expected an acceptance", message.Type)
	}
}

func (c *connector) handleMessage(message wire.Message) error {
	switch message.Type {
	case typeAcknowledgement:
		acknowledgement, err := unmarshalAcknowledgement(message.Body)
		if err == nil {
			c.failureCount = 0
			c.publisher.handleAcknowledgement(acknowledgement)
		}
		return err
	case typeRefusal:
		return unmarshalRefusal(message.Body)
	case typeFinished:
		return ErrClosed
	default:
		return fmt.Errorf("origin sent message type %d, expected an acknowledgement", message.Type)
	}
}
