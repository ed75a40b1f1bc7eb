package pki

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

var firstEdge, secondEdge = Identity{topology.RoleEdge, "edge-1"}, Identity{topology.RoleEdge, "edge-2"}

type closableSocket struct {
	net.Conn
	isClosed bool
}

func (s *closableSocket) Close() error {
	s.isClosed = true
	return nil
}

func issueInDirectory(t *testing.T, directory string, identity Identity) *x509.Certificate {
	require.NoError(t, WriteDirectory(directory, nil, identity))
	certificate, err := readCertificate(getIdentityFiles(directory, identity).Certificate)
	require.NoError(t, err)
	return certificate
}

func openInDirectory(t *testing.T, directory string) *Credentials {
	issueInDirectory(t, directory, firstEdge)
	credentials, err := OpenCredentials(firstEdge, func() Files { return FindNodeFiles(directory, firstEdge) })
	require.NoError(t, err)
	return credentials
}

func connectPeer(credentials *Credentials, peer *x509.Certificate) (socket *closableSocket, release func(), err error) {
	socket = new(closableSocket)
	config, release := credentials.GuardSocket(socket, func(tls.ConnectionState) error { return nil })
	return socket, release, config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{peer}})
}

func TestRevocationCoversEarlierCertificatesOfItsIdentityOnly(t *testing.T) {
	directory := t.TempDir()
	credentials := openInDirectory(t, directory)
	shared, other := issueInDirectory(t, directory, Identity{Role: topology.RoleEdge}), credentials.GetCertificate()
	earlier, revoked, later := issueInDirectory(t, directory, secondEdge), issueInDirectory(t, directory, secondEdge), issueInDirectory(t, directory, secondEdge)
	sockets := map[*x509.Certificate]*closableSocket{}
	for _, peer := range []*x509.Certificate{shared, other, earlier, revoked, later} {
		sockets[peer], _, _ = connectPeer(credentials, peer)
	}
	released, release, _ := connectPeer(credentials, revoked)
	release()
	credentials.Revoke(NewRevocation(revoked))
	credentials.Revoke(NewRevocation(earlier))
	require.False(t, released.isClosed)
	for peer, socket := range sockets {
		_, _, err := connectPeer(credentials, peer)
		require.Equal(t, peer == earlier || peer == revoked, socket.isClosed)
		require.Equal(t, socket.isClosed, err != nil)
	}
}

func TestReloadKeepsValidFilesAndDropsThePeersOfARemovedAuthority(t *testing.T) {
	directory, otherDirectory := t.TempDir(), t.TempDir()
	credentials := openInDirectory(t, directory)
	previous, next := credentials.GetCertificate(), issueInDirectory(t, otherDirectory, firstEdge)
	socket, _, err := connectPeer(credentials, previous)
	require.NoError(t, err)
	for _, name := range []string{"node-edge-1.crt", "node-edge-1.key", "ca.crt"} {
		require.Equal(t, previous, credentials.GetCertificate())
		require.False(t, socket.isClosed)
		require.NoError(t, os.Rename(filepath.Join(otherDirectory, name), filepath.Join(directory, name)))
		_, err := credentials.Reload()
		require.Equal(t, name == "ca.crt", err == nil)
	}
	require.True(t, next.Equal(credentials.GetCertificate()))
	require.True(t, socket.isClosed)
}

func TestMalformedNameIsNoSharedCertificate(t *testing.T) {
	for _, texts := range [][]string{{"vaselka://node/"}, {"vaselka://nodes/a"}, {"vaselka://node/a/b"}, {"vaselka://node/a", "vaselka://node/b"}} {
		certificate := new(x509.Certificate)
		certificate.Subject.CommonName = FormatCommonName(topology.RoleEdge)
		for _, text := range texts {
			uri, err := url.Parse(text)
			require.NoError(t, err)
			certificate.URIs = append(certificate.URIs, uri)
		}
		require.Zero(t, ParseIdentity(certificate), texts)
	}
}

func TestRenewalAddsNoSharedCertificateToThoseOfNodes(t *testing.T) {
	directory := t.TempDir()
	previous := issueInDirectory(t, directory, firstEdge)
	require.NoError(t, WriteDirectory(directory, nil))
	renewed, err := readCertificate(FindNodeFiles(directory, firstEdge).Certificate)
	require.NoError(t, err)
	require.True(t, renewed.NotBefore.After(previous.NotBefore))
	require.NoFileExists(t, GetRoleFiles(directory, topology.RoleEdge).Key)
	require.ErrorContains(t, WriteDirectory(directory, nil, Identity{topology.RoleEdge, "../a"}), `name is "../a"`)
}
