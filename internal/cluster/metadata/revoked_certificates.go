package metadata

import (
	"context"

	"vaselka/internal/cluster/pki"
)

// revokedCertificatesTableName is read by every role.
const revokedCertificatesTableName = "revoked-certificates"

// RevokedCertificates has the newest revocation of each identity, keyed by role and name. Every node watches it.
type RevokedCertificates struct{ *Table[pki.Revocation] }

// NewRevokedCertificates returns the table of revocations.
func NewRevokedCertificates(client *Client) RevokedCertificates {
	return RevokedCertificates{NewTable[pki.Revocation](client, revokedCertificatesTableName)}
}

// AddRevocation returns an etcd revision from which the table includes revocation.
func (r RevokedCertificates) AddRevocation(ctx context.Context, revocation pki.Revocation) (revision int64, err error) {
	key := string(revocation.Role)
	if revocation.Name != "" {
		key += "/" + revocation.Name
	}
	entry, err := r.Update(ctx, key, func(entry Entry[pki.Revocation]) (pki.Revocation, error) {
		if entry.Value.NotBefore.After(revocation.NotBefore) {
			return entry.Value, nil
		}
		return revocation, nil
	})
	return entry.Revision, err
}
