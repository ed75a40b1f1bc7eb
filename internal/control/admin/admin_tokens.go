package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Scope is a group of operations that an admin token may use.
type Scope string

// The scopes. None implies another, except ScopeAdmin.
const (
	// ScopeRead shows channels and nodes.
	ScopeRead Scope = "read"
	// ScopeCues lists, starts, updates and ends cues, and adds captions.
	ScopeCues Scope = "cues"
	// ScopePlayback issues playback tokens, and revokes viewers.
	ScopePlayback Scope = "playback"
	// ScopeChannels creates, changes, ends and deletes channels, and manages their stream keys.
	ScopeChannels Scope = "channels"
	// ScopeAdmin allows every operation.
	ScopeAdmin Scope = "admin"
)

// ListScopes returns all scopes.
func ListScopes() []Scope {
	return []Scope{ScopeRead, ScopeCues, ScopePlayback, ScopeChannels, ScopeAdmin}
}

// ScopedTokenRequest is the body of POST /v1/admin-tokens.
type ScopedTokenRequest struct {
	Name   string  `json:"name"`
	Scopes []Scope `json:"scopes"`
}

// ScopedToken is an admin token that the API has issued.
type ScopedToken struct {
	Name      string    `json:"name"`
	Scopes    []Scope   `json:"scopes"`
	CreatedAt time.Time `json:"created_at"`
	// Token is set only in the response that issues it.
	Token string `json:"token,omitempty"`
}

// ScopedTokenList is the response of GET /v1/admin-tokens.
type ScopedTokenList struct {
	Tokens []ScopedToken `json:"tokens"`
	Staleness
}

// StoredToken is a ScopedToken in etcd and in a backup. A revoked one is stored without SHA256, so that a restore
// cannot bring it back.
type StoredToken struct {
	SHA256    string    `json:"sha256"`
	Scopes    []Scope   `json:"scopes"`
	CreatedAt time.Time `json:"created_at"`
	// RevokedHashes are those of the name's earlier tokens, oldest first. A backup has them in RevokedTokenHashes.
	RevokedHashes []string `json:"revoked_sha256,omitempty"`
}

// CreateScopedToken issues an admin token.
func (c *Client) CreateScopedToken(ctx context.Context, request ScopedTokenRequest) (ScopedToken, error) {
	return callAPI[ScopedToken](ctx, c, http.MethodPost, "/v1/admin-tokens", request)
}

// ListScopedTokens returns the issued admin tokens in name order.
func (c *Client) ListScopedTokens(ctx context.Context) (ScopedTokenList, error) {
	return callAPI[ScopedTokenList](ctx, c, http.MethodGet, "/v1/admin-tokens", nil)
}

// RevokeScopedToken revokes an issued admin token.
func (c *Client) RevokeScopedToken(ctx context.Context, name string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, "/v1/admin-tokens/"+url.PathEscape(name), nil)
	return err
}
