// Package pki issues and loads the certificates of a cluster.
//
// All nodes share one certificate authority. A node certificate proves an Identity, not an address: its common name has the role,
// a URI has the node's name, and its DNS name is NodeName, so a node can change its address without a new certificate.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
)

// NodeName is the DNS name in every node certificate.
const NodeName = "vaselka-node"

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// leafLifetime is below the 825 days that Apple's clients accept.
	leafLifetime = 2 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for machines whose clocks run behind the issuer's.
	clockSkewAllowance = 24 * time.Hour
)

const commonNamePrefix = "vaselka-"

// FormatCommonName returns the common name of a role's certificates.
func FormatCommonName(role topology.Role) string { return commonNamePrefix + string(role) }

// ParseRole returns the role that a certificate's common name has, or "" if it has none.
func ParseRole(certificate *x509.Certificate) topology.Role {
	name, hasPrefix := strings.CutPrefix(certificate.Subject.CommonName, commonNamePrefix)
	if role := topology.Role(name); hasPrefix && slices.Contains(topology.ListRoles(), role) {
		return role
	}
	return ""
}

// KeyPair is a PEM-encoded certificate and its private key.
type KeyPair struct {
	Certificate []byte
	Key         []byte
}

// Authority is a certificate authority that can issue certificates.
type Authority struct {
	KeyPair
	parsed tls.Certificate
}

// NewAuthority generates a self-signed certificate authority.
func NewAuthority() (*Authority, error) {
	pair, err := issueCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Vaselka cluster CA"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityLifetime, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(pair)
}

func parseAuthority(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{KeyPair: pair, parsed: parsed}, nil
}

// IssueNode issues a certificate for both sides of node-to-node connections. Its NotBefore follows previousNotBefore, so that
// the Revocation of an earlier certificate never includes it.
func (a *Authority) IssueNode(identity Identity, previousNotBefore time.Time) (KeyPair, error) {
	return issueCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: FormatCommonName(identity.Role)},
		URIs:        identity.listURIs(),
		NotBefore:   previousNotBefore.Add(time.Second),
		DNSNames:    []string{NodeName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, leafLifetime, a)
}

// IssueServer issues an HTTPS certificate for the given DNS names and IP addresses. It cannot authenticate a client,
// so it gives no access to the peer ports.
func (a *Authority) IssueServer(hosts []string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Vaselka server"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issueCertificate(template, leafLifetime, a)
}

// NewNodeConfig issues a control node's certificate and returns its mutual TLS configuration, without using files.
func (a *Authority) NewNodeConfig() (*tls.Config, error) {
	pair, err := a.IssueNode(Identity{Role: topology.RoleControl}, time.Time{})
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(a.parsed.Leaf)
	return buildMutualConfig(certificate, roots, NodeName), nil
}

// issueCertificate generates a key and signs template with issuer, or with the new key if issuer is nil.
func issueCertificate(template *x509.Certificate, lifetime time.Duration, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if notBefore := time.Now().Add(-clockSkewAllowance); notBefore.After(template.NotBefore) {
		template.NotBefore = notBefore
	}
	template.NotAfter = time.Now().Add(lifetime)
	parent, signer := template, any(key)
	if issuer != nil {
		parent, signer = issuer.parsed.Leaf, issuer.parsed.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, &key.PublicKey, signer)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}

func buildMutualConfig(certificate tls.Certificate, roots *x509.CertPool, serverName string) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   serverName,
		MinVersion:   tls.VersionTLS13,
	}
}

// ParseChain returns the certificates of a PEM file, and skips its other blocks.
func ParseChain(data []byte) (chain []*x509.Certificate, err error) {
	var encoded []byte
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			encoded = append(encoded, block.Bytes...)
		}
	}
	if len(encoded) == 0 {
		return nil, errors.New("found no PEM certificate")
	}
	return x509.ParseCertificates(encoded)
}
