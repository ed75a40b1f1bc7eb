package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"vaselka/internal/cluster/topology"
)

// Client calls the admin API. A refusal is returned as an *Error. So is a pending change, together with its result.
type Client struct {
	// URLs are the base URLs of control nodes. The next one is tried when a connection cannot be made.
	URLs       []string
	Token      string
	HTTPClient *http.Client
}

// NewClient returns a client of the control nodes at urls.
func NewClient(token string, urls ...string) *Client {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     30 * time.Second,
	}
	return &Client{URLs: urls, Token: token, HTTPClient: &http.Client{Transport: transport, Timeout: time.Minute, CheckRedirect: checkRedirect}}
}

// CreateChannel creates a channel with one stream key.
func (c *Client) CreateChannel(ctx context.Context, request CreateChannelRequest) (IssuedKey, error) {
	return callAPI[IssuedKey](ctx, c, http.MethodPost, "/v1/channels", request)
}

// ProvisionChannel creates a channel, or replaces the stream keys of one that exists, and returns its only key.
// The key is generated if streamKey is empty. A pending revocation of the others shows only in the key's IsPending.
func (c *Client) ProvisionChannel(ctx context.Context, name, streamKey string) (IssuedKey, error) {
	key, err := c.CreateChannel(ctx, CreateChannelRequest{Name: name, StreamKey: streamKey})
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.StatusCode == http.StatusConflict {
		key, err = c.CreateKey(ctx, name, CreateKeyRequest{StreamKey: streamKey, RevokesOthers: true})
	}
	if key.IsPending {
		return key, nil
	}
	return key, err
}

// ListChannels returns all channels in name order.
func (c *Client) ListChannels(ctx context.Context) ([]Channel, error) {
	list, err := c.QueryChannels(ctx, ChannelQuery{})
	return list.Channels, err
}

// QueryChannels returns a page of channels in name order.
func (c *Client) QueryChannels(ctx context.Context, query ChannelQuery) (ChannelList, error) {
	values := url.Values{"after": {query.After}, "label": query.Labels}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	if query.IsLive != nil {
		values.Set("live", strconv.FormatBool(*query.IsLive))
	}
	if query.IsSuspended != nil {
		values.Set("suspended", strconv.FormatBool(*query.IsSuspended))
	}
	return callAPI[ChannelList](ctx, c, http.MethodGet, "/v1/channels?"+values.Encode(), nil)
}

// Channel returns one channel, with its tree.
func (c *Client) Channel(ctx context.Context, name string) (Channel, error) {
	return callAPI[Channel](ctx, c, http.MethodGet, buildChannelPath(name), nil)
}

// DeleteChannel ends the channel's broadcast and removes the channel.
func (c *Client) DeleteChannel(ctx context.Context, name string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, buildChannelPath(name), nil)
	return err
}

// EndBroadcast ends the channel's broadcast, if it has one.
func (c *Client) EndBroadcast(ctx context.Context, name string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodPost, buildChannelPath(name)+"/end", nil)
	return err
}

// CreateKey adds a stream key to a channel. The key works at once, also while the revocation of the others is pending.
func (c *Client) CreateKey(ctx context.Context, name string, request CreateKeyRequest) (IssuedKey, error) {
	return callAPI[IssuedKey](ctx, c, http.MethodPost, buildChannelPath(name)+"/keys", request)
}

// RevokeKey removes a stream key from a channel.
func (c *Client) RevokeKey(ctx context.Context, name, keyID string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, buildChannelPath(name)+"/keys/"+url.PathEscape(keyID), nil)
	return err
}

// CreateToken issues a playback token for a channel.
func (c *Client) CreateToken(ctx context.Context, name string, request TokenRequest) (Token, error) {
	return callAPI[Token](ctx, c, http.MethodPost, buildChannelPath(name)+"/tokens", request)
}

// ListNodes returns the registered nodes.
func (c *Client) ListNodes(ctx context.Context) (NodeList, error) {
	return callAPI[NodeList](ctx, c, http.MethodGet, "/v1/nodes", nil)
}

// ListIngestAddresses returns the addresses at which the registered origins accept encoders. There is at least
// one. A location other than "" selects the origins of that location.
func (c *Client) ListIngestAddresses(ctx context.Context, location string) ([]string, error) {
	list, err := c.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, node := range list.Nodes {
		if node.Role == topology.RoleOrigin && node.IngestAddress != "" && (location == "" || node.Location == location) {
			addresses = append(addresses, node.IngestAddress)
		}
	}
	if len(addresses) == 0 && location != "" {
		return nil, fmt.Errorf("the cluster has no origin with an ingest port in location %q", location)
	}
	if len(addresses) == 0 {
		return nil, errors.New("the cluster has no origin with an ingest port; name an ingest node with --ingest")
	}
	return addresses, nil
}

// RemoveNode records that a stopped origin will never return.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, "/v1/nodes/"+url.PathEscape(name), nil)
	return err
}

// DefragmentEtcd frees the space of etcd's history, so that a full etcd accepts writes again.
func (c *Client) DefragmentEtcd(ctx context.Context) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodPost, "/v1/etcd/defragment", nil)
	return err
}

// Backup returns all channels with their hashed keys.
func (c *Client) Backup(ctx context.Context) (Backup, error) {
	return callAPI[Backup](ctx, c, http.MethodGet, "/v1/backup", nil)
}

// BackupJSON is Backup without decoding, which would drop the fields of a later release.
func (c *Client) BackupJSON(ctx context.Context) (json.RawMessage, error) {
	return callAPI[json.RawMessage](ctx, c, http.MethodGet, "/v1/backup", nil)
}

// RestoreBackupJSON is RestoreBackup for a result of BackupJSON.
func (c *Client) RestoreBackupJSON(ctx context.Context, backup json.RawMessage) (RestoreResult, error) {
	return callAPI[RestoreResult](ctx, c, http.MethodPost, "/v1/restore", backup)
}

// RestoreBackup creates the channels of backup that do not exist.
func (c *Client) RestoreBackup(ctx context.Context, backup Backup) (RestoreResult, error) {
	return callAPI[RestoreResult](ctx, c, http.MethodPost, "/v1/restore", backup)
}

func buildChannelPath(name string) string { return "/v1/channels/" + url.PathEscape(name) }
