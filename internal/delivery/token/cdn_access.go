package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/golang-jwt/jwt/v5"
)

// accessKeySize is the number of bytes of the HMAC that a URL carries.
const accessKeySize = 16

// DeriveCDNAccessKey returns the key with which one CDN, which verifies its viewers itself, fetches one private channel.
// It depends on the playback key that has signed token, so that the removal of that key revokes both.
func (k *Keys) DeriveCDNAccessKey(token, cdnName, channel string, channelID uint64) (accessKey string, err error) {
	for _, key := range k.set.Keys {
		_, err = jwt.Parse(token, func(*jwt.Token) (any, error) { return key, nil },
			jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation())
		if err == nil {
			return deriveAccessKey(key, cdnName, channel, channelID), nil
		}
	}
	return "", fmt.Errorf("playback token is invalid: %w", err)
}

// VerifyCDNAccessKey reports whether DeriveCDNAccessKey returns accessKey for a token of any of the keys.
func (k *Keys) VerifyCDNAccessKey(accessKey, cdnName, channel string, channelID uint64) bool {
	return slices.ContainsFunc(k.set.Keys, func(key jwt.VerificationKey) bool {
		return hmac.Equal([]byte(accessKey), []byte(deriveAccessKey(key, cdnName, channel, channelID)))
	})
}

func deriveAccessKey(key jwt.VerificationKey, cdnName, channel string, channelID uint64) string {
	hash := hmac.New(sha256.New, key.([]byte))
	// The signed text of a token has no space, so neither is valid as the other.
	fmt.Fprintf(hash, "cdn-access %s %d %s", cdnName, channelID, channel)
	return hex.EncodeToString(hash.Sum(nil)[:accessKeySize])
}
