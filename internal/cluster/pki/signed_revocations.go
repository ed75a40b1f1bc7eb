package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"vaselka/internal/cluster/topology"
)

// revocationsSignaturePrefix separates these signatures from those that the same key makes for TLS.
const revocationsSignaturePrefix = "vaselka revocations 1\x00"

// SignedRevocations can be kept where less trusted nodes can write. A revocation is permanent, so a replay of one is harmless.
type SignedRevocations struct {
	Revocations []Revocation `json:"revocations"`
	// Chain has the DER certificates of the control node that has signed, with its own first.
	Chain     []byte `json:"chain"`
	Signature []byte `json:"signature"`
}

func (s SignedRevocations) encodeMessage() ([]byte, error) {
	data, err := json.Marshal(s.Revocations)
	return append([]byte(revocationsSignaturePrefix), data...), err
}

func selectSignatureAlgorithm(signer *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch signer.PublicKeyAlgorithm {
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	case x509.Ed25519:
		return x509.PureEd25519, 0
	default:
		return x509.ECDSAWithSHA256, crypto.SHA256
	}
}

// SignRevocations signs with the key that new connections use.
func (c *Credentials) SignRevocations(revocations []Revocation) (SignedRevocations, error) {
	own := c.loaded.Load().config.Certificates[0]
	signed := SignedRevocations{Revocations: revocations, Chain: slices.Concat(own.Certificate...)}
	message, err := signed.encodeMessage()
	if err == nil {
		_, hash := selectSignatureAlgorithm(own.Leaf)
		signed.Signature, err = crypto.SignMessage(own.PrivateKey.(crypto.Signer), rand.Reader, message, hash) // TLS needs a Signer too.
	}
	return signed, err
}

// VerifyRevocations returns an error unless the signer is a control node of a trusted authority, whose certificate none of known includes.
func (c *Credentials) VerifyRevocations(signed SignedRevocations, known []Revocation) error {
	chain, err := x509.ParseCertificates(signed.Chain)
	if err != nil || len(chain) == 0 {
		return errors.Join(errors.New("the signer has no certificate"), err)
	}
	signer := chain[0]
	if err := c.VerifyChain(chain); err != nil {
		return err
	}
	if role := ParseIdentity(signer).Role; role != topology.RoleControl {
		return fmt.Errorf("the signer's certificate has the role %q, expected %s", role, topology.RoleControl)
	}
	if slices.ContainsFunc(known, func(revocation Revocation) bool { return revocation.Includes(signer) }) {
		return fmt.Errorf("the signer's certificate is %w", ErrRevoked)
	}
	message, err := signed.encodeMessage()
	if err != nil {
		return err
	}
	algorithm, _ := selectSignatureAlgorithm(signer)
	return signer.CheckSignature(algorithm, message, signed.Signature)
}
