package origin

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/wire"
)

// cueService carries any number of concurrent cueCalls and their cueReplies, as JSON. A TLS handshake for each update of an
// auction would cost both nodes more than all the rest of it.
const (
	cueService                      = "cues"
	typeCueMessage wire.MessageType = 1
	// cueIdleTimeout closes a connection that carries no request. Until then, the writer awaits this client's earlier commands.
	cueIdleTimeout = channelUseTimeout
)

var cueOptions = wire.Options{
	// JSON spends up to six bytes on a byte of a playlist.
	MaxMessageSize:    8 * hls.MaxCueListSize,
	HeartbeatInterval: commandOptions.HeartbeatInterval,
	SilenceTimeout:    commandOptions.SilenceTimeout,
}

// cueCall is a request, or the answer to a probe if ProbeTime is set. Earlier releases send only CueRequest and CallID.
type cueCall struct {
	CueRequest
	CallID uint64 `json:"call_id"`
	// SendTime is on the client's monotonic clock. It is positive.
	SendTime time.Duration `json:"send_time,omitempty"`
	// WallTime is SendTime on the client's wall clock, in Unix nanoseconds.
	WallTime  int64         `json:"wall_time,omitempty"`
	ProbeTime time.Duration `json:"probe_time,omitempty"`
	// UnsentArrivals holds, by channel, the time of the oldest command that the client has yet to send on this connection. In a request,
	// it covers only the request's channel.
	UnsentArrivals map[string]time.Duration `json:"unsent_arrivals,omitempty"`
}

// cueReply is the answer to a request, or a probe if ProbeTime is set.
type cueReply struct {
	CueAnswer
	CallID uint64    `json:"call_id"`
	Error  *cueError `json:"error,omitempty"`
	// ProbeTime is on the writer's monotonic clock. It is positive.
	ProbeTime time.Duration `json:"probe_time,omitempty"`
}

// CueClient is a Client that also sends cue requests, on one connection per writer.
type CueClient struct {
	Client
	clock   monotonicClock
	clockID uint64

	mutex       sync.Mutex
	connections map[string]*cueConnection
	lastCallID  uint64
	backlogs    map[string]*cueBacklog
}

// NewCueClient returns a client without connections. Each closes by itself once it is idle.
func NewCueClient(dialer wire.Dialer) *CueClient {
	return &CueClient{
		Client: Client{Dialer: dialer}, clock: newMonotonicClock(), clockID: rand.Uint64() | 1,
		connections: map[string]*cueConnection{}, backlogs: map[string]*cueBacklog{},
	}
}

// cueConnection sets conn or dialErr, and then closes dialed. The client's mutex guards the remaining fields.
type cueConnection struct {
	conn    *wire.Conn
	dialErr error
	dialed  chan struct{}

	replies   map[uint64]chan cueReply
	idleTimer *time.Timer
}

// SendCueRequest returns once the record that decides the answer is committed.
func (c *CueClient) SendCueRequest(ctx context.Context, writer topology.Node, request CueRequest) (_ CueAnswer, err error) {
	if request.Command != nil && request.Arrival == nil {
		request.Arrival = c.RegisterArrival(request.Channel, time.Now(), time.Now())
		defer c.ReleaseArrival(request.Arrival)
	}
	connection, callID, replies := c.startCall(writer.PeerAddress, findExchangeTimeout(writer))
	defer c.endCall(connection, callID)
	select {
	case <-connection.dialed:
	case <-ctx.Done():
		return CueAnswer{}, fmt.Errorf("%w: %w", ErrNotSent, ctx.Err())
	}
	if connection.dialErr != nil {
		return CueAnswer{}, fmt.Errorf("%w: %w", ErrNotSent, connection.dialErr)
	}
	if err := c.sendCall(connection, cueCall{CueRequest: request, CallID: callID}); err != nil {
		return CueAnswer{}, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	if request.Command != nil {
		defer func() { c.endAttempt(request.Arrival, err == nil || IsRefusal(err)) }()
	}
	select {
	case reply := <-replies:
		if reply.Error != nil {
			return reply.CueAnswer, reply.Error
		}
		return reply.CueAnswer, nil
	case <-connection.conn.Done():
		return CueAnswer{}, connection.conn.Err()
	case <-ctx.Done():
		return CueAnswer{}, ctx.Err()
	}
}

func (c *CueClient) startCall(address string, dialTimeout time.Duration) (_ *cueConnection, callID uint64, replies <-chan cueReply) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection := c.connections[address]
	if connection == nil {
		connection = &cueConnection{dialed: make(chan struct{}), replies: map[uint64]chan cueReply{}}
		connection.idleTimer = time.AfterFunc(cueIdleTimeout, func() {
			if <-connection.dialed; c.removeConnection(address, connection, true) && connection.conn != nil {
				connection.conn.Close()
			}
		})
		c.connections[address] = connection
		go c.runConnection(address, dialTimeout, connection)
	}
	c.lastCallID++
	connection.replies[c.lastCallID] = make(chan cueReply, 1)
	return connection, c.lastCallID, connection.replies[c.lastCallID]
}

func (c *CueClient) endCall(connection *cueConnection, callID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(connection.replies, callID)
	connection.idleTimer.Reset(cueIdleTimeout)
}

// removeConnection keeps later calls from a connection, and reports whether it has done so.
func (c *CueClient) removeConnection(address string, connection *cueConnection, mustBeIdle bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections[address] != connection || mustBeIdle && len(connection.replies) > 0 {
		return false
	}
	delete(c.connections, address)
	return true
}

func (c *CueClient) runConnection(address string, dialTimeout time.Duration, connection *cueConnection) {
	defer c.removeConnection(address, connection, false)
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	connection.conn, connection.dialErr = c.Dialer.Dial(ctx, address, cueService, cueOptions)
	cancel()
	if close(connection.dialed); connection.dialErr != nil {
		return
	}
	_ = connection.conn.ReceiveAll(func(message wire.Message) error { // The calls get the error from the connection.
		var reply cueReply
		err := json.Unmarshal(message.Body, &reply)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil && reply.ProbeTime != 0 {
			return c.answerProbe(connection, reply.ProbeTime)
		}
		if replies := connection.replies[reply.CallID]; err == nil && replies != nil {
			delete(connection.replies, reply.CallID)
			replies <- reply
		}
		return err
	})
}
