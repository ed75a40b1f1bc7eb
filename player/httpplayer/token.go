package httpplayer

import (
	"errors"
	"net/url"
	"path"
	"regexp"
	"strings"
	"time"

	"vaselka/player"
)

var (
	tokenPattern = regexp.MustCompile(`^[\w.-]+$`)
	// directoryPattern splits a channel's directory into a proxy's prefix, the token's, and the rest.
	directoryPattern = regexp.MustCompile(`^(.*?)(?:/t/[^/]+)?((?:/long-hold)?/live/([^/]+)/)$`)
)

// SetToken replaces the playback token of the current channel from the next request on, until ChangeChannel. Playback
// continues, and resumes if it was refused.
func (p *Player) SetToken(token string) error {
	if !tokenPattern.MatchString(token) {
		return errors.New("token is not a JSON Web Token")
	}
	err := ErrClosed
	p.handleEvent(func(time.Duration) { p.access.token, err = token, nil })
	return err
}

// channelAccess is the current channel, and the token that replaces the one in its URLs unless it is empty.
type channelAccess struct {
	channelName, token string
}

// newChannelAccess takes a URL that the player has accepted.
func newChannelAccess(playlistURL string) channelAccess {
	location, _ := url.Parse(playlistURL)
	return channelAccess{channelName: path.Base(path.Dir(location.EscapedPath()))}
}

// formatPath returns the path and query of request. A prefetch keeps its own token, because its channel may have the same name at another service.
func (a channelAccess) formatPath(request player.Request) string {
	requestPath := string(request.AppendPath(nil))
	if request.IsPrefetch {
		return requestPath
	}
	return a.applyToken(requestPath, request.Source.Directory)
}

// applyToken returns a request's path with the token. directory is the path's prefix. A CDN's path has a signature
// instead, which a router renews when it is refused.
func (a channelAccess) applyToken(requestPath, directory string) string {
	if a.token == "" {
		return requestPath
	}
	parts := directoryPattern.FindStringSubmatch(directory)
	if parts == nil || parts[3] != a.channelName || strings.Contains(parts[1], "/cdn/") {
		return requestPath
	}
	return parts[1] + "/t/" + a.token + parts[2] + strings.TrimPrefix(requestPath, directory)
}
