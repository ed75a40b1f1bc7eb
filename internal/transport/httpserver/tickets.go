package httpserver

import (
	"crypto"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"
)

const ticketKeyPeriod = 6 * time.Hour

// ticketKeyOffsets are the periods whose keys open a ticket: the current one, which also seals, the last day's, and
// the next one, for a node whose clock is ahead.
var ticketKeyOffsets = []int64{0, -1, -2, -3, -4, 1}

// ticketKeys lets a TLS 1.3 session resume at every node that has the same private key, and after a restart.
//
// The keys derive from that private key and the time, so no secret is stored or distributed. This keeps forward
// secrecy, because crypto/tls resumes TLS 1.3 only with a new key exchange and without early data. A TLS 1.2 ticket
// holds the secret of its traffic, so it keeps the random keys of one process.
type ticketKeys struct {
	shared, local tls.Config
}

func (k *ticketKeys) rotate(privateKey crypto.PrivateKey, now time.Time) error {
	secret, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return err
	}
	period := now.UnixNano() / int64(ticketKeyPeriod)
	keys := make([][32]byte, len(ticketKeyOffsets))
	for index, offset := range ticketKeyOffsets {
		key, err := hkdf.Key(sha256.New, secret, nil, fmt.Sprint("vaselka session ticket key ", period+offset), len(keys[index]))
		if err != nil {
			return err
		}
		keys[index] = [32]byte(key)
	}
	k.shared.SetSessionTicketKeys(keys)
	return nil
}

func (k *ticketKeys) selectKeys(state tls.ConnectionState) *tls.Config {
	if state.Version >= tls.VersionTLS13 {
		return &k.shared
	}
	return &k.local
}

func (k *ticketKeys) wrapSession(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	return k.selectKeys(state).EncryptTicket(state, session)
}

func (k *ticketKeys) unwrapSession(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
	return k.selectKeys(state).DecryptTicket(ticket, state)
}
