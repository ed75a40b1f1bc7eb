package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

const (
	certificateReloadInterval = 10 * time.Second
	// revocationsFileName is in a control node's data directory. Its member meets other members before it can read etcd.
	revocationsFileName = "revoked-certificates"
)

// ReloadOn makes the node read its certificate at each of signals, and not only periodically. It must precede Run.
func (n *Node) ReloadOn(signals <-chan os.Signal) { n.reloadSignals = signals }

func (n *Node) reloadCertificate(ctx context.Context) {
	ticker := time.NewTicker(certificateReloadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.reloadSignals:
		case <-ticker.C:
		}
		isChanged, err := n.authorizer.Reload()
		if err != nil {
			n.logger.Warn("keeping the previous node certificate", "error", err)
			continue
		} else if isChanged {
			n.logger.Info("reloaded the node certificate", "path", n.authorizer.GetFiles().Certificate)
		}
		if n.onCertificateReload != nil {
			if err := n.onCertificateReload(); err != nil {
				n.logger.Warn("the etcd member keeps the previous certificate", "error", err)
			}
		}
	}
}

// followRevocations applies each revocation before the node reports its revision.
func (n *Node) followRevocations() {
	path, isStored := filepath.Join(n.config.dataDirectory, revocationsFileName), n.self.Role == topology.RoleControl
	if isStored {
		var stored []pki.Revocation
		if err := metadata.ReadChecksummedFile(path, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.logger.Warn("revoked certificates are accepted until etcd has been read", "error", err)
		}
		for _, revocation := range stored {
			n.authorizer.Revoke(revocation)
		}
	}
	n.revocations = metadata.NewRevokedCertificates(n.etcd)
	n.revocations.Subscribe(func(change metadata.Change[pki.Revocation]) {
		if !change.Current.Exists() {
			return
		}
		if n.authorizer.Revoke(change.Current.Value); isStored {
			if err := metadata.WriteChecksummedFile(path, n.authorizer.ListRevocations()); err != nil {
				n.logger.Warn("a revocation of a certificate was not stored", "error", err)
			}
		}
	})
	n.addCache(n.revocations)
}
