package cdn

import (
	"math/rand/v2"
	"slices"
)

// Pathway is one CDN.
type Pathway struct {
	// URL is its base URL, without a trailing slash.
	Name, URL string
	// Signer is nil unless the CDN verifies signed URLs.
	Signer Signer
}

// Choice is a pathway that one viewer can use.
type Choice struct {
	// CDN is nil for the cluster's own edges.
	CDN    *Pathway
	Weight int
}

// Headroom compares the edges' spare capacity with the viewers that a CDN's failure could send to them.
type Headroom struct {
	SpareViewerCount, CDNViewerCount float64
}

// Assignment is the result of Assign.
type Assignment struct {
	// CDNs holds the primary, and perhaps a backup. It is empty for a viewer of the edges.
	CDNs []*Pathway
	// HasEdgeBackup makes an edge the backup of the only CDN.
	HasEdgeBackup bool
}

// Assign draws one viewer's pathways in proportion to their weights, and may modify choices. Full edges take no viewer while
// a CDN can. The backup of a CDN is another one. Without any, only as many viewers get an edge as the edges have room for.
func Assign(choices []Choice, headroom Headroom, random *rand.Rand) Assignment {
	if headroom.SpareViewerCount <= 0 {
		choices = slices.DeleteFunc(choices, func(choice Choice) bool { return choice.CDN == nil })
	}
	primary := drawChoice(choices, random)
	if primary == nil {
		return Assignment{}
	}
	choices = slices.DeleteFunc(choices, func(choice Choice) bool { return choice.CDN == nil || choice.CDN == primary })
	if backup := drawChoice(choices, random); backup != nil {
		return Assignment{CDNs: []*Pathway{primary, backup}}
	}
	return Assignment{CDNs: []*Pathway{primary}, HasEdgeBackup: random.Float64()*headroom.CDNViewerCount < headroom.SpareViewerCount}
}

// drawChoice returns nil for the edges, or if no choice has a weight.
func drawChoice(choices []Choice, random *rand.Rand) (drawn *Pathway) {
	totalWeight := 0
	for _, choice := range choices {
		if totalWeight += choice.Weight; choice.Weight > 0 && random.IntN(totalWeight) < choice.Weight {
			drawn = choice.CDN
		}
	}
	return drawn
}
