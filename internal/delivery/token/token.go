// Package token signs and verifies playback tokens.
//
// A token is a JSON Web Token, signed with HS256, whose "sub" is a channel name, whose "exp" is required, and whose
// "vaselka_channel" is the channel's ID. "viewer_id" and "scope" are optional. It travels as the path prefix /t/{token}. Relative URIs inherit a path prefix,
// so every player passes it on, while playlists stay identical for all viewers.
package token

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"vaselka/internal/media"
)

const (
	pathPrefix = "/t/"
	// MinKeySize is the least number of bytes in a key, which RFC 7518 sets for HS256.
	MinKeySize = 32
	// RevocationBound is the greatest age of the answer, from etcd or a channel's writer, on which a node serves media. So
	// long after both have a deletion or a change to private, every node follows it or serves nothing.
	RevocationBound = 2 * time.Second
	// MaxLifetime bounds the remaining lifetime of a token that names a viewer, so that a revocation can be forgotten.
	MaxLifetime = 30 * 24 * time.Hour
	// ClockTolerance is by how much the clocks of a token's issuer and of two nodes may differ.
	ClockTolerance = time.Hour
	// publicGrantLifetime bounds the time for which a channel still plays without a token after it is made private.
	publicGrantLifetime = time.Second
	// historyPrefixLength keeps URLs short, and leaves 40 random bits.
	historyPrefixLength = 8
)

// ErrMissing is returned for an empty token.
var ErrMissing = errors.New("playback token is missing: expected a path that starts with /t/{token}")

// ErrAccessUnknown is returned in place of a refusal that may not apply. It is temporary.
var ErrAccessUnknown = errors.New("this node does not know the channel's current access rules")

// ErrNoKeys is a fault of the node and not of the token, which another node may accept.
var ErrNoKeys = errors.New("the channel needs a playback token, which this node cannot verify, because it has no --playback-key-file")

// These refusals apply to public channels too.
var (
	ErrViewerRevoked    = errors.New("this viewer's access to the channel has been revoked")
	ErrChannelSuspended = errors.New("a moderator has suspended the channel")
)

// IsLiftable reports a refusal that a change of the channel's access rules can end, and that is no fault of a token.
// A node that may have missed such a change must not present it as final.
func IsLiftable(err error) bool {
	return errors.Is(err, ErrMissing) || errors.Is(err, ErrViewerRevoked) || errors.Is(err, ErrChannelSuspended)
}

// RefuseWithoutKeys returns the error of a node without Keys for a channel that requires a token.
func RefuseWithoutKeys(token string) error {
	if token == "" {
		return ErrMissing
	}
	return ErrNoKeys
}

// Keys is a set of signing keys. The first one signs and all verify, which allows rotation.
type Keys struct {
	// IsPublic, if set, reports whether a channel plays without a token. It must not block.
	IsPublic func(channel string) (isPublic, isKnown bool)
	// FindChannelID, if set, returns the cached ID of a channel, or 0, and whether the cache is current and has reached
	// minRevision of the etcd with historyID. It must not block.
	FindChannelID func(channel, historyID string, minRevision int64) (id uint64, isCurrent bool)
	// FindNameRelease, if set, returns the Unix time at which another channel of a channel's name was last deleted, or 0. It must not block.
	FindNameRelease func(channel string) (releaseSeconds int64, isKnown bool)
	// IsViewerRevoked, if set, reports whether the cache has a viewer's revocation for the channel with channelID, or if that
	// is 0 for the one that has the name. It must not block.
	IsViewerRevoked func(channel string, channelID uint64, viewerID string) bool
	set             jwt.VerificationKeySet
}

// ParseKeys reads one key per line. It ignores empty lines, and white space around a key.
func ParseKeys(text string) (*Keys, error) {
	keys, passphraseCount := &Keys{}, 0
	for line := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == '\n' || character == '\r' }) {
		key, index := strings.TrimSpace(strings.TrimPrefix(line, "\uFEFF")), len(keys.set.Keys)
		if key == "" {
			continue
		}
		// Anyone who knows a comment's text, such as a retired key, could sign with it.
		if key[0] == '#' || strings.Contains(key, " #") || strings.Contains(key, "\t#") {
			return nil, fmt.Errorf("playback key %d looks like a comment, expected only keys", index+1)
		}
		if len(key) < MinKeySize {
			return nil, fmt.Errorf("playback key %d has %d bytes, expected at least %d", index+1, len(key), MinKeySize)
		}
		// A passphrase cannot be told from a title or a comment, except that those accompany keys without spaces.
		if strings.ContainsAny(key, " \t") {
			passphraseCount++
		}
		if passphraseCount != 0 && passphraseCount != index+1 {
			return nil, fmt.Errorf("only %d of the first %d playback keys contain spaces, expected all or none, and no title or comment", passphraseCount, index+1)
		}
		keys.set.Keys = append(keys.set.Keys, []byte(key))
	}
	if len(keys.set.Keys) == 0 {
		return nil, errors.New("playback key list is empty")
	}
	return keys, nil
}

type playbackClaims struct {
	jwt.RegisteredClaims
	// ChannelID, unless it is 0, excludes other channels of the same name.
	ChannelID uint64 `json:"vaselka_channel,string,omitempty"`
	// Revision is one of etcd at which that channel existed, or 0. A cache from before it cannot know the channel.
	Revision int64 `json:"vaselka_revision,omitempty"`
	// HistoryID is a prefix of the ID of the etcd cluster that Revision belongs to.
	HistoryID string        `json:"vaselka_history,omitempty"`
	ViewerID  viewerIDClaim `json:"viewer_id,omitempty"`
	Scope     textClaim     `json:"scope,omitempty"`
}

// Grant is the access that a request has.
type Grant struct {
	// VerifiedToken is empty if the request may only play because the channel is public.
	VerifiedToken string
	Expiry        time.Time
	// ChannelID is the only channel that the token plays, or 0.
	ChannelID uint64
	Holder
}

// Sign returns a token that plays a channel until expiry, unless its name has been reused.
func (k *Keys) Sign(channel string, expiry time.Time) (string, error) {
	return k.SignForChannelID(channel, 0, "", 0, expiry)
}

// SignForChannelID is Sign for only the channel with the given ID, which existed at revision of historyID.
func (k *Keys) SignForChannelID(channel string, channelID uint64, historyID string, revision int64, expiry time.Time) (string, error) {
	return k.SignForHolder(Holder{}, channel, channelID, historyID, revision, expiry)
}

// SignForHolder is SignForChannelID with the claims of holder.
func (k *Keys) SignForHolder(holder Holder, channel string, channelID uint64, historyID string, revision int64, expiry time.Time) (string, error) {
	historyID = historyID[:min(len(historyID), historyPrefixLength)]
	claims := playbackClaims{jwt.RegisteredClaims{Subject: channel, ExpiresAt: jwt.NewNumericDate(expiry)}, channelID, revision, historyID, viewerIDClaim(holder.ViewerID), textClaim(holder.Scope)}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(k.set.Keys[0])
}

// Authorize is Verify, but also allows a request for a public channel, unless its viewer is revoked.
func (k *Keys) Authorize(token, channel string, now time.Time) (Grant, error) {
	granted, err := k.Verify(token, channel, now)
	if err == nil || errors.Is(err, ErrViewerRevoked) {
		return granted, err
	}
	if k.IsPublic != nil {
		switch isPublic, isKnown := k.IsPublic(channel); {
		case isPublic:
			return Grant{Expiry: now.Add(publicGrantLifetime)}, nil
		case !isKnown:
			err = ErrAccessUnknown
		}
	}
	return Grant{}, err
}

// Verify returns the grant of a token that allows playing channel at now.
func (k *Keys) Verify(token, channel string, now time.Time) (Grant, error) {
	if token == "" {
		return Grant{}, ErrMissing
	}
	// The base64 decoder skips line breaks, and a verified token is written into playlists.
	if strings.ContainsAny(token, "\r\n") {
		return Grant{}, errors.New("playback token contains a line break")
	}
	var claims playbackClaims
	_, err := jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return k.set, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}),
		jwt.WithExpirationRequired(),
		jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return Grant{}, fmt.Errorf("playback token is invalid: %w", err)
	}
	if claims.Subject != channel {
		return Grant{}, fmt.Errorf("playback token is for channel %q, not %q", claims.Subject, channel)
	}
	if claims.ChannelID != 0 && k.FindChannelID != nil {
		switch id, isCurrent := k.FindChannelID(channel, claims.HistoryID, claims.Revision); {
		case id == 0 || id == claims.ChannelID:
		case isCurrent:
			return Grant{}, fmt.Errorf("playback token is for a deleted channel of the name %q: vaselka_channel is %d", channel, claims.ChannelID)
		default:
			return Grant{}, ErrAccessUnknown
		}
	}
	if claims.ChannelID == 0 && k.FindNameRelease != nil {
		if err := k.verifyIssueTime(&claims); err != nil {
			return Grant{}, err
		}
	}
	if claims.ViewerID != "" {
		if err := k.verifyViewer(&claims, now); err != nil {
			return Grant{}, err
		}
	}
	return Grant{token, claims.ExpiresAt.Time, claims.ChannelID, Holder{string(claims.ViewerID), string(claims.Scope)}}, nil
}

// verifyIssueTime refuses a token without a channel ID that may have been signed for an earlier channel of its name.
func (k *Keys) verifyIssueTime(claims *playbackClaims) error {
	releaseSeconds, isKnown := k.FindNameRelease(claims.Subject)
	if !isKnown {
		return ErrAccessUnknown
	}
	minIssueTime := time.Unix(releaseSeconds, 0).Add(ClockTolerance)
	if releaseSeconds != 0 && (claims.IssuedAt == nil || !claims.IssuedAt.After(minIssueTime)) {
		return fmt.Errorf("playback token may be for a deleted channel of the name %q: expected vaselka_channel, or an iat after %d", claims.Subject, minIssueTime.Unix())
	}
	return nil
}

// verifyViewer refuses a viewer who is revoked, or whom no revocation could name or outlast.
func (k *Keys) verifyViewer(claims *playbackClaims, now time.Time) error {
	if err := media.ValidateViewerID(string(claims.ViewerID)); err != nil {
		return fmt.Errorf("playback token is invalid: %w", err)
	}
	if claims.ExpiresAt.Sub(now) > MaxLifetime+ClockTolerance {
		return fmt.Errorf("playback token has a viewer_id and exp %d, expected at most 30 days from now", claims.ExpiresAt.Unix())
	}
	if k.IsViewerRevoked != nil && k.IsViewerRevoked(claims.Subject, claims.ChannelID, string(claims.ViewerID)) {
		return ErrViewerRevoked
	}
	return nil
}

// FormatPathPrefix returns what precedes "/live/" in a path that carries token.
func FormatPathPrefix(token string) string { return pathPrefix + token }

// CutPathPrefix splits "/t/{token}/live/..." into the token and "/live/...". Other paths have an empty token.
func CutPathPrefix(path string) (token, remainder string) {
	if afterPrefix, hasPrefix := strings.CutPrefix(path, pathPrefix); hasPrefix {
		if end := strings.IndexByte(afterPrefix, '/'); end >= 0 {
			return afterPrefix[:end], afterPrefix[end:]
		}
	}
	return "", path
}
