package metadata

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"vaselka/internal/cluster/topology"
)

const (
	// EdgesPathway names the cluster's own edges among the pathways. Each other one is a CDN.
	EdgesPathway = "edges"

	defaultCDNWeight = 100
	maxPathwayWeight = 1_000_000
	maxPathwayCount  = 64
	weightsKey       = "weights"
)

// PathwayWeights holds, by name, the weights that an operator has set. Routers divide new viewers in their proportion.
type PathwayWeights map[string]int

// GetWeight returns the weight of a pathway. By default, the CDNs share all viewers equally.
func (w PathwayWeights) GetWeight(name string) int {
	if weight, isSet := w[name]; isSet || name == EdgesPathway {
		return weight
	}
	return defaultCDNWeight
}

// HasOpenCDN reports whether a CDN has a weight above 0. knownNames are those of the CDNs that may have the default weight.
func (w PathwayWeights) HasOpenCDN(knownNames []string) bool {
	for name, weight := range w {
		if name != EdgesPathway && weight > 0 {
			return true
		}
	}
	return slices.ContainsFunc(knownNames, func(name string) bool { return w.GetWeight(name) > 0 })
}

// Validate checks weights that come from outside the cluster.
func (w PathwayWeights) Validate() error {
	if len(w) > maxPathwayCount {
		return fmt.Errorf("there are %d pathway weights, expected at most %d", len(w), maxPathwayCount)
	}
	for _, name := range slices.Sorted(maps.Keys(w)) {
		if !topology.IsValidLabel(name) {
			return fmt.Errorf(`a pathway's name is %.80q, expected 1 to 128 letters, digits, ".", "-" and "_"`, name)
		}
		if w[name] < 0 || w[name] > maxPathwayWeight {
			return fmt.Errorf("the weight of %q is %d, expected 0 to %d", name, w[name], maxPathwayWeight)
		}
	}
	return nil
}

// Pathways holds all weights under one key, so that a change of several is atomic.
type Pathways struct {
	*Table[PathwayWeights]
}

// NewPathways returns the table. The caller runs it.
func NewPathways(client *Client) Pathways {
	return Pathways{NewTable[PathwayWeights](client, "pathways")}
}

// GetCachedWeights returns a map that the caller must not modify.
func (p Pathways) GetCachedWeights() PathwayWeights { return p.Cached(weightsKey).Value }

// ReadWeights reads the weights from etcd.
func (p Pathways) ReadWeights(ctx context.Context) (PathwayWeights, error) {
	entry, err := p.Get(ctx, weightsKey)
	return entry.Value, err
}

// UpdateWeights stores a copy of the weights that modify has changed.
func (p Pathways) UpdateWeights(ctx context.Context, modify func(PathwayWeights) error) (Entry[PathwayWeights], error) {
	return p.Update(ctx, weightsKey, func(entry Entry[PathwayWeights]) (PathwayWeights, error) {
		weights := PathwayWeights{}
		maps.Copy(weights, entry.Value)
		return weights, modify(weights)
	})
}
