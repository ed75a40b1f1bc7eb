package etcdserver

import (
	"context"
	"crypto/tls"
	"strings"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
)

// RemoveStoppedMember is metadata.Client.RemoveMember for a member whose Raft port does not answer. A missing registration
// does not prove that: a control node cannot register while etcd is full.
func RemoveStoppedMember(ctx context.Context, client *metadata.Client, certificate pki.Files, name string) (isFound bool, _ error) {
	tlsConfig, err := pki.LoadNodeConfig(certificate)
	if err != nil {
		return false, err
	}
	return client.RemoveMember(ctx, name, func(raftURL string) bool { return isMemberRunning(ctx, raftURL, tlsConfig) })
}

func isMemberRunning(ctx context.Context, raftURL string, tlsConfig *tls.Config) bool {
	return surveyMembers(ctx, map[string]string{raftURL: strings.TrimPrefix(raftURL, raftScheme)}, tlsConfig)[0].hasRun
}
