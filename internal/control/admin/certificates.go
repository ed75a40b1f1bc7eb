package admin

import (
	"context"
	"net/http"

	"vaselka/internal/cluster/pki"
)

// CertificateRevocation is the body of POST /v1/revoked-certificates.
type CertificateRevocation struct {
	// Certificate is a node's PEM certificate, with any intermediate ones.
	Certificate string `json:"certificate"`
	// IsForced revokes a shared certificate although running nodes of its role have no other.
	IsForced bool `json:"force,omitempty"`
}

// RevokedCertificateList is the response of GET /v1/revoked-certificates.
type RevokedCertificateList struct {
	Revocations []pki.Revocation `json:"revoked_certificates"`
	Staleness
}

// RevokeCertificate makes all nodes refuse a certificate, and the earlier ones of its role and name.
func (c *Client) RevokeCertificate(ctx context.Context, revocation CertificateRevocation) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodPost, "/v1/revoked-certificates", revocation)
	return err
}

// ListRevokedCertificates returns the revocations in the order of role and name.
func (c *Client) ListRevokedCertificates(ctx context.Context) (RevokedCertificateList, error) {
	return callAPI[RevokedCertificateList](ctx, c, http.MethodGet, "/v1/revoked-certificates", nil)
}
