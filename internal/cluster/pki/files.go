package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/pemfile"
)

var dnsNamePattern = regexp.MustCompile(`^(\*\.)?[\w.-]+$`)

// Files holds the paths of a PEM certificate, its private key, and the authority that it is verified against.
type Files struct {
	Authority   string
	Certificate string
	Key         string
}

// GetRoleFiles returns the paths of a role's node certificate in a certificate directory.
func GetRoleFiles(directory string, role topology.Role) Files {
	return getFiles(directory, string(role))
}

// GetServerFiles returns the paths of the HTTPS certificate in a certificate directory.
func GetServerFiles(directory string) Files { return getFiles(directory, "server") }

func getFiles(directory, name string) Files {
	return Files{
		Authority:   filepath.Join(directory, "ca.crt"),
		Certificate: filepath.Join(directory, name+".crt"),
		Key:         filepath.Join(directory, name+".key"),
	}
}

// WriteDirectory issues each role's certificate into directory, and an HTTPS certificate for hosts, or else for those
// of the one that it issued earlier. It reuses the directory's authority if there is one, so that earlier certificates stay valid.
func WriteDirectory(directory string, hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !dnsNamePattern.MatchString(host) {
			return fmt.Errorf("host is %q, expected a DNS name or an IP address", host)
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(getFiles(directory, "ca"))
	if err != nil {
		return err
	}
	for _, role := range topology.ListRoles() {
		node, err := authority.IssueNode(role)
		if err != nil {
			return err
		}
		if err := writeKeyPair(GetRoleFiles(directory, role), node); err != nil {
			return err
		}
	}
	if len(hosts) == 0 {
		hosts = listCertifiedHosts(GetServerFiles(directory), authority)
	}
	if len(hosts) == 0 {
		return nil
	}
	server, err := authority.IssueServer(hosts)
	if err != nil {
		return err
	}
	return writeKeyPair(GetServerFiles(directory), server)
}

// listCertifiedHosts returns the hosts of an HTTPS certificate, or none unless authority has issued it.
func listCertifiedHosts(files Files, authority *Authority) []string {
	pair, err := pemfile.LoadKeyPair(files.Certificate, files.Key)
	if err != nil || pair.Leaf.CheckSignatureFrom(authority.parsed.Leaf) != nil {
		return nil
	}
	hosts := pair.Leaf.DNSNames
	for _, address := range pair.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

func loadOrCreateAuthority(files Files) (*Authority, error) {
	certificate, err := pemfile.Read(files.Certificate)
	if errors.Is(err, fs.ErrNotExist) {
		if err := checkHasNoKey(filepath.Dir(files.Key)); err != nil {
			return nil, err
		}
		authority, err := NewAuthority()
		if err != nil {
			return nil, err
		}
		return authority, writeKeyPair(files, authority.KeyPair)
	}
	if err != nil {
		return nil, err
	}
	key, err := pemfile.Read(files.Key)
	if err != nil {
		return nil, fmt.Errorf("read the private key of %s: %w", files.Certificate, err)
	}
	return parseAuthority(KeyPair{Certificate: certificate, Key: key})
}

// checkHasNoKey keeps a new authority from replacing the key of an earlier one, or the role keys that it certified.
func checkHasNoKey(directory string) error {
	paths := []string{getFiles(directory, "ca").Key}
	for _, role := range topology.ListRoles() {
		paths = append(paths, GetRoleFiles(directory, role).Key)
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s exists without ca.crt; copy ca.crt from any node, or use an empty directory for a new authority", path))
		}
	}
	return nil
}

func writeKeyPair(files Files, pair KeyPair) error {
	if err := os.WriteFile(files.Key, pair.Key, 0o600); err != nil {
		return err
	}
	return os.WriteFile(files.Certificate, pair.Certificate, 0o644)
}

// LoadRoots reads a PEM file of certificate authorities.
func LoadRoots(path string) (*x509.CertPool, error) {
	data, err := pemfile.Read(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return roots, nil
}

// LoadMutualConfig returns a mutual TLS configuration that verifies a server's certificate against its host name.
func LoadMutualConfig(files Files) (*tls.Config, error) {
	roots, err := LoadRoots(files.Authority)
	if err != nil {
		return nil, err
	}
	certificate, err := pemfile.LoadKeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s: %w", files.Certificate, files.Key, err)
	}
	return buildMutualConfig(certificate, roots, ""), nil
}

// LoadNodeConfig returns the configuration for both sides of node-to-node connections. It fails if other nodes would
// reject the certificate, which is easier to diagnose at start than as handshake errors.
func LoadNodeConfig(files Files) (*tls.Config, error) {
	config, err := LoadMutualConfig(files)
	if err != nil {
		return nil, err
	}
	config.ServerName = NodeName
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if _, err := verifyNodeChain(config, usage); err != nil {
			return nil, fmt.Errorf("%s must be a server and client certificate for %q, issued by %s: %w",
				files.Certificate, NodeName, files.Authority, err)
		}
	}
	return config, nil
}

// FindExpiry returns the time from which other nodes reject the certificate of a result of LoadNodeConfig.
func FindExpiry(config *tls.Config) (expiry time.Time) {
	chains, _ := verifyNodeChain(config, x509.ExtKeyUsageClientAuth) // One that has expired has no chain.
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

func verifyNodeChain(config *tls.Config, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	chain := config.Certificates[0]
	intermediates := x509.NewCertPool()
	for _, encoded := range chain.Certificate[1:] {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, fmt.Errorf("parse the chain: %w", err)
		}
		intermediates.AddCert(certificate)
	}
	return chain.Leaf.Verify(x509.VerifyOptions{
		DNSName: NodeName, Roots: config.RootCAs, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage},
	})
}
