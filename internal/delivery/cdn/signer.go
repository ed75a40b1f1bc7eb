package cdn

import (
	"crypto"
	"crypto/hmac"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Signer gives one viewer access to all URLs below a directory of a CDN, which verifies the signature.
type Signer interface {
	// SignDirectory returns the URL, with a trailing slash, and the query with which a viewer reaches a channel's directory
	// until expiry. channelPath is "/live/{channel}/", which follows baseURL and prefix.
	SignDirectory(baseURL string, prefix Prefix, channelPath string, expiry time.Time) (directoryURL, query string, err error)
}

// HMACSigner puts /signed/{expiry}.{signature} before the path, where relative URIs inherit it. The signature is the
// HMAC-SHA256 (RFC 2104), in lower-case hexadecimal, of the expiry in Unix seconds and the Prefix with its trailing slash.
type HMACSigner struct {
	Key []byte
}

// SignDirectory implements Signer.
func (s HMACSigner) SignDirectory(baseURL string, prefix Prefix, channelPath string, expiry time.Time) (directoryURL, query string, err error) {
	expiryText, hash := strconv.FormatInt(expiry.Unix(), 10), hmac.New(sha256.New, s.Key)
	hash.Write([]byte(expiryText + prefix.String() + "/"))
	return fmt.Sprintf("%s/signed/%s.%x%s%s", baseURL, expiryText, hash.Sum(nil), prefix, channelPath), "", nil
}

// SignedQueryNames are the parameters of a CloudFrontSigner's query.
var SignedQueryNames = [...]string{"Policy", "Signature", "Key-Pair-Id"}

// maxCloudFrontExpiry is in January 2038. CloudFront's policies have 32-bit times.
const maxCloudFrontExpiry = math.MaxInt32 - 1

// maxCachedQueryCount bounds a CloudFrontSigner's cache to about 10 MB.
const maxCachedQueryCount = 8192

// cloudFrontEncoding is base64 with "-", "~" and "_" in place of "+", "/" and "=".
var cloudFrontEncoding = base64.NewEncoding("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-~").WithPadding('_')

// CloudFrontSigner makes CloudFront's signed URLs, with a custom policy whose resource ends with a wildcard. It is safe
// for concurrent use.
type CloudFrontSigner struct {
	keyPairID string
	key       *rsa.PrivateKey

	mutex sync.Mutex
	// queries is keyed by policy. A signature takes a millisecond, and the viewers of a crowd have equal policies.
	queries map[string]string
}

// NewCloudFrontSigner takes the ID of a public key in a trusted key group, and its RSA private key in PEM.
func NewCloudFrontSigner(keyPairID string, keyPEM []byte) (*CloudFrontSigner, error) {
	if keyPairID == "" || strings.Trim(keyPairID, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789") != "" {
		return nil, fmt.Errorf("the key pair ID is %.40q, expected capital letters and digits, such as K2JCJMDEHXQW5F", keyPairID)
	}
	key, err := jwt.ParseRSAPrivateKeyFromPEM(keyPEM)
	if err != nil {
		return nil, fmt.Errorf("expected an RSA private key in PEM: %w", err)
	}
	if key.N.BitLen() != 2048 {
		return nil, fmt.Errorf("the RSA key has %d bits, expected the 2048 that CloudFront accepts", key.N.BitLen())
	}
	return &CloudFrontSigner{keyPairID: keyPairID, key: key, queries: map[string]string{}}, nil
}

// SignDirectory implements Signer.
func (s *CloudFrontSigner) SignDirectory(baseURL string, prefix Prefix, channelPath string, expiry time.Time) (directoryURL, query string, err error) {
	prefix.HasSignedQuery = true
	resource, _ := json.Marshal(baseURL + prefix.String() + "/*") // A string cannot fail.
	policy := fmt.Sprintf(`{"Statement":[{"Resource":%s,"Condition":{"DateLessThan":{"AWS:EpochTime":%d}}}]}`, resource, min(expiry.Unix(), maxCloudFrontExpiry))
	query, err = s.signPolicy(policy)
	return baseURL + prefix.String() + channelPath, query, err
}

func (s *CloudFrontSigner) signPolicy(policy string) (string, error) {
	s.mutex.Lock()
	query := s.queries[policy]
	s.mutex.Unlock()
	if query != "" {
		return query, nil
	}
	digest := sha1.Sum([]byte(policy))
	signature, err := rsa.SignPKCS1v15(nil, s.key, crypto.SHA1, digest[:])
	if err != nil {
		return "", fmt.Errorf("signing a CloudFront policy: %w", err)
	}
	query = fmt.Sprintf("%s=%s&%s=%s&%s=%s", SignedQueryNames[0], cloudFrontEncoding.EncodeToString([]byte(policy)),
		SignedQueryNames[1], cloudFrontEncoding.EncodeToString(signature), SignedQueryNames[2], s.keyPairID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queries) == maxCachedQueryCount {
		clear(s.queries)
	}
	s.queries[policy] = query
	return query, nil
}

// RoundExpiry returns the expiry of the signature for a token that lasts until tokenExpiry. It is never later, and equal
// for the tokens of one minute unless they are about to expire.
func RoundExpiry(tokenExpiry, now time.Time) time.Time {
	if tokenExpiry.Sub(now) < 10*time.Minute {
		return tokenExpiry
	}
	return tokenExpiry.Truncate(time.Minute)
}
