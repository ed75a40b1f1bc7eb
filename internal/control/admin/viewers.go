package admin

import (
	"context"
	"net/http"
	"net/url"

	"vaselka/internal/cluster/metadata"
)

// RevokedViewerList is the response of GET /v1/channels/{name}/viewers.
type RevokedViewerList struct {
	Viewers []metadata.RevokedViewer `json:"revoked_viewers"`
	Staleness
}

// RevokeViewer makes a channel refuse every token with viewerID, including later ones.
func (c *Client) RevokeViewer(ctx context.Context, name, viewerID string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, buildViewerPath(name, viewerID), nil)
	return err
}

// ReadmitViewer undoes RevokeViewer.
func (c *Client) ReadmitViewer(ctx context.Context, name, viewerID string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodPut, buildViewerPath(name, viewerID), nil)
	return err
}

// ListRevokedViewers returns a channel's revoked viewers in the order of their IDs.
func (c *Client) ListRevokedViewers(ctx context.Context, name string) (RevokedViewerList, error) {
	return callAPI[RevokedViewerList](ctx, c, http.MethodGet, buildChannelPath(name)+"/viewers", nil)
}

func buildViewerPath(name, viewerID string) string {
	return buildChannelPath(name) + "/viewers/" + url.PathEscape(viewerID)
}
