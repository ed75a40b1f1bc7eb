package cdn

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var privatePrefix = Prefix{ChannelID: 7, AccessKey: "ab"}

func TestHMACSignatureEqualsThatOfOpenSSL(t *testing.T) {
	directoryURL, query, err := HMACSigner{Key: []byte("key")}.SignDirectory("https://cdn", privatePrefix, "/live/shop/", time.Unix(1800000000, 0))
	require.NoError(t, err)
	require.Empty(t, query)
	// printf 1800000000/cdn/private/7.ab/ | openssl dgst -sha256 -hmac key
	require.Equal(t, "https://cdn/signed/1800000000.cfe5b9f97c1c9aabcdacfbebd7162c9eac62e6338592142f6a58b92d01a5a2c4/cdn/private/7.ab/live/shop/", directoryURL)
}

func TestCloudFrontQueryHasASignedCustomPolicy(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	_, err = NewCloudFrontSigner("K2&x=", keyPEM)
	require.ErrorContains(t, err, "key pair ID")
	signer, err := NewCloudFrontSigner("K2JCJMDEHXQW5F", keyPEM)
	require.NoError(t, err)
	directoryURL, query, err := signer.SignDirectory("https://cdn", privatePrefix, "/live/shop/", time.Unix(1800000000, 0))
	require.NoError(t, err)
	require.Equal(t, "https://cdn/cdn/private/7.ab.query/live/shop/", directoryURL)

	values, err := url.ParseQuery(query)
	require.NoError(t, err)
	require.Equal(t, "K2JCJMDEHXQW5F", values.Get("Key-Pair-Id"))
	decodeValue := func(name string) []byte {
		require.NotRegexp(t, "[+=/ ]", values.Get(name))
		decoded, err := base64.StdEncoding.DecodeString(strings.NewReplacer("-", "+", "_", "=", "~", "/").Replace(values.Get(name)))
		require.NoError(t, err)
		return decoded
	}
	policy := decodeValue("Policy")
	require.Equal(t, `{"Statement":[{"Resource":"https://cdn/cdn/private/7.ab.query/*","Condition":{"DateLessThan":{"AWS:EpochTime":1800000000}}}]}`, string(policy))
	digest := sha1.Sum(policy)
	require.NoError(t, rsa.VerifyPKCS1v15(&key.PublicKey, crypto.SHA1, digest[:], decodeValue("Signature")))

	_, query, err = signer.SignDirectory("https://cdn", privatePrefix, "/live/shop/", time.Unix(4_000_000_000, 0))
	require.NoError(t, err)
	values, err = url.ParseQuery(query)
	require.NoError(t, err)
	require.Contains(t, string(decodeValue("Policy")), `{"AWS:EpochTime":2147483646}`)
}
