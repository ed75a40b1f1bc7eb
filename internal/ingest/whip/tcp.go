package whip

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"time"
)

// maxUnsentCount holds about a second of feedback. Beyond it packets are dropped, as UDP would drop them.
const maxUnsentCount = 64

// tcpStream carries packets after 2-byte lengths (RFC 4571), for a sender whose network blocks UDP.
type tcpStream struct {
	unsent chan []byte
	// close ends the connection after the unsent packets.
	close context.CancelFunc
}

// IsFirstByteOfTCP reports whether a connection starts as ICE over TCP does: with the length of a connectivity check.
func IsFirstByteOfTCP(firstByte byte) bool { return firstByte <= 2 }

// ServeTCP serves a connection to a passive TCP candidate (RFC 6544) until it or its session ends. The first packet must
// be a session's connectivity check. ServeTCP then removes the connection's deadline, and calls onAuthenticated.
func (e *Endpoint) ServeTCP(conn net.Conn, onAuthenticated func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	source := path{stream: &tcpStream{unsent: make(chan []byte, maxUnsentCount), close: cancel}}
	source.address, _ = netip.ParseAddrPort(conn.RemoteAddr().String()) // Every TCP address has this form.
	go source.stream.writePackets(ctx, conn)

	reader := bufio.NewReader(conn)
	if data, err := readFramedPacket(reader); err != nil || e.dispatchPacket(data, source) == nil {
		return
	}
	_ = conn.SetDeadline(time.Time{}) // The next read reports a closed socket.
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now().Add(time.Second)) })()
	onAuthenticated()
	for data, err := readFramedPacket(reader); err == nil; data, err = readFramedPacket(reader) {
		e.dispatchPacket(data, source)
	}
}

// readFramedPacket returns bytes that are valid until the next read.
func readFramedPacket(reader *bufio.Reader) ([]byte, error) {
	var size uint16
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	} else if size > maxPacketSize {
		return nil, io.ErrShortBuffer
	}
	data, err := reader.Peek(int(size))
	_, _ = reader.Discard(len(data)) // They are buffered.
	return data, err
}

func (s *tcpStream) queuePacket(data []byte) {
	select {
	case s.unsent <- append(binary.BigEndian.AppendUint16(nil, uint16(len(data))), data...):
	default:
	}
}

func (s *tcpStream) writePackets(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	for ctx.Err() == nil || len(s.unsent) > 0 {
		select {
		case data := <-s.unsent:
			if _, err := conn.Write(data); err != nil {
				return
			}
		case <-ctx.Done():
		}
	}
}
