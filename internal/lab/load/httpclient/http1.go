package httpclient

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"vaselka/internal/transport/eventloop"
)

var errUnrequestedData = errors.New("the server sent data without a request")

// http1Pool opens one connection per concurrent request, and keeps them for later requests.
type http1Pool struct {
	loop   *eventloop.Loop
	target *Target
	// handler is nil after the last event.
	handler         ConnHandler
	conns           []*http1Conn
	isConnected     bool
	isReadingPaused bool
}

type http1Conn struct {
	socket
	pool *http1Pool
	// receiver is nil while the connection is idle.
	receiver Receiver
	// request is empty once it has been written.
	request []byte
	parser  responseParser
	isOpen  bool
}

func dialHTTP1(loop *eventloop.Loop, target *Target, handler ConnHandler) *http1Pool {
	pool := &http1Pool{loop: loop, target: target, handler: handler}
	pool.addConn()
	return pool
}

func (p *http1Pool) addConn() *http1Conn {
	conn := &http1Conn{pool: p}
	conn.dial(p.loop, p.target, conn)
	p.conns = append(p.conns, conn)
	return conn
}

func (p *http1Pool) findConn(receiver Receiver) *http1Conn {
	for _, conn := range p.conns {
		if conn.receiver == receiver {
			return conn
		}
	}
	return nil
}

// removeConn returns false if conn was removed before.
func (p *http1Pool) removeConn(conn *http1Conn) bool {
	index := slices.Index(p.conns, conn)
	if index < 0 {
		return false
	}
	p.conns = slices.Delete(p.conns, index, index+1)
	conn.receiver = nil
	conn.reset()
	return true
}

func (p *http1Pool) Send(path []byte, receiver Receiver) {
	if p.handler == nil {
		return
	}
	conn := p.findConn(nil)
	if conn == nil {
		conn = p.addConn()
	}
	conn.request = append(append(conn.request, "GET "...), path...)
	conn.request = append(append(conn.request, " HTTP/1.1\r\nHost: "...), p.target.Authority...)
	if p.target.AcceptsGzip {
		conn.request = append(conn.request, "\r\nAccept-Encoding: gzip, deflate"...)
	}
	conn.request = append(conn.request, "\r\nUser-Agent: "+userAgent+"\r\n\r\n"...)
	conn.receiver, conn.parser = receiver, responseParser{readsAllHeaders: p.target.ReadsAllHeaders}
	if conn.isOpen {
		conn.conn.ScheduleUrgentWrite()
	}
}

// SendLater cannot save a write, because each request has its own connection.
func (p *http1Pool) SendLater(path []byte, receiver Receiver) { p.Send(path, receiver) }

func (p *http1Pool) Flush() {}

func (p *http1Pool) HasLaterInput() bool { return false }

func (p *http1Pool) Cancel(receiver Receiver) { p.removeConn(p.findConn(receiver)) }

func (p *http1Pool) CancelLater(receiver Receiver) { p.Cancel(receiver) }

func (p *http1Pool) HandleQueuedInput() {
	// A receiver may remove connections, and any that this skips is handled in its turn.
	for index := 0; index < len(p.conns); index++ {
		p.conns[index].HandleQueuedInput()
	}
}

func (p *http1Pool) FindQueuedInput() (start time.Time, isQueued bool) {
	for _, conn := range p.conns {
		if start, isQueued = conn.FindQueuedInput(); isQueued {
			break
		}
	}
	return start, isQueued
}

func (p *http1Pool) PauseReading() {
	p.isReadingPaused = true
	for _, conn := range p.conns {
		conn.pauseReading()
	}
}

func (p *http1Pool) Close() {
	p.handler = nil
	for len(p.conns) > 0 {
		p.removeConn(p.conns[0])
	}
}

func (c *http1Conn) HandleOpen(*eventloop.Conn) {
	c.isOpen = true
	if c.pool.isReadingPaused {
		c.pauseReading()
	}
	c.HandleWritable()
	if !c.pool.isConnected {
		c.pool.isConnected = true
		c.pool.handler.HandleConnected()
	}
}

func (c *http1Conn) HandleWritable() {
	if len(c.request) == 0 {
		return
	}
	if observer, isObserver := c.receiver.(SendObserver); isObserver && c.pool.target.ReadsPacketTimes {
		observer.HandleSent(c.writeTimed(c.request))
	} else {
		c.conn.Write(c.request)
	}
	c.request = c.request[:0]
}

func (c *http1Conn) HandleData(data []byte) int {
	c.pool.handler.HandleReadable()
	input := data
	for len(input) > 0 && !c.conn.IsClosed() {
		if c.receiver == nil || len(c.request) > 0 {
			c.HandleClose(errUnrequestedData)
			break
		}
		size, err := c.parser.parse(input, c.receiver)
		if err != nil {
			c.HandleClose(err)
			break
		}
		if size == 0 {
			return len(data) - len(input)
		}
		input = input[size:]
		if receiver := c.receiver; receiver != nil && c.parser.state == stateComplete {
			if c.receiver = nil; c.parser.closesConnection {
				c.pool.removeConn(c)
			}
			receiver.HandleEnd(nil)
		}
	}
	return len(data)
}

// HandleClose ends the whole pool, as the loss of an HTTP/2 connection would, unless the connection was idle.
func (c *http1Conn) HandleClose(err error) {
	wasIdle := c.isOpen && c.receiver == nil
	if !c.pool.removeConn(c) || wasIdle {
		return
	}
	handler := c.pool.handler
	c.pool.Close()
	handler.HandleDisconnected(cmp.Or(err, io.ErrUnexpectedEOF))
}
