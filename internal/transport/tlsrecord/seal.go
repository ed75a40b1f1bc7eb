package tlsrecord

import (
	"crypto/tls"
	"errors"
)

const (
	alertLevelWarning = 1
	alertLevelFatal   = 2
)

// Seal appends the records of the concatenation of buffers to output. A nil buffer ends a record, so that the peer
// can open what precedes it before the rest has arrived.
func (l *Layer) Seal(output []byte, buffers [][]byte) []byte {
	// pieces has the size bytes of the next record.
	pieces, size := make([][]byte, 0, 16), 0
	endRecord := func() {
		if size > 0 {
			output = l.outbound.sealRecord(l.updateKeyIfDue(output), append(pieces, []byte{typeApplicationData}), size+1)
			pieces, size = pieces[:0], 0
		}
	}
	for _, buffer := range buffers {
		if buffer == nil {
			endRecord()
		}
		for len(buffer) > 0 {
			pieceSize := min(len(buffer), maxPlaintextSize-size)
			pieces, buffer = append(pieces, buffer[:pieceSize]), buffer[pieceSize:]
			if size += pieceSize; size == maxPlaintextSize {
				endRecord()
			}
		}
	}
	endRecord()
	return output
}

// updateKeyIfDue answers any number of requests with one update, and only when there is data to send (RFC 8446
// section 4.6.3). A peer that does not read therefore causes no output.
func (l *Layer) updateKeyIfDue(output []byte) []byte {
	if l.outbound.sequence < maxRecordsPerKey && !l.isUpdateRequested.Load() {
		return output
	}
	l.isUpdateRequested.Store(false)
	output = l.sealMessage(output, messageKeyUpdate, 0, 0, 1, 0, typeHandshake)
	l.outbound.update()
	return output
}

// SealCloseNotify appends the alert that ends the output.
func (l *Layer) SealCloseNotify(output []byte) []byte {
	return l.sealMessage(output, alertLevelWarning, byte(alertCloseNotify), typeAlert)
}

// SealErrorAlert appends the alert that an error of Open calls for, if any.
func (l *Layer) SealErrorAlert(output []byte, openError error) []byte {
	if alert, isAlert := errors.AsType[tls.AlertError](openError); isAlert {
		return l.sealMessage(output, alertLevelFatal, byte(alert), typeAlert)
	}
	return output
}

func (l *Layer) sealMessage(output []byte, plaintext ...byte) []byte {
	return l.outbound.sealRecord(output, [][]byte{plaintext}, len(plaintext))
}
