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
	"vaselka/internal/transport/durablefile"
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

// nodeFilePrefix precedes a node's name in the names of its files.
const nodeFilePrefix = "node-"

func getIdentityFiles(directory string, identity Identity) Files {
	if identity.Name == "" {
		return GetRoleFiles(directory, identity.Role)
	}
	return getFiles(directory, nodeFilePrefix+identity.Name)
}

// FindNodeFiles returns the paths of a node's own certificate, unless the directory has only the shared one of its role.
func FindNodeFiles(directory string, node Identity) Files {
	own, shared := getIdentityFiles(directory, node), GetRoleFiles(directory, node.Role)
	if !isPresent(own.Certificate) && isPresent(shared.Certificate) {
		return shared
	}
	return own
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

// WriteDirectory issues the certificates of identities into directory, and an HTTPS certificate for hosts. Without identities it renews all
// that the directory has, or else issues a shared one for each role. It reuses the directory's authority if there is one, so that earlier
// certificates stay valid.
func WriteDirectory(directory string, hosts []string, identities ...Identity) error {
	for _, identity := range identities {
		if err := identity.Validate(); err != nil {
			return err
		}
	}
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
	if len(identities) == 0 {
		if identities, err = listRenewedIdentities(directory); err != nil {
			return err
		}
		if len(hosts) == 0 {
			hosts = listCertifiedHosts(GetServerFiles(directory), authority)
		}
	}
	for _, identity := range identities {
		files, previousNotBefore := getIdentityFiles(directory, identity), time.Time{}
		if previous, err := readCertificate(files.Certificate); err == nil && previous.NotBefore.Before(time.Now()) {
			previousNotBefore = previous.NotBefore
		}
		node, err := authority.IssueNode(identity, previousNotBefore)
		if err != nil {
			return err
		}
		if err := writeKeyPair(files, node); err != nil {
			return err
		}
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

func readCertificate(path string) (*x509.Certificate, error) {
	data, err := pemfile.Read(path)
	if err != nil {
		return nil, err
	}
	chain, err := ParseChain(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return chain[0], nil
}

// ListSharedIdentities returns one identity for each role.
func ListSharedIdentities() (identities []Identity) {
	for _, role := range topology.ListRoles() {
		identities = append(identities, Identity{Role: role})
	}
	return identities
}

// listRenewedIdentities includes the shared ones unless the directory has only certificates of single nodes.
func listRenewedIdentities(directory string) (identities []Identity, err error) {
	paths, err := fs.Glob(os.DirFS(directory), nodeFilePrefix+"*.crt")
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		certificate, err := readCertificate(filepath.Join(directory, path))
		if err != nil {
			return nil, err
		}
		if identity := ParseIdentity(certificate); identity.Name != "" {
			identities = append(identities, identity)
		}
	}
	hasShared := slices.ContainsFunc(topology.ListRoles(), func(role topology.Role) bool { return isPresent(GetRoleFiles(directory, role).Certificate) })
	if hasShared || len(identities) == 0 {
		identities = append(identities, ListSharedIdentities()...)
	}
	return identities, nil
}

// isPresent is true also if the file cannot be examined, so that reading it reports the cause.
func isPresent(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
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
	nodeKeys, _ := fs.Glob(os.DirFS(directory), nodeFilePrefix+"*.key") // The pattern is valid.
	for _, name := range nodeKeys {
		paths = append(paths, filepath.Join(directory, name))
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s exists without ca.crt; copy ca.crt from any node, or use an empty directory for a new authority", path))
		}
	}
	return nil
}

func writeKeyPair(files Files, pair KeyPair) error {
	return durablefile.Replace(
		durablefile.File{Path: files.Key, Data: pair.Key, Mode: 0o600}, durablefile.File{Path: files.Certificate, Data: pair.Certificate, Mode: 0o644})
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
	chain, err := x509.ParseCertificates(slices.Concat(config.Certificates[0].Certificate...))
	if err != nil {
		return nil, fmt.Errorf("parse the chain: %w", err)
	}
	return verifyChain(chain, config.RootCAs, usage)
}

func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	return chain[0].Verify(x509.VerifyOptions{DNSName: NodeName, Roots: roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}})
}
