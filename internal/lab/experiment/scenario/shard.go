package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Shard is one of Count parts of a scenario. It implements pflag.Value as "index/count".
type Shard struct {
	// Index is at least 0 and less than Count.
	Index int `json:"index"`
	Count int `json:"count"`
	// Weights holds each shard's relative number of viewers. Without it, the shards are equal.
	Weights []float64 `json:"-"`
	// GroupSize consecutive shards, such as those of one machine, watch the same channels. 0 stands for 1.
	GroupSize int `json:"-"`
	// Region, unless it is 0, is the number of the region in which all of the shard's viewers are.
	Region int `json:"-"`
}

// OnlyShard is the whole scenario.
var OnlyShard = Shard{Index: 0, Count: 1}

// Owns reports whether the shard is responsible for the item with the given zero-based index.
func (s Shard) Owns(itemIndex int) bool { return itemIndex%s.Count == s.Index }

// listShares returns each shard's fraction of the viewers.
func (s Shard) listShares() []float64 {
	if len(s.Weights) == 0 {
		return slices.Repeat([]float64{1 / float64(s.Count)}, s.Count)
	}
	return normalize(slices.Clone(s.Weights))
}

// findGroup returns the shard's group as one shard among the groups.
func (s Shard) findGroup() Shard {
	size := max(1, s.GroupSize)
	group := Shard{Index: s.Index / size, Count: s.Count / size, Weights: make([]float64, len(s.Weights)/size)}
	for index, weight := range s.Weights {
		group.Weights[index/size] += weight
	}
	return group
}

// SelectRange returns the shard's part [start, end) of viewerCount viewers.
func (s Shard) SelectRange(viewerCount int) (start, end int) {
	cumulativeShare := 0.0
	for _, share := range s.listShares()[:s.Index+1] {
		cumulativeShare += share
		start, end = end, int(math.Round(cumulativeShare*float64(viewerCount)))
	}
	return start, end
}

// Validate checks that the groups are whole, and that there is no weight or a positive one for each shard.
func (s Shard) Validate() error {
	if s.GroupSize < 0 || s.Count%max(1, s.GroupSize) != 0 {
		return fmt.Errorf("shard group size is %d, expected a divisor of %d", s.GroupSize, s.Count)
	}
	isInvalid := func(weight float64) bool { return !(weight > 0) || math.IsInf(weight, 0) }
	if len(s.Weights) > 0 && (len(s.Weights) != s.Count || slices.ContainsFunc(s.Weights, isInvalid)) {
		return fmt.Errorf("shard weights are %v, expected %d positive numbers", s.Weights, s.Count)
	}
	return nil
}

// String returns "index/count".
func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Type names the syntax in help texts.
func (Shard) Type() string { return "index/count" }

// Set parses "index/count".
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return fmt.Errorf("shard is %q, expected index/count with 0 <= index < count", text)
	}
	s.Index, s.Count = index, count
	return nil
}
