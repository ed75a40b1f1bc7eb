package cache

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha1"
	"encoding/base64"
	"encoding/json"
	"net/url"
	"slices"
	"strings"
	"time"
)

// Verifier reports whether a CDN serves the request for target at origin, and returns the target that it forwards.
type Verifier func(origin, target string, now time.Time) (forwardedTarget string, isAllowed bool)

// NewCloudFrontVerifier follows CloudFront's documentation of custom policies, for a behavior that restricts /cdn/private/*.
// It shares no code with the signer.
func NewCloudFrontVerifier(keyPairID string, key *rsa.PublicKey) Verifier {
	return func(origin, target string, now time.Time) (string, bool) {
		path, query, _ := strings.Cut(target, "?")
		if !strings.HasPrefix(path, "/cdn/private/") {
			return target, true
		}
		values, _ := url.ParseQuery(query) // A malformed value fails below.
		decodeValue := func(name string) []byte {
			decoded, _ := base64.StdEncoding.DecodeString(strings.NewReplacer("-", "+", "_", "=", "~", "/").Replace(values.Get(name)))
			return decoded
		}
		var policy struct {
			Statement [1]struct {
				Resource  string
				Condition struct{ DateLessThan map[string]int64 }
			}
		}
		digest := sha1.Sum(decodeValue("Policy"))
		if values.Get("Key-Pair-Id") != keyPairID || rsa.VerifyPKCS1v15(key, crypto.SHA1, digest[:], decodeValue("Signature")) != nil ||
			json.Unmarshal(decodeValue("Policy"), &policy) != nil {
			return "", false
		}
		kept := slices.DeleteFunc(strings.Split(query, "&"), func(parameter string) bool {
			name, _, _ := strings.Cut(parameter, "=")
			return name == "Policy" || name == "Signature" || name == "Key-Pair-Id"
		})
		prefix, hasWildcard := strings.CutSuffix(policy.Statement[0].Resource, "*")
		return strings.TrimSuffix(path+"?"+strings.Join(kept, "&"), "?"),
			hasWildcard && strings.HasPrefix(origin+path, prefix) && now.Unix() < policy.Statement[0].Condition.DateLessThan["AWS:EpochTime"]
	}
}
