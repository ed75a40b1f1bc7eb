package admin

import (
	"context"
	"net/http"
	"net/url"
)

// Region is the state of one region.
type Region struct {
	Name string `json:"name"`
	// IsDrained reports that an operator has taken the region out of service. That is complete once NodeCount is 0.
	IsDrained bool `json:"drained"`
	// NodeCount counts the registered nodes other than control nodes, and BroadcastCount the live broadcasts that its origins write.
	NodeCount      int `json:"node_count"`
	BroadcastCount int `json:"broadcast_count"`
	// FixedHosts lists the hosts that are connected to the region, and cannot leave it by themselves.
	FixedHosts []FixedHost `json:"fixed_hosts"`
}

// FixedHost is an RTMP, SRT or MP4 encoder.
type FixedHost struct {
	ChannelName string `json:"channel"`
	NodeName    string `json:"node"`
	Protocol    string `json:"protocol"`
}

// RegionList is the response of GET /v1/regions.
type RegionList struct {
	Regions []Region `json:"regions"`
	Staleness
}

// RegionPatch is the body of PATCH /v1/regions/{name}.
type RegionPatch struct {
	IsDrained *bool `json:"drained,omitempty"`
}

// ListRegions returns the regions in name order.
func (c *Client) ListRegions(ctx context.Context) (RegionList, error) {
	return callAPI[RegionList](ctx, c, http.MethodGet, "/v1/regions", nil)
}

// SetRegionDrained starts or undoes the drain of a region, and does not wait for its nodes.
func (c *Client) SetRegionDrained(ctx context.Context, name string, isDrained bool) (Region, error) {
	return callAPI[Region](ctx, c, http.MethodPatch, "/v1/regions/"+url.PathEscape(name), RegionPatch{IsDrained: &isDrained})
}
