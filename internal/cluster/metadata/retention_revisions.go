package metadata

// RetentionRevisions counts the changes of each setting that deletes media. etcd and the archive both store it with their copy of the
// settings, so that a stale cache or a restored backup is not taken for a later change.
type RetentionRevisions struct {
	Retention   uint64 `json:"retention_seconds,omitempty"`
	Thinning    uint64 `json:"thinning_seconds,omitempty"`
	ThinnedRung uint64 `json:"thinned_rung,omitempty"`
}
