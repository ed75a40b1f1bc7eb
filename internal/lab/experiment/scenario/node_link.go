package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"time"
)

// OtherNodes is the side of a NodeLink that has all nodes but those of its other side.
const OtherNodes = "others"

var nodeGroupPattern = regexp.MustCompile(`^(others|(control|ingest|origin|relay|edge|router)(-[1-9]\d*)?|(zone|region)-[1-9]\d*)$`)

// NodeLink delays and drops the packets between two groups of nodes for the whole run. Viewers cross only those between regions.
type NodeLink struct {
	// Between holds two sides. Each is the name of a node, a role, a zone or a region, or OtherNodes.
	Between   []string      `yaml:"between"`
	RoundTrip time.Duration `yaml:"round_trip"`
	// LossShare is the probability that a packet is dropped, in each direction.
	LossShare float64 `yaml:"loss_share"`
	// Mbps, unless it is 0, is the rate of a bottleneck in each direction.
	Mbps float64 `yaml:"mbps"`
	// MaxQueueDelay, unless it is 0, replaces the default length of that bottleneck's queue. Only tests set it.
	MaxQueueDelay time.Duration `yaml:"-"`
}

// HasNode reports whether the side with index 0 or 1 has the node whose name, role, zone and region are labels.
func (l NodeLink) HasNode(side int, labels ...string) bool {
	if l.Between[side] == OtherNodes {
		return !slices.Contains(labels, l.Between[1-side])
	}
	return slices.Contains(labels, l.Between[side])
}

func (l NodeLink) validate(v *validator, path string) {
	const maxRoundTrip = 10 * time.Second
	v.require(len(l.Between) == 2 && l.Between[0] != l.Between[1], path+"between", l.Between, "two different sides, such as [edge-1, others]")
	for index, side := range l.Between {
		v.require(nodeGroupPattern.MatchString(side), fmt.Sprintf("%sbetween[%d]", path, index), fmt.Sprintf("%q", side),
			"the name of a node, a role, a zone or a region, or "+OtherNodes)
	}
	requireRange(v, path+"round_trip", l.RoundTrip, 0, maxRoundTrip)
	requireRange(v, path+"loss_share", l.LossShare, 0, 1)
	requireRange(v, path+"mbps", l.Mbps, 0, maxMbps)
}
