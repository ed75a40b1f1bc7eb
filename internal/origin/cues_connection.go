package origin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	// cueIdleTimeout closes a connection that only exchanges heartbeats.
	cueIdleTimeout = 2 * time.Second
)

var cueOptions = wire.Options{
	// JSON spends up to six bytes on a byte of a playlist.
	MaxMessageSize:    8 * hls.MaxCueListSize,
	HeartbeatInterval: commandOptions.HeartbeatInterval,
	SilenceTimeout:    commandOptions.SilenceTimeout,
}

type cueCall struct {
	CueRequest
	CallID uint64 `json:"call_id"`
}

type cueReply struct {
	CueAnswer
	CallID uint64    `json:"call_id"`
	Error  *cueError `json:"error,omitempty"`
}

func (s *Service) serveCueRequests(conn *wire.Conn) {
	var calls sync.WaitGroup
	defer calls.Wait()
	// The client repeats a request that gets no valid reply, so failures need no handling.
	_ = conn.ReceiveAll(func(message wire.Message) error {
		var call cueCall
		if err := json.Unmarshal(message.Body, &call); err != nil {
			return err
		}
		calls.Go(func() {
			answer, err := s.runCueRequest(call.CueRequest)
			reply := cueReply{CueAnswer: answer, CallID: call.CallID}
			if err != nil {
				reply.Error = &cueError{Message: err.Error(), CauseIndex: findRefusalCause(err), IsUncommitted: errors.Is(err, ErrUncommitted)}
			}
			body, _ := json.Marshal(reply)
			_ = conn.Send(typeCueMessage, body)
		})
		return nil
	})
}

// CueClient is a Client that also sends cue requests, on one connection per writer.
type CueClient struct {
	Client

	mutex       sync.Mutex
	connections map[string]*cueConnection
	lastCallID  uint64
}

// NewCueClient returns a client without connections. Each closes by itself once it is idle.
func NewCueClient(dialer wire.Dialer) *CueClient {
	return &CueClient{Client: Client{Dialer: dialer}, connections: map[string]*cueConnection{}}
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
func (c *CueClient) SendCueRequest(ctx context.Context, writer topology.Node, request CueRequest) (CueAnswer, error) {
	startTime := time.Now()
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
	if request.Command != nil {
		request.Command = new(*request.Command)
		request.Command.RequestAge += time.Since(startTime)
	}
	body, err := json.Marshal(cueCall{request, callID})
	if err != nil {
		return CueAnswer{}, err
	}
	_ = connection.conn.Send(typeCueMessage, body) // A failure closes the connection.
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
		if replies := connection.replies[reply.CallID]; err == nil && replies != nil {
			delete(connection.replies, reply.CallID)
			replies <- reply
		}
		return err
	})
}
