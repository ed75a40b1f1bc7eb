package metadata

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

const (
	fingerprintSecretTableName = "fingerprint-secrets"
	fingerprintSecretKey       = "stream-keys"
)

// FingerprintSecret is the HMAC key of KeyFingerprints. Each history of etcd has its own, which only control nodes and backups know,
// so a reader of the store cannot run a dictionary search for a chosen stream key. It is empty if there is none.
type FingerprintSecret string

// KeyFingerprints identifies the valid stream keys of a channel, whenever they were added.
type KeyFingerprints struct {
	// SecretID identifies the FingerprintSecret of Values.
	SecretID uint64   `json:"secret_id"`
	Values   []uint64 `json:"values,omitempty"`
}

// ReadFingerprintSecret returns the secret of this history, or "" before its first backup.
func (c *Channels) ReadFingerprintSecret(ctx context.Context) (FingerprintSecret, error) {
	entry, err := NewTable[FingerprintSecret](c.client, fingerprintSecretTableName).Get(ctx, fingerprintSecretKey)
	return entry.Value, err
}

// ReadOrCreateFingerprintSecret writes to etcd only in its first successful call of a history.
func (c *Channels) ReadOrCreateFingerprintSecret(ctx context.Context) (FingerprintSecret, error) {
	if secret, err := c.ReadFingerprintSecret(ctx); secret != "" || err != nil {
		return secret, err
	}
	table := NewTable[FingerprintSecret](c.client, fingerprintSecretTableName)
	entry, _, err := table.CompareAndSwap(ctx, fingerprintSecretKey, 0, FingerprintSecret(GenerateSecret()))
	return entry.Value, err
}

// computeFingerprint includes channelID, so that equal keys of two channels are not recognizable.
func (s FingerprintSecret) computeFingerprint(channelID uint64, key StreamKey) uint64 {
	mac := hmac.New(sha256.New, []byte(s))
	_, _ = fmt.Fprintf(mac, "%d/%s", channelID, key.SHA256) // A hash never fails.
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (s FingerprintSecret) computeID() uint64 { return s.computeFingerprint(0, StreamKey{}) }

// ComputeKeyFingerprints returns nil if s is empty.
func (s FingerprintSecret) ComputeKeyFingerprints(channel Channel) *KeyFingerprints {
	if s == "" {
		return nil
	}
	fingerprints := &KeyFingerprints{SecretID: s.computeID()}
	for _, key := range channel.StreamKeys {
		fingerprints.Values = append(fingerprints.Values, s.computeFingerprint(channel.ID, key))
	}
	return fingerprints
}

// SetFingerprintSecret makes a restore identify keys by s.KeyFingerprints instead of s.KeyTimes, if secret is the one that has computed them.
func (s *AccessState) SetFingerprintSecret(secret FingerprintSecret) {
	if secret != "" && s.KeyFingerprints != nil && s.KeyFingerprints.SecretID == secret.computeID() {
		s.fingerprintSecret = secret
	}
}
