package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// These limits are those of crypto/tls.
	maxEmptyRecordCount = 16
	maxMessageSize      = 1 << 16

	messageHeaderSize = 4
)

// The alerts of RFC 8446 section 6.
const (
	alertCloseNotify       tls.AlertError = 0
	alertUnexpectedMessage tls.AlertError = 10
	alertBadRecordMAC      tls.AlertError = 20
	alertRecordOverflow    tls.AlertError = 22
	alertIllegalParameter  tls.AlertError = 47
	alertDecodeError       tls.AlertError = 50
	alertUserCanceled      tls.AlertError = 90
)

// Open appends the application data of the whole records in input to output, and returns the incomplete record that
// follows them. output grows by less than len(input), and must not overlap it.
//
// The error is io.EOF after close_notify. Any error is permanent, and comes with the data that preceded it.
func (l *Layer) Open(output, input []byte) (extended, remainder []byte, err error) {
	for l.openError == nil && len(input) >= headerSize {
		switch size := readRecordSize(input); {
		case input[0] != typeApplicationData:
			l.openError = fmt.Errorf("%w: record has type %d, expected %d", alertUnexpectedMessage, input[0], typeApplicationData)
		case size > MaxRecordSize:
			l.openError = fmt.Errorf("%w: record has %d bytes, limit %d", alertRecordOverflow, size, MaxRecordSize)
		case size > len(input):
			return output, input, nil
		default:
			output, l.openError = l.openRecord(output, input[:size])
			input = input[size:]
		}
	}
	return output, input, l.openError
}

func (l *Layer) openRecord(output, record []byte) ([]byte, error) {
	start := len(output)
	output, isAuthentic := l.inbound.openRecord(output, record)
	if !isAuthentic {
		return output, alertBadRecordMAC
	}
	plaintext := bytes.TrimRight(output[start:], "\x00")
	output = output[:start]
	if len(plaintext) == 0 {
		return output, fmt.Errorf("%w: record has no content type", alertUnexpectedMessage)
	}
	content, contentType := plaintext[:len(plaintext)-1], plaintext[len(plaintext)-1]
	switch {
	case len(l.partialMessage) > 0 && contentType != typeHandshake:
		return output, fmt.Errorf("%w: content type %d interrupts a handshake message", alertUnexpectedMessage, contentType)
	case contentType == typeApplicationData && len(content) > 0:
		l.emptyRecordCount, l.ticketReceiver = 0, nil
		return output[:start+len(content)], nil
	}
	err := l.handleControlRecord(contentType, content)
	if err == nil && l.ticketReceiver != nil {
		err = l.ticketReceiver.receiveTicket(record)
	}
	return output, err
}

func (l *Layer) handleControlRecord(contentType byte, content []byte) error {
	l.emptyRecordCount++
	switch {
	case l.emptyRecordCount > maxEmptyRecordCount:
		return fmt.Errorf("%w: more than %d records in a row have no data", alertUnexpectedMessage, maxEmptyRecordCount)
	case contentType == typeApplicationData:
		return nil
	case contentType == typeAlert:
		return interpretAlert(content)
	case contentType == typeHandshake && len(content) > 0:
		return l.handleMessages(append(l.partialMessage, content...))
	}
	return fmt.Errorf("%w: record has content type %d and %d bytes", alertUnexpectedMessage, contentType, len(content))
}

func interpretAlert(content []byte) error {
	if len(content) != 2 {
		return fmt.Errorf("%w: alert has %d bytes, expected 2", alertDecodeError, len(content))
	}
	switch alert := tls.AlertError(content[1]); alert {
	case alertCloseNotify:
		return io.EOF
	case alertUserCanceled:
		return nil
	default:
		// It is not wrapped, because the peer's alert gets no answer.
		return fmt.Errorf("remote error: %s", alert.Error())
	}
}

func (l *Layer) handleMessages(data []byte) error {
	for len(data) >= messageHeaderSize {
		messageType, size := data[0], int(binary.BigEndian.Uint32(data)&(1<<24-1))
		end := messageHeaderSize + size
		if messageType != messageKeyUpdate && (messageType != messageNewSessionTicket || l.isServer) || size > maxMessageSize {
			return fmt.Errorf("%w: handshake message has type %d and %d bytes", alertUnexpectedMessage, messageType, size)
		}
		if end > len(data) {
			break
		}
		if messageType == messageKeyUpdate {
			if err := l.handleKeyUpdate(data[messageHeaderSize:end], end == len(data)); err != nil {
				return err
			}
		}
		data = data[end:]
	}
	if l.partialMessage = nil; len(data) > 0 {
		l.partialMessage = data
	}
	return nil
}

func (l *Layer) handleKeyUpdate(body []byte, endsRecord bool) error {
	const updateRequested = 1
	switch {
	case !endsRecord:
		return fmt.Errorf("%w: key update does not end its record", alertUnexpectedMessage)
	case len(body) != 1:
		return fmt.Errorf("%w: key update has %d bytes, expected 1", alertDecodeError, len(body))
	case body[0] > updateRequested:
		return fmt.Errorf("%w: key update has request_update=%d", alertIllegalParameter, body[0])
	case body[0] == updateRequested:
		l.isUpdateRequested.Store(true)
	}
	l.ticketReceiver = nil
	l.inbound.update()
	return nil
}
