//go:build linux

package roofline

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"vaselka/internal/transport/aesgcm"
)

const (
	recordHeaderSize    = 5
	maxRecordSize       = 16384
	applicationDataType = 23
	nonceSize           = 12
)

// recordLayer is the TLS 1.3 record protocol (RFC 8446 section 5) for AES-128-GCM.
type recordLayer struct {
	inbound, outbound trafficKey
}

type trafficKey struct {
	cipher   aesgcm.Key
	iv       [nonceSize]byte
	sequence uint64
}

// performHandshake lets crypto/tls negotiate, and takes the traffic secrets from its key log.
func performHandshake(conn net.Conn, config *tls.Config) (*recordLayer, error) {
	var keyLog strings.Builder
	config = config.Clone()
	config.KeyLogWriter, config.SessionTicketsDisabled, config.MinVersion = &keyLog, true, tls.VersionTLS13
	session := tls.Server(&recordReader{Conn: conn}, config)
	if err := session.Handshake(); err != nil {
		return nil, err
	}
	if suite := session.ConnectionState().CipherSuite; suite != tls.TLS_AES_128_GCM_SHA256 {
		return nil, fmt.Errorf("the cipher suite is %s, expected AES-128-GCM", tls.CipherSuiteName(suite))
	}
	secrets := map[string][]byte{}
	for line := range strings.Lines(keyLog.String()) {
		var label string
		var clientRandom, secret []byte
		if _, err := fmt.Sscanf(line, "%s %x %x", &label, &clientRandom, &secret); err != nil {
			return nil, err
		}
		secrets[label] = secret
	}
	layer := new(recordLayer)
	return layer, errors.Join(
		layer.inbound.derive(secrets["CLIENT_TRAFFIC_SECRET_0"]), layer.outbound.derive(secrets["SERVER_TRAFFIC_SECRET_0"]))
}

func (k *trafficKey) derive(secret []byte) error {
	key, keyErr := hkdf.Expand(sha256.New, secret, "\x00\x10\x09tls13 key\x00", 16)
	iv, ivErr := hkdf.Expand(sha256.New, secret, "\x00\x0c\x08tls13 iv\x00", nonceSize)
	err := errors.Join(keyErr, ivErr)
	if err == nil {
		copy(k.iv[:], iv)
		k.cipher.Expand([aesgcm.KeySize]byte(key))
	}
	return err
}

func (k *trafficKey) advanceNonce() [nonceSize]byte {
	nonce := k.iv
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequence)
	k.sequence++
	return nonce
}

// seal appends the records of data to output.
func (r *recordLayer) seal(output, data []byte) []byte {
	for content := range slices.Chunk(data, maxRecordSize) {
		output = append(output, applicationDataType, 3, 3)
		output = binary.BigEndian.AppendUint16(output, uint16(len(content)+1+aesgcm.TagSize))
		output = r.outbound.cipher.Seal(output, r.outbound.advanceNonce(),
			[][]byte{content, {applicationDataType}}, output[len(output)-recordHeaderSize:])
	}
	return output
}

// open appends the application data of whole records to data.
func (r *recordLayer) open(data, input []byte) (extended []byte, isValid bool) {
	for len(input) > recordHeaderSize {
		end := min(len(input), recordHeaderSize+int(binary.BigEndian.Uint16(input[3:])))
		plaintext, isAuthentic := r.inbound.cipher.Open(data, r.inbound.advanceNonce(), input[recordHeaderSize:end], input[:recordHeaderSize])
		if data, isValid = bytes.CutSuffix(plaintext, []byte{applicationDataType}); !isAuthentic || !isValid {
			return nil, false
		}
		input = input[end:]
	}
	return data, len(input) == 0
}

// recordReader never reads past the end of a record, so that the handshake leaves the first request in the socket.
type recordReader struct {
	net.Conn
	record bytes.Buffer
}

func (r *recordReader) Read(buffer []byte) (int, error) {
	if r.record.Len() == 0 {
		if _, err := io.CopyN(&r.record, r.Conn, recordHeaderSize); err != nil {
			return 0, err
		}
		if _, err := io.CopyN(&r.record, r.Conn, int64(binary.BigEndian.Uint16(r.record.Bytes()[3:]))); err != nil {
			return 0, err
		}
	}
	return r.record.Read(buffer)
}
