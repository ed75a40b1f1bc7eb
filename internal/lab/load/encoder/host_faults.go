package encoder

import (
	"context"
	"net"
	"sync"
	"time"

	"vaselka/internal/lab/network/shaper/tun"
)

// abandonedUplinkLifetime is how long the connection of a replaced session stays open and silent.
const abandonedUplinkLifetime = 10 * time.Second

// RestartSession starts a new session with timestamps from 0, as a restarted app does. With HasUplinkFaults, the
// old connection stays open and silent.
func (h *Host) RestartSession(config HostConfig) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	abandoned := h.uplink
	abandoned.setStalled(true)
	time.AfterFunc(abandonedUplinkLifetime, func() { abandoned.setStalled(false) })
	h.config, h.uplink, h.isStopped = config, newUplink(config.Link), false
	select {
	case h.restart <- struct{}{}:
	default:
	}
}

// StopSession closes the connection without ending the broadcast, and makes Run wait for RestartSession.
func (h *Host) StopSession() {
	h.mutex.Lock()
	h.isStopped = true
	h.mutex.Unlock()
	h.ResetConnection() // It ends a write that blocks.
}

// ExpectRefusal makes Run wait for RestartSession if the current session is refused, instead of returning.
func (h *Host) ExpectRefusal() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRefusalExpected = true
}

// SetRungStopped stops or resumes the frames of one rung.
func (h *Host) SetRungStopped(rungIndex int, isStopped bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRungStopped[rungIndex] = isStopped
}

// OmitKeyframe encodes the next keyframe as a delta frame. Calls must be at least two keyframe intervals apart.
func (h *Host) OmitKeyframe() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if interval := h.session.KeyframeInterval; interval > 0 {
		h.session.OmittedKeyframe = (h.nextIndex/interval + 1) * interval
	}
}

// SetUplinkStalled holds back or releases everything that the host sends, including connection attempts and closes.
func (h *Host) SetUplinkStalled(isStalled bool) { h.currentUplink().setStalled(isStalled) }

// ResetConnection ends the current connection with a TCP reset, or by killing ffmpeg if it uses SRT.
func (h *Host) ResetConnection() { h.currentUplink().reset() }

// ServerAddress returns the address of the host's newest connection, or "".
func (h *Host) ServerAddress() string {
	link := h.currentUplink()
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.serverAddress
}

func (h *Host) currentUplink() *uplink {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.uplink
}

// uplink is the sending direction of one session's network path.
type uplink struct {
	// attachment may be nil.
	attachment *tun.Attachment

	mutex sync.Mutex
	// running is closed unless the uplink is stalled.
	running   chan struct{}
	isStalled bool
	// serverAddress and resetConnection belong to the newest connection.
	serverAddress   string
	resetConnection func()
}

func newUplink(attachment *tun.Attachment) *uplink {
	link := &uplink{attachment: attachment, running: make(chan struct{}), resetConnection: func() {}}
	close(link.running)
	return link
}

func (u *uplink) setStalled(isStalled bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if isStalled && !u.isStalled {
		u.running = make(chan struct{})
	} else if !isStalled && u.isStalled {
		close(u.running)
	}
	u.isStalled = isStalled
}

func (u *uplink) waitUntilRunning(ctx context.Context) error {
	u.mutex.Lock()
	running := u.running
	u.mutex.Unlock()
	select {
	case <-running:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (u *uplink) dial(ctx context.Context, address string) (net.Conn, error) {
	if err := u.waitUntilRunning(ctx); err != nil {
		return nil, err
	}
	dialedAddress, err := u.attachment.TranslateText(address)
	if err != nil {
		return nil, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", dialedAddress)
	if err != nil {
		return nil, err
	}
	u.setConnection(address, func() {
		// Both calls fail only if the socket is already closed.
		_ = socket.(*net.TCPConn).SetLinger(0)
		_ = socket.Close()
	})
	conn := &uplinkConn{Conn: socket, uplink: u}
	conn.ctx, conn.cancel = context.WithCancel(context.Background())
	return conn, nil
}

func (u *uplink) reset() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.resetConnection()
}

func (u *uplink) setConnection(serverAddress string, reset func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.serverAddress, u.resetConnection = serverAddress, reset
}

type uplinkConn struct {
	net.Conn
	uplink *uplink
	// ctx ends when Close is called.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *uplinkConn) Write(data []byte) (int, error) {
	if c.uplink.waitUntilRunning(c.ctx) != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// Close ends local reads and writes at once, but the origin learns of it only when the uplink runs.
func (c *uplinkConn) Close() error {
	c.cancel()
	go func() {
		_ = c.uplink.waitUntilRunning(context.Background())
		_ = c.Conn.Close()
	}()
	return c.SetDeadline(time.Now())
}

func (c *uplinkConn) Read(buffer []byte) (int, error) {
	if c.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Read(buffer)
}
