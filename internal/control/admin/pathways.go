package admin

import (
	"context"
	"net/http"
)

// Pathway is the cluster's own edges, or one CDN.
type Pathway struct {
	Name   string `json:"name"`
	Weight int    `json:"weight"`
	// RouterCount is the number of running routers that offer the pathway.
	RouterCount int `json:"router_count"`
}

// PathwayList is the response of GET and PATCH /v1/pathways.
type PathwayList struct {
	Pathways []Pathway `json:"pathways"`
	Staleness
}

// DefaultWeight is the value in a PathwayPatch that removes the weight that an operator has set.
const DefaultWeight = -1

// PathwayPatch is the body of PATCH /v1/pathways.
type PathwayPatch struct {
	// Weights is keyed by name. The other pathways keep theirs.
	Weights map[string]int `json:"weights"`
}

// ListPathways returns the pathways in name order.
func (c *Client) ListPathways(ctx context.Context) (PathwayList, error) {
	return callAPI[PathwayList](ctx, c, http.MethodGet, "/v1/pathways", nil)
}

// UpdatePathways changes weights, and returns all pathways.
func (c *Client) UpdatePathways(ctx context.Context, patch PathwayPatch) (PathwayList, error) {
	return callAPI[PathwayList](ctx, c, http.MethodPatch, "/v1/pathways", patch)
}
