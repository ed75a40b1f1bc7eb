package tlsrecord

import (
	"bytes"
	"crypto/fips140"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"

	"vaselka/internal/transport/aesgcm"
)

// Handshake is a crypto/tls connection from which a Layer can take over.
type Handshake struct {
	*tls.Conn
	isServer        bool
	hasSessionCache bool
	socket          handshakeSocket
	secrets         keyLog
}

// Server is like tls.Server. A handshake reads each record's header separately, so socket should buffer its input.
func Server(socket net.Conn, config *tls.Config) *Handshake {
	h := &Handshake{isServer: true, socket: handshakeSocket{Conn: socket}}
	cloned := h.cloneConfig(config)
	if config.WrapSession == nil && config.UnwrapSession == nil {
		// A clone would create ticket keys of its own, with which no later connection could resume.
		cloned.WrapSession, cloned.UnwrapSession = config.EncryptTicket, config.DecryptTicket
	}
	h.Conn = tls.Server(&h.socket, cloned)
	return h
}

// Client is like tls.Client, with the same advice as Server. It ignores session tickets that follow application data.
func Client(socket net.Conn, config *tls.Config) *Handshake {
	h := &Handshake{hasSessionCache: config.ClientSessionCache != nil, socket: handshakeSocket{Conn: socket}}
	h.Conn = tls.Client(&h.socket, h.cloneConfig(config))
	return h
}

// cloneConfig adds a key log, which is how crypto/tls exports traffic secrets.
func (h *Handshake) cloneConfig(config *tls.Config) *tls.Config {
	cloned := config.Clone()
	if cloned.KeyLogWriter = &h.secrets; config.KeyLogWriter != nil {
		cloned.KeyLogWriter = io.MultiWriter(&h.secrets, config.KeyLogWriter)
	}
	return cloned
}

// TakeOver must be called once, after the handshake and before any Read or Write. If it returns a layer, h must not
// be read, written or closed afterwards. If it returns nil, h continues as an ordinary connection.
func (h *Handshake) TakeOver() *Layer {
	written, inboundSecret, outboundSecret := h.socket.written, h.secrets.server, h.secrets.client
	if h.isServer {
		inboundSecret, outboundSecret = outboundSecret, inboundSecret
	}
	h.socket, h.secrets = handshakeSocket{Conn: h.socket.Conn, isFinished: true}, keyLog{}
	if state := h.ConnectionState(); !state.HandshakeComplete || state.CipherSuite != tls.TLS_AES_128_GCM_SHA256 ||
		len(inboundSecret) != sha256.Size || len(outboundSecret) != sha256.Size || !aesgcm.IsSupported() || fips140.Enabled() {
		return nil
	}
	layer := &Layer{isServer: h.isServer}
	layer.inbound.setSecret(inboundSecret)
	layer.outbound.setSecret(outboundSecret)
	// A server's session tickets have used sequence numbers, which must never be used again. Only those records open
	// with the new key, and each advances it.
	for plaintext := make([]byte, 0, len(written)); len(written) > 0; written = written[readRecordSize(written):] {
		layer.outbound.openRecord(plaintext, written[:readRecordSize(written)])
	}
	if h.socket.Conn = new(ticketSocket); h.hasSessionCache {
		layer.ticketReceiver = h
	}
	return layer
}

// receiveTicket passes a record without application data to crypto/tls, which must have had all earlier ones.
func (h *Handshake) receiveTicket(record []byte) error {
	h.socket.Conn = &ticketSocket{record: record}
	if _, err := h.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// keyLog receives one line of the SSLKEYLOGFILE format per write.
type keyLog struct {
	client, server []byte
}

func (l *keyLog) Write(line []byte) (size int, err error) {
	switch fields := bytes.Fields(line); string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		l.client, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		l.server, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// handshakeSocket records the output of a handshake, and keeps crypto/tls from reading past its last record.
type handshakeSocket struct {
	net.Conn
	isFinished bool
	written    []byte
	// offset is the number of bytes that have been read of the record with this header.
	header [headerSize]byte
	offset int
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	if s.isFinished {
		return s.Conn.Read(buffer)
	}
	if s.remainingSize() == 0 {
		s.offset = 0
	}
	size, err := s.Conn.Read(buffer[:min(len(buffer), s.remainingSize())])
	copy(s.header[min(s.offset, headerSize):], buffer[:size])
	s.offset += size
	return size, err
}

func (s *handshakeSocket) remainingSize() int {
	return readRecordSize(s.header[:min(s.offset, headerSize)]) - s.offset
}

func (s *handshakeSocket) Write(records []byte) (int, error) {
	if !s.isFinished {
		s.written = append(s.written, records...)
	}
	return s.Conn.Write(records)
}

// ticketSocket replaces the socket of crypto/tls after a takeover. It drops all output, which would repeat a nonce.
type ticketSocket struct {
	net.Conn
	record []byte
}

func (s *ticketSocket) Read(buffer []byte) (int, error) {
	if len(s.record) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	size := copy(buffer, s.record)
	s.record = s.record[size:]
	return size, nil
}

func (*ticketSocket) Write([]byte) (int, error) { return 0, net.ErrClosed }
