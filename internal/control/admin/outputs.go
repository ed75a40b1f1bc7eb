package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"vaselka/internal/cluster/status"
)

// The types of an output's events.
const (
	EventOutputLive    = "output.live"
	EventOutputSlow    = "output.slow"
	EventOutputFailed  = "output.failed"
	EventOutputStopped = "output.stopped"
)

// OutputRequest is the body of POST /v1/channels/{name}/outputs.
type OutputRequest struct {
	// ID is random if it is empty.
	ID  string `json:"id,omitempty"`
	URL string `json:"url"`
	// Rung is the highest if it is empty.
	Rung string `json:"rung,omitempty"`
}

// OutputPatch is the body of PATCH /v1/channels/{name}/outputs/{id}. A nil field stays as it is.
type OutputPatch struct {
	URL  *string `json:"url,omitempty"`
	Rung *string `json:"rung,omitempty"`
}

// Output is a target of restreaming, with its health.
type Output struct {
	ID string `json:"id"`
	// URL has only the scheme, the host and the port.
	URL       string    `json:"url"`
	Rung      string    `json:"rung,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	// Relay names the node that sends the output, if any.
	Relay string `json:"relay,omitempty"`
	status.Output
	IsPending bool `json:"pending,omitempty"`
	Staleness
}

// OmittedOutput describes an output that a backup cannot restore, because no response has its key.
type OmittedOutput struct {
	ChannelName string `json:"channel"`
	ID          string `json:"id"`
	// URL has only the scheme, the host and the port.
	URL  string `json:"url"`
	Rung string `json:"rung,omitempty"`
}

// OutputList is the response of GET /v1/channels/{name}/outputs.
type OutputList struct {
	Outputs []Output `json:"outputs"`
	Staleness
}

// ListOutputs returns a channel's outputs in the order of their creation.
func (c *Client) ListOutputs(ctx context.Context, name string) (OutputList, error) {
	return callAPI[OutputList](ctx, c, http.MethodGet, buildChannelPath(name)+"/outputs", nil)
}

// CreateOutput adds an output, which starts at once if the channel is live.
func (c *Client) CreateOutput(ctx context.Context, name string, request OutputRequest) (Output, error) {
	return callAPI[Output](ctx, c, http.MethodPost, buildChannelPath(name)+"/outputs", request)
}

// UpdateOutput changes an output, which then connects again.
func (c *Client) UpdateOutput(ctx context.Context, name, id string, patch OutputPatch) (Output, error) {
	return callAPI[Output](ctx, c, http.MethodPatch, buildChannelPath(name)+"/outputs/"+url.PathEscape(id), patch)
}

// DeleteOutput stops and removes an output.
func (c *Client) DeleteOutput(ctx context.Context, name, id string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, buildChannelPath(name)+"/outputs/"+url.PathEscape(id), nil)
	return err
}
