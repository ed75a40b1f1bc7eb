package etcdserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/transport/durablefile"
)

// copyCertificate gives etcd, which reads fixed paths for each connection that it opens, a copy of the loaded credentials. The
// operator's files may be half replaced. One file has the certificate and the key, so that they change together.
func copyCertificate(credentials *pki.Credentials, dataDirectory string) (pki.Files, error) {
	directory := filepath.Join(dataDirectory, "certificates")
	keyPairPath := filepath.Join(directory, "member.pem")
	files := pki.Files{Authority: filepath.Join(directory, "authority.pem"), Certificate: keyPairPath, Key: keyPairPath}
	authorities, keyPair, err := credentials.EncodePEM()
	if err != nil {
		return files, err
	}
	copies := []durablefile.File{{Path: files.Authority, Data: authorities, Mode: 0o600}, {Path: keyPairPath, Data: keyPair, Mode: 0o600}}
	return files, durablefile.Replace(slices.DeleteFunc(copies, func(file durablefile.File) bool {
		stored, _ := os.ReadFile(file.Path) // One that cannot be read is replaced.
		return bytes.Equal(stored, file.Data)
	})...)
}

// RelinkCertificate must follow each reload of Config.Credentials.
func (m *Member) RelinkCertificate() error {
	m.linkMutex.Lock()
	defer m.linkMutex.Unlock()
	_, err := copyCertificate(m.config.Credentials, m.config.DataDirectory)
	return err
}

// raftListener admits control nodes whose certificates are not revoked.
type raftListener struct {
	net.Listener
	credentials *pki.Credentials
}

func (l raftListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(l.credentials.WrapSocket(socket, pki.RequireControl)), nil
}

// dialPeer connects to the Raft listener at address, and notes the certificate whose key it has.
func (m *Member) dialPeer(ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error), address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(m.config.Credentials.WrapSocket(socket, pki.RequireControl))
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		if errors.Is(err, pki.ErrRevoked) {
			m.peerCertificates.Delete(address)
		}
		return nil, err
	}
	m.peerCertificates.Store(address, conn.ConnectionState().PeerCertificates[0])
	return conn, nil
}
