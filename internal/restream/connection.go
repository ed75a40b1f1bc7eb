package restream

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"golang.org/x/sys/unix"
)

const (
	// connectTimeout bounds the lookup and all attempts, and addressTimeout the first step at one address.
	connectTimeout, addressTimeout = 15 * time.Second, 4 * time.Second
	// writeTimeout is how long a target may take to accept one frame.
	writeTimeout = 15 * time.Second
	// maxUnsentSize is half a second of the lowest rungs. Lag and writeTimeout count only what the socket has not taken.
	maxUnsentSize = 8 << 10
)

// connection is an accepted publish. It is aborted, with whatever it has not sent, when the context of its creation ends.
type connection interface {
	writePacket(packet) error
	// hasNewDrops reports whether the protocol has given up media since the previous call, because the target did not acknowledge it in time.
	hasNewDrops() bool
	// finish returns once the target has had the time to receive everything, or ctx has ended.
	finish(ctx context.Context)
}

// Dialer connects to targets.
type Dialer struct {
	Guard
	// DialTCP and DialSRT get only addresses that the guard has permitted.
	DialTCP func(ctx context.Context, address netip.AddrPort) (net.Conn, error)
	DialSRT func(ctx context.Context, address netip.AddrPort, config gosrt.Config) (gosrt.Conn, error)
}

// NewDialer returns a dialer that uses the system's resolver and network.
func NewDialer(allowedNetworks []netip.Prefix) Dialer {
	return Dialer{
		Guard: Guard{AllowedNetworks: allowedNetworks, LookupAddresses: net.DefaultResolver.LookupNetIP},
		DialTCP: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
			return (&net.Dialer{Control: limitUnsentBytes}).DialContext(ctx, "tcp", address.String())
		},
		DialSRT: func(ctx context.Context, address netip.AddrPort, config gosrt.Config) (gosrt.Conn, error) {
			return gosrt.DialWithContext(ctx, "srt", address.String(), config)
		},
	}
}

// limitUnsentBytes leaves the bytes in flight unlimited, which a distant target needs.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
	return cmp.Or(controlError, err)
}

// connect returns a connection that calls fail if the target ends it. fail must end ctx.
func (d Dialer) connect(ctx context.Context, target Target, fail context.CancelCauseFunc) (connection, error) {
	if target.scheme == "srt" {
		config := newSRTConfig(target)
		conn, err := dialFirst(ctx, d.Guard, target, func(ctx context.Context, address netip.AddrPort) (gosrt.Conn, error) {
			return d.DialSRT(ctx, address, config)
		})
		if err != nil {
			return nil, err
		}
		return startSRT(ctx, conn, target, fail), nil
	}
	socket, err := dialFirst(ctx, d.Guard, target, d.DialTCP)
	if err != nil {
		return nil, err
	}
	return startRTMP(ctx, socket, target, fail)
}

// dialFirst returns the connection to the first of the target's permitted addresses that answers.
func dialFirst[C any](ctx context.Context, guard Guard, target Target, dial func(context.Context, netip.AddrPort) (C, error)) (conn C, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	addresses, err := guard.resolveTarget(ctx, target)
	for _, address := range addresses {
		addressContext, cancel := context.WithTimeout(ctx, addressTimeout)
		conn, err = dial(addressContext, address)
		if cancel(); err == nil || ctx.Err() != nil {
			break
		}
	}
	return conn, err
}
