package launcher

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/wait"
)

// minSegmentCount is the number of complete segments that HLS lets a player expect in a live playlist.
const minSegmentCount = 3

// WaitUntilPlaying returns once the router offers the channel, and every edge has enough of it for a stock player.
func (c *Cluster) WaitUntilPlaying(ctx context.Context, channelName string) error {
	var lastFailure error
	for {
		err := c.checkPlayback(ctx, channelName)
		if err == nil {
			return nil
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = err
		}
		if !wait.Sleep(ctx, 4*pollInterval) {
			return fmt.Errorf("channel %s does not play (logs are in %s): %w", channelName, c.directory.path("logs"), lastFailure)
		}
	}
}

func (c *Cluster) checkPlayback(ctx context.Context, channelName string) error {
	channel, err := c.Admin.Channel(ctx, channelName)
	if err != nil {
		return err
	}
	// A broadcast from before a restart is still listed as live, but has no encoder.
	hasEncoder := slices.ContainsFunc(channel.Tree, func(node admin.TreeNode) bool { return node.Writer != nil && node.Writer.HasEncoder })
	if !channel.IsLive || !hasEncoder {
		return fmt.Errorf("health is %q %s", channel.Health.State, channel.Health.Reason)
	}
	path := hls.PathPrefix + channelName + "/"
	if playbackToken, err := c.IssueTokenIfRequired(ctx, channelName); err != nil {
		return err
	} else if playbackToken != "" {
		path = token.FormatPathPrefix(playbackToken) + path
	}
	for _, node := range c.Nodes {
		switch node.Role {
		case topology.RoleRouter:
			_, err = FetchBody(ctx, probeClient, node.URL+path+hls.MultivariantName)
		case topology.RoleEdge:
			err = checkMediaPlaylist(ctx, node.URL+path+channel.Ladder[0].Name+".m3u8")
			if err != nil && strings.Contains(err.Error(), cdn.SecretHeader) {
				err = nil // A shield serves only its CDNs, which may not run yet.
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IssueTokenIfRequired returns a playback token for the channel, or "" if it plays without one.
func (c *Cluster) IssueTokenIfRequired(ctx context.Context, channelName string) (string, error) {
	channel, err := c.Admin.Channel(ctx, channelName)
	if err != nil || !channel.RequiresToken {
		return "", err
	}
	issued, err := c.Admin.CreateToken(ctx, channelName, admin.TokenRequest{})
	return issued.Token, err
}

func checkMediaPlaylist(ctx context.Context, url string) error {
	body, err := FetchBody(ctx, probeClient, url)
	if err != nil {
		return err
	}
	playlist, err := hls.ParseMediaPlaylist(body)
	if err != nil {
		return err
	}
	segmentCount := 0
	for _, segment := range playlist.Segments {
		switch {
		case segment.IsGap:
			segmentCount = 0
		case segment.IsComplete():
			segmentCount++
		}
	}
	if segmentCount < minSegmentCount {
		return fmt.Errorf("%s ends with %d complete segments, expected %d", url, segmentCount, minSegmentCount)
	}
	return nil
}
