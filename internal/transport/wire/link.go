package wire

import "sync"

// Link is a connection to one service that is dialled by the first Send, and again by the first Send after a
// failure. Messages are delivered in order within a connection, and those queued at a failure are lost.
// Set the exported fields before the first Send.
type Link struct {
	Address string
	Service string
	Dialer  Dialer
	Options Options
	// OnMessage and OnFailure are called from the link's receiving goroutine. A new connection starts only after
	// OnFailure has been entered, so a Send from within it redials.
	OnMessage func(Message)
	OnFailure func(error)

	mutex    sync.Mutex
	conn     *Conn
	isClosed bool
}

// Send is Queue and Flush.
func (l *Link) Send(messageType MessageType, slices ...[]byte) {
	l.Queue(messageType, slices...)
	l.Flush()
}

// Queue queues a message as Conn.Queue does. A failure is reported through OnFailure.
func (l *Link) Queue(messageType MessageType, slices ...[]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	if l.conn == nil {
		l.conn = l.Dialer.Connect(l.Address, l.Service, l.Options)
		go l.receiveMessages(l.conn)
	}
	_ = l.conn.Queue(messageType, slices...) // receiveMessages reports the error.
}

// Flush is Conn.Flush.
func (l *Link) Flush() {
	l.mutex.Lock()
	conn := l.conn
	l.mutex.Unlock()
	if conn != nil {
		conn.Flush()
	}
}

// Close closes the link permanently, without a call to OnFailure.
func (l *Link) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	if l.conn != nil {
		l.conn.Close()
	}
}

func (l *Link) receiveMessages(conn *Conn) {
	err := conn.ReceiveAll(func(message Message) error {
		l.OnMessage(message)
		return nil
	})
	l.mutex.Lock()
	l.conn = nil
	isClosed := l.isClosed
	l.mutex.Unlock()
	if !isClosed {
		l.OnFailure(err)
	}
}
