package control

import (
	"context"
	"net/http"
	"slices"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/control/admin"
)

func (a *API) listRevokedCertificates(request *http.Request, _ noBody) (admin.RevokedCertificateList, error) {
	revocations, err := listLastKnown(request.Context(), a.EtcdMember, a.RevokedCertificates.Table)
	return admin.RevokedCertificateList{Revocations: revocations}, err
}

func (a *API) readRevocations(ctx context.Context) (revocations []pki.Revocation, err error) {
	entries, err := a.RevokedCertificates.List(ctx)
	for _, entry := range entries {
		revocations = append(revocations, entry.Value)
	}
	return revocations, err
}

func (a *API) revokeCertificate(request *http.Request, body admin.CertificateRevocation) (noBody, error) {
	request, cancel := withResponseDeadline(request)
	defer cancel()
	chain, err := pki.ParseChain([]byte(body.Certificate))
	if err == nil { // The dates of another authority's certificate say nothing about this cluster's.
		err = a.VerifyChain(chain)
	}
	if err != nil {
		return noBody{}, newError(http.StatusBadRequest, "certificate is not a node certificate of this cluster: %v", err)
	}
	revocation := pki.NewRevocation(chain[0])
	if err := revocation.Validate(); err != nil {
		return noBody{}, newError(http.StatusBadRequest, "certificate: %v", err)
	}
	isRevoked := func(node admin.Node) bool {
		report := a.GetReport(node.Name)
		return node.Role == revocation.Role && report != nil && report.HasSharedCertificate == (revocation.Name == "") &&
			revocation.AuthorizeName(node.Name) == nil && !report.CertificateNotBefore.After(revocation.NotBefore)
	}
	excludedNames := map[string]bool{}
	for _, node := range a.describeNodes().Nodes {
		if isRevoked(node) && revocation.Name == "" && !body.IsForced {
			return noBody{}, newError(http.StatusConflict, "the node %q runs with that shared certificate; give it one of its own, or set force to disconnect it", node.Name)
		}
		// A node that is down and has that name may be the reason for the revocation.
		excludedNames[node.Name] = isRevoked(node) || node.Name == revocation.Name && a.GetReport(node.Name) == nil
	}
	revision, err := a.RevokedCertificates.AddRevocation(request.Context(), revocation)
	if err != nil {
		return noBody{}, err
	}
	return noBody{}, a.waitForNodeCaches(request.Context(), revision, func(node admin.Node) bool { return !excludedNames[node.Name] })
}

// isOfAnotherAuthority reports whether the revocations of backup concern other certificates than this cluster's. An earlier release's
// backup names no authority, and is taken for another's if it revokes the certificate that has been installed on this node.
func (a *API) isOfAnotherAuthority(backup admin.Backup) bool {
	if a.Credentials == nil {
		return false
	}
	if len(backup.AuthorityIDs) > 0 {
		return !slices.ContainsFunc(a.Credentials.ListAuthorityIDs(), func(id string) bool { return slices.Contains(backup.AuthorityIDs, id) })
	}
	return slices.ContainsFunc(backup.RevokedCertificates, func(revocation pki.Revocation) bool { return revocation.Includes(a.Credentials.GetCertificate()) })
}

// restoreRevocations applies those of backup, and then those of shards that a control node has signed whose own certificate is not revoked
// by then. It returns the number of the others.
func (a *API) restoreRevocations(ctx context.Context, backup admin.Backup, shards []archive.AccessShard) (skippedCount int, _ error) {
	if a.isOfAnotherAuthority(backup) {
		skippedCount, backup.RevokedCertificates = len(backup.RevokedCertificates), nil
	}
	if err := a.addCertificateRevocations(ctx, backup.RevokedCertificates); err != nil || a.Credentials == nil {
		return skippedCount, err
	}
	known, err := a.readRevocations(ctx)
	if err != nil {
		return 0, err
	}
	var verified, unverified []pki.Revocation
	for _, shard := range shards {
		if signed := shard.RevokedCertificates; signed != nil && a.Credentials.VerifyRevocations(*signed, known) == nil {
			verified = append(verified, signed.Revocations...)
		} else if signed != nil {
			unverified = append(unverified, signed.Revocations...)
		}
	}
	skipped := map[pki.Identity]bool{}
	for _, revocation := range unverified {
		isCovering := func(other pki.Revocation) bool {
			return other.Identity == revocation.Identity && !revocation.NotBefore.After(other.NotBefore)
		}
		if !slices.ContainsFunc(known, isCovering) && !slices.ContainsFunc(verified, isCovering) {
			skipped[revocation.Identity] = true
		}
	}
	// A list of another authority repeats the revocations of its backup.
	return max(skippedCount, len(skipped)), a.addCertificateRevocations(ctx, verified)
}

func (a *API) addCertificateRevocations(ctx context.Context, revocations []pki.Revocation) error {
	for _, revocation := range revocations {
		if _, err := a.RevokedCertificates.AddRevocation(ctx, revocation); err != nil {
			return err
		}
	}
	return nil
}
