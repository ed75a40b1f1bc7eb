package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

// An operator's own CA may certify these keys.
func TestRevocationsAreSignedWithRSAAndEd25519Keys(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	for _, key := range []crypto.Signer{rsaKey, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} {
		directory := t.TempDir()
		authority, err := loadOrCreateAuthority(getFiles(directory, "ca"))
		require.NoError(t, err)
		certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
			Subject: pkix.Name{CommonName: FormatCommonName(topology.RoleControl)}, DNSNames: []string{NodeName}, NotAfter: time.Now().Add(time.Hour),
		}, authority.parsed.Leaf, key.Public(), authority.parsed.PrivateKey)
		require.NoError(t, err)
		encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(t, err)
		files := GetRoleFiles(directory, topology.RoleControl)
		require.NoError(t, writeKeyPair(files, KeyPair{
			Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), Key: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
		}))
		credentials, err := OpenCredentials(Identity{Role: topology.RoleControl}, func() Files { return files })
		require.NoError(t, err)

		signed, err := credentials.SignRevocations([]Revocation{{Identity{Role: topology.RoleEdge}, time.Now()}})
		require.NoError(t, err)
		require.NoError(t, credentials.VerifyRevocations(signed, nil))
		signed.Revocations[0].Role = topology.RoleRelay
		require.Error(t, credentials.VerifyRevocations(signed, nil))
	}
}
