package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/origin"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
)

// keyCheckInterval is the interval at which the key of an open connection is checked again.
const keyCheckInterval = 250 * time.Millisecond

// Channels is the part of metadata.Channels that a Server uses.
type Channels interface {
	Authenticate(ctx context.Context, name, secret string) (metadata.Entry[metadata.Channel], error)
	FindByStreamKey(ctx context.Context, secret string) (name string, err error)
	Cached(name string) metadata.Entry[metadata.Channel]
	ListCachedByStreamKey(secret string) (names []string)
}

// sharedApplicationNames stand in place of the channel in a server URL that all hosts share.
var sharedApplicationNames = []string{"", "app", "live"}

// credentials are the last two segments of an encoder's URL, and its query.
type credentials struct {
	channel   string
	streamKey string
	query     string
	// isBackup is set from query by authenticate.
	isBackup bool
}

// parseCredentials ignores the white space that comes with a pasted key.
func parseCredentials(target string) credentials {
	path, query, _ := strings.Cut(strings.TrimSpace(target), "?")
	segments := strings.Split("/"+strings.Trim(strings.TrimSpace(path), "/"), "/")
	return credentials{channel: segments[len(segments)-2], streamKey: strings.TrimSpace(segments[len(segments)-1]), query: query}
}

// parseBackupParameter reports whether query declares a backup stream. It ignores other parameters, which some encoders add.
func parseBackupParameter(query string) (isBackup bool, _ error) {
	for parameter := range strings.SplitSeq(strings.ToLower(query), "&") {
		if name, value, hasValue := strings.Cut(strings.TrimSpace(parameter), "="); name == "backup" {
			parsed, err := strconv.ParseBool(value)
			if hasValue && err != nil { // The message omits the value, which may hold a misplaced stream key.
				return false, native.NewRefusal(native.ReasonInvalidInput, "the parameter backup has an unknown value, expected 1 or 0")
			}
			isBackup = isBackup || parsed || !hasValue
		}
	}
	return isBackup, nil
}

// client is the remote end of a connection of any protocol.
type client struct {
	slot             *socketSlot
	lacksRequiredTLS bool
}

// authenticate returns the credentials with their channel resolved. It only spares the node the work for a host that
// would be refused: the channel's writer checks the key again, and ends the session when the key is revoked.
func (s *Server) authenticate(ctx context.Context, remote client, presented credentials) (credentials, *native.Refusal) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout/2)
	defer cancel()
	if err := s.checkCredentials(ctx, remote, &presented); err != nil {
		refusal := origin.DescribeAuthenticationError(err)
		s.RecordRefusal(presented.channel, refusal)
		return credentials{}, refusal
	}
	return presented, nil
}

func (s *Server) checkCredentials(ctx context.Context, remote client, presented *credentials) (err error) {
	switch presented.isBackup, err = parseBackupParameter(presented.query); {
	case err != nil:
		return err
	case remote.lacksRequiredTLS:
		return native.NewRefusal(native.ReasonUnauthorized, "the node requires TLS")
	case s.getDrainContext().Err() != nil:
		return fmt.Errorf("node %q is draining", s.Self.Name)
	case s.CheckIsolation() != nil:
		return cmp.Or[error](s.CheckIsolation(), errIsolated)
	case slices.Contains(sharedApplicationNames, presented.channel) &&
		!s.Channels.Cached(presented.channel).Value.AcceptsStreamKey(presented.streamKey):
		if presented.channel, err = s.Channels.FindByStreamKey(ctx, presented.streamKey); err != nil {
			return err
		}
	}
	accepted, err := s.Channels.Authenticate(ctx, presented.channel, presented.streamKey)
	if err != nil {
		return err
	}
	if err := remote.slot.markAuthenticated(presented.channel); err != nil {
		return err
	}
	go s.watchStreamKey(remote.slot, *presented, accepted)
	return nil
}

// watchStreamKey revokes a slot whose key is revoked or whose channel is deleted or suspended, until the slot is released. The channel's
// writer cannot do that, because it knows only the connections that have a session.
func (s *Server) watchStreamKey(slot *socketSlot, encoder credentials, accepted metadata.Entry[metadata.Channel]) {
	for wasCached := false; ; {
		current, err := s.Channels.Cached(encoder.channel), error(nil)
		if wasCached = wasCached || current.Revision >= accepted.Revision; !wasCached {
			ctx, cancel := context.WithTimeout(slot.ctx, handshakeTimeout/2)
			current, err = s.Channels.Authenticate(ctx, encoder.channel, encoder.streamKey)
			cancel()
		}
		switch {
		case errors.Is(err, metadata.ErrUnknownChannel), err == nil && current.Value.ID != accepted.Value.ID:
			slot.revoke(native.NewRefusal(native.ReasonUnknownChannel, "channel %q was deleted", encoder.channel))
		case errors.Is(err, metadata.ErrWrongStreamKey), err == nil && !current.Value.AcceptsStreamKey(encoder.streamKey):
			slot.revoke(native.NewRefusal(native.ReasonUnauthorized, "the stream key of channel %q was revoked", encoder.channel))
		case errors.Is(err, metadata.ErrChannelSuspended), err == nil && current.Value.Settings.IsSuspended:
			slot.revoke(origin.DescribeAuthenticationError(metadata.ErrChannelSuspended))
		}
		if !wait.Sleep(slot.ctx, wait.Align(keyCheckInterval)) {
			return
		}
	}
}
