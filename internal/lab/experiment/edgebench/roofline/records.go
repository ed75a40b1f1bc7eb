//go:build linux

package roofline

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
)

const (
	recordHeaderSize    = 5
	maxRecordSize       = 16384
	applicationDataType = 23
	nonceSize           = 12
)

// recordLayer is the TLS 1.3 record protocol (RFC 8446 section 5) for AES-128-GCM. Unlike crypto/tls, it encrypts
// straight from the shared response.
type recordLayer struct {
	inbound, outbound trafficKey
}

type trafficKey struct {
	cipher    cipher.AEAD
	iv, nonce [nonceSize]byte
	sequence  uint64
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
	block, blockErr := aes.NewCipher(key)
	err := errors.Join(keyErr, ivErr, blockErr)
	if err == nil {
		copy(k.iv[:], iv)
		k.cipher, err = cipher.NewGCM(block)
	}
	return err
}

func (k *trafficKey) advanceNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequence)
	k.sequence++
	return k.nonce[:]
}

// seal appends the records of data to output. It borrows the byte after each record's plaintext for the content
// type, so data needs one byte of spare capacity.
func (r *recordLayer) seal(output, data []byte) []byte {
	for len(data) > 0 {
		size := min(len(data), maxRecordSize)
		plaintext := data[:size+1]
		borrowed := plaintext[size]
		plaintext[size] = applicationDataType
		output = append(output, applicationDataType, 3, 3)
		output = binary.BigEndian.AppendUint16(output, uint16(len(plaintext)+r.outbound.cipher.Overhead()))
		output = r.outbound.cipher.Seal(output, r.outbound.advanceNonce(), plaintext, output[len(output)-recordHeaderSize:])
		plaintext[size] = borrowed
		data = data[size:]
	}
	return output
}

// open decrypts whole records of application data in place.
func (r *recordLayer) open(input []byte) (data []byte, isValid bool) {
	data = input[:0]
	for len(input) > recordHeaderSize {
		end := min(len(input), recordHeaderSize+int(binary.BigEndian.Uint16(input[3:])))
		ciphertext := input[recordHeaderSize:end]
		plaintext, err := r.inbound.cipher.Open(ciphertext[:0], r.inbound.advanceNonce(), ciphertext, input[:recordHeaderSize])
		plaintext, isData := bytes.CutSuffix(plaintext, []byte{applicationDataType})
		if err != nil || !isData {
			return nil, false
		}
		data, input = append(data, plaintext...), input[end:]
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
