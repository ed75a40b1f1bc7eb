package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/pemfile"
)

// ErrRevoked is wrapped by the error for a revoked certificate.
var ErrRevoked = errors.New("revoked")

// Credentials holds a node's certificate, the authorities that it trusts, and the revocations that it has learned. All three
// can change while the node runs. It closes each connection whose peer a change makes unacceptable.
type Credentials struct {
	self   Identity
	locate func() Files
	loaded atomic.Pointer[loadedFiles]

	mutex sync.Mutex
	// revocations only grows, so no restore of etcd undoes one for a running node.
	revocations map[Identity]time.Time
	peers       map[*verifiedPeer]struct{}
}

type loadedFiles struct {
	Files
	config       *tls.Config
	authorityPEM []byte
}

// verifiedPeer is the other end of an open connection.
type verifiedPeer struct {
	socket net.Conn
	chain  []*x509.Certificate
}

// OpenCredentials loads the files that locate returns, which must be valid for self.
func OpenCredentials(self Identity, locate func() Files) (*Credentials, error) {
	c := &Credentials{self: self, locate: locate, revocations: map[Identity]time.Time{}, peers: map[*verifiedPeer]struct{}{}}
	_, err := c.Reload()
	return c, err
}

// Reload reads the files again. After an error, the previous ones stay in use. Calls must not overlap.
func (c *Credentials) Reload() (isChanged bool, err error) {
	next := &loadedFiles{Files: c.locate()}
	if next.authorityPEM, err = pemfile.Read(next.Authority); err != nil {
		return false, err
	}
	if next.config, err = LoadNodeConfig(next.Files); err != nil {
		return false, err
	}
	own := next.config.Certificates[0].Leaf
	if ParseRole(own) != c.self.Role {
		return false, fmt.Errorf("%s has the common name %q, expected %q", next.Certificate, own.Subject.CommonName, FormatCommonName(c.self.Role))
	}
	if identity := ParseIdentity(own); identity.Role == "" || identity.AuthorizeName(c.self.Name) != nil {
		return false, fmt.Errorf("%s has the URIs %q, expected %q", next.Certificate, own.URIs, nodeURIPrefix+c.self.Name)
	}
	previous := c.loaded.Swap(next)
	if previous != nil && !previous.config.RootCAs.Equal(next.config.RootCAs) {
		c.closePeers(func(peer *verifiedPeer) bool { return c.VerifyChain(peer.chain) != nil })
		return true, nil
	}
	return previous == nil || previous.Files != next.Files || !previous.config.Certificates[0].Leaf.Equal(own), nil
}

// GetFiles returns the paths that were loaded last.
func (c *Credentials) GetFiles() Files { return c.loaded.Load().Files }

// EncodePEM returns what was loaded last, whatever the files have now: the authorities, and the node's chain followed by its key.
func (c *Credentials) EncodePEM() (authorities, keyPair []byte, _ error) {
	loaded := c.loaded.Load()
	own := loaded.config.Certificates[0]
	for _, certificate := range own.Certificate {
		keyPair = append(keyPair, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	key, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	return loaded.authorityPEM, append(keyPair, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), err
}

// ListAuthorityIDs returns the SHA-256 of the public key of each trusted authority, in hexadecimal.
func (c *Credentials) ListAuthorityIDs() (ids []string) {
	for block, rest := pem.Decode(c.loaded.Load().authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			ids = append(ids, fmt.Sprintf("%x", sha256.Sum256(authority.RawSubjectPublicKeyInfo)))
		}
	}
	return ids
}

// GetCertificate returns the certificate that new connections present.
func (c *Credentials) GetCertificate() *x509.Certificate {
	return c.loaded.Load().config.Certificates[0].Leaf
}

// FindExpiry returns the time from which other nodes reject the certificate.
func (c *Credentials) FindExpiry() time.Time { return FindExpiry(c.loaded.Load().config) }

// VerifyChain returns an error unless a trusted authority has issued chain, which starts with a node's certificate.
func (c *Credentials) VerifyChain(chain []*x509.Certificate) error {
	_, err := verifyChain(chain, c.loaded.Load().config.RootCAs, x509.ExtKeyUsageClientAuth)
	return err
}

// Revoke applies a revocation, and has closed the connections that it affects when it returns.
func (c *Credentials) Revoke(revocation Revocation) {
	c.mutex.Lock()
	if revocation.NotBefore.After(c.revocations[revocation.Identity]) {
		c.revocations[revocation.Identity] = revocation.NotBefore
	}
	c.mutex.Unlock()
	c.closePeers(func(peer *verifiedPeer) bool { return c.CheckRevocation(peer.chain[0]) != nil })
}

// ListRevocations returns the revocations in no order.
func (c *Credentials) ListRevocations() (revocations []Revocation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for identity, notBefore := range c.revocations {
		revocations = append(revocations, Revocation{identity, notBefore})
	}
	return revocations
}

// CheckRevocation returns an error that wraps ErrRevoked, or nil.
func (c *Credentials) CheckRevocation(certificate *x509.Certificate) error {
	identity := ParseIdentity(certificate)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if notBefore, isListed := c.revocations[identity]; isListed && !certificate.NotBefore.After(notBefore) {
		return fmt.Errorf("the certificate of %v is %w", identity, ErrRevoked)
	}
	return nil
}

func (c *Credentials) closePeers(isRefused func(*verifiedPeer) bool) {
	c.mutex.Lock()
	peers := slices.Collect(maps.Keys(c.peers))
	c.mutex.Unlock()
	for _, peer := range peers {
		if isRefused(peer) {
			_ = peer.socket.Close() // Its owner sees the failure, and calls release.
		}
	}
}

// GuardSocket returns the TLS configuration for either end of one connection, whose peer must satisfy authorize and must not be revoked.
// The caller must call release when it closes socket.
func (c *Credentials) GuardSocket(socket net.Conn, authorize func(tls.ConnectionState) error) (config *tls.Config, release func()) {
	loaded, peer, isReleased := c.loaded.Load(), &verifiedPeer{socket: socket}, false
	config = loaded.config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		c.mutex.Lock()
		if peer.chain = state.PeerCertificates; !isReleased {
			c.peers[peer] = struct{}{}
		}
		c.mutex.Unlock()
		// A change from here on closes the socket, so these checks leave no gap.
		if c.loaded.Load() != loaded {
			if err := c.VerifyChain(peer.chain); err != nil {
				return err
			}
		}
		if err := authorize(state); err != nil {
			return err
		}
		return c.CheckRevocation(peer.chain[0])
	}
	return config, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		isReleased = true
		delete(c.peers, peer)
	}
}

// WrapSocket is GuardSocket with a socket whose Close calls release.
func (c *Credentials) WrapSocket(socket net.Conn, authorize func(tls.ConnectionState) error) (net.Conn, *tls.Config) {
	config, release := c.GuardSocket(socket, authorize)
	return &releasingSocket{socket, release}, config
}

type releasingSocket struct {
	net.Conn
	release func()
}

func (s *releasingSocket) Close() error {
	s.release()
	return s.Conn.Close()
}

// RequireControl authorizes only control nodes, which are etcd's members.
func RequireControl(state tls.ConnectionState) error {
	if role := ParseIdentity(state.PeerCertificates[0]).Role; role != topology.RoleControl {
		return fmt.Errorf("the etcd member's certificate has the role %q, expected %s", role, topology.RoleControl)
	}
	return nil
}
