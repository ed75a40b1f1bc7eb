// Package witness has the rules that keep old etcd data from voting or answering. It does no I/O.
//
// Raft assumes that a member remembers its log, which a restored disk does not. So a change is confirmed only once a write
// quorum of origins, the witnesses, has synchronized its Position, and a member starts only with a log that reaches what a
// read quorum of them has. See journal/etcd-witnesses.md.
package witness

import "cmp"

// Position identifies an entry of the Raft log. A log whose last entry is not before a committed one contains it.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders positions as Raft's elections do.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// Record is a committed Position of one etcd cluster, and its Set at or after that position.
type Record struct {
	ClusterID uint64   `json:"cluster_id,string"`
	Position  Position `json:"position"`
	Set       Set      `json:"set"`
}

// Includes reports whether a witness with r has no need of other.
func (r Record) Includes(other Record) bool {
	return r.ClusterID == other.ClusterID && !r.Position.IsBefore(other.Position)
}

// Revision is a revision of the keys of one etcd cluster. Unlike a Position, it is in every answer of etcd.
type Revision struct {
	ClusterID uint64 `json:"cluster_id,string"`
	Number    int64  `json:"number"`
}

// Node is an origin and its failure domains.
type Node struct {
	Name    string `json:"name"`
	Region  string `json:"region,omitempty"`
	Zone    string `json:"zone"`
	Machine string `json:"machine"`
}

// Report is what each origin sends to each member, whether or not it is a witness.
type Report struct {
	Node
	// Record is on the origin's disk.
	Record Record `json:"record"`
	// Seen is the newest revision on which the origin may have acted. It covers the writes that wait for no witness, such as a takeover's.
	Seen Revision `json:"seen"`
	// FollowedClusterID is that of the etcd which this process uses, or 0. It accepts records of no other cluster.
	FollowedClusterID uint64 `json:"followed_cluster_id,string"`
	IsDraining        bool   `json:"draining,omitempty"`
}

// ExchangeMethod is the gRPC method with which an origin sends a Report to a member. The answer is a Record to store, or the
// zero Record after a few seconds. Both are JSON in a BytesValue. ReleaseMethod takes the Report of a draining origin, and
// answers with the zero Record once Set.CanRelease holds.
const (
	ServiceName    = "vaselka.Witness"
	ExchangeName   = "Exchange"
	ReleaseName    = "Release"
	ExchangeMethod = "/" + ServiceName + "/" + ExchangeName
	ReleaseMethod  = "/" + ServiceName + "/" + ReleaseName
)
