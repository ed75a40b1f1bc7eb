package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
)

// nodeURIPrefix precedes the node's name in a URI of its certificate.
const nodeURIPrefix = "vaselka://node/"

// Identity is what a node certificate proves.
type Identity struct {
	Role topology.Role `json:"role"`
	// Name is empty in a shared certificate, with which a node of the role may take any name.
	Name string `json:"name,omitempty"`
}

// ParseIdentity returns an identity without a role unless certificate is a node's.
func ParseIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Role: ParseRole(certificate)}
	for _, uri := range certificate.URIs {
		if uri.Scheme == "vaselka" {
			// A malformed name must not make the certificate a shared one.
			name, _ := strings.CutPrefix(uri.String(), nodeURIPrefix)
			if identity.Name != "" || !topology.IsValidLabel(name) {
				return Identity{}
			}
			identity.Name = name
		}
	}
	return identity
}

func (i Identity) listURIs() []*url.URL {
	if i.Name == "" {
		return nil
	}
	return []*url.URL{{Scheme: "vaselka", Host: "node", Path: "/" + i.Name}}
}

// Validate returns an error unless the identity has a role, and a valid name or none.
func (i Identity) Validate() error {
	if !slices.Contains(topology.ListRoles(), i.Role) {
		return fmt.Errorf("role is %.40q, expected one of %q", i.Role, topology.ListRoles())
	}
	if i.Name != "" && !topology.IsValidLabel(i.Name) {
		return fmt.Errorf(`name is %.200q, expected 1 to 128 letters, digits, ".", "-" and "_"`, i.Name)
	}
	return nil
}

// AuthorizeName returns an error if the identity is bound to another name.
func (i Identity) AuthorizeName(name string) error {
	if i.Name != "" && i.Name != name {
		return fmt.Errorf("the certificate of the %s %q may not act as %.200q", i.Role, i.Name, name)
	}
	return nil
}

func (i Identity) String() string {
	if i.Name == "" {
		return "the shared role " + string(i.Role)
	}
	return fmt.Sprintf("the %s %q", i.Role, i.Name)
}

// Revocation revokes one certificate, and every earlier one of its identity. It compares only dates that the issuer has written.
type Revocation struct {
	Identity
	// NotBefore is that of the newest revoked certificate.
	NotBefore time.Time `json:"not_before"`
}

// NewRevocation returns the revocation of certificate.
func NewRevocation(certificate *x509.Certificate) Revocation {
	return Revocation{ParseIdentity(certificate), certificate.NotBefore.UTC()}
}

// Includes reports whether r revokes certificate.
func (r Revocation) Includes(certificate *x509.Certificate) bool {
	return ParseIdentity(certificate) == r.Identity && !certificate.NotBefore.After(r.NotBefore)
}
