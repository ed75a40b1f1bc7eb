package control

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
)

const (
	maxKeyCount = 16
	// readTimeout is how long a query waits for etcd before it is answered from the cache.
	readTimeout = time.Second
)

// streamKeyPattern keeps a key that the caller chose long enough, and usable in an RTMP or HTTP URL.
var streamKeyPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{16,128}$`)

type channelEntry = metadata.Entry[metadata.Channel]

func newUnknownChannelError(name string) error {
	return newError(http.StatusNotFound, "channel %.80q does not exist", name)
}

// findChannel reads the channel that the request's path names: from etcd, so that a client sees its own writes
// through any control node, or from the cache during an outage, when an operator needs the answer most.
func (a *API) findChannel(request *http.Request) (channelEntry, error) {
	name := request.PathValue("name")
	ctx, cancel := context.WithTimeout(request.Context(), readTimeout)
	defer cancel()
	entry, err := a.Channels.Get(ctx, name)
	if err != nil {
		if entry = a.Channels.Cached(name); !entry.Exists() {
			return entry, err
		}
		recordStaleRead(ctx)
	}
	if !entry.Exists() {
		return entry, newUnknownChannelError(name)
	}
	return entry, nil
}

func (a *API) channel(request *http.Request, _ noBody) (admin.Channel, error) {
	if request.PathValue("name") == admin.ProbeChannelName && len(a.Directory.ListNodes(topology.RoleOrigin)) > 0 && !a.hasNodeUp(topology.RoleOrigin) {
		return admin.Channel{}, errors.New("this control node reaches no origin")
	}
	entry, err := a.findChannel(request)
	if err != nil {
		return admin.Channel{}, err
	}
	tree := a.buildTree(entry.Key)
	channel := a.describeChannel(entry, tree)
	channel.Tree = tree
	return channel, nil
}

func (a *API) createChannel(request *http.Request, body admin.CreateChannelRequest) (admin.IssuedKey, error) {
	if err := media.ValidateChannelName(body.Name); err != nil {
		return admin.IssuedKey{}, newError(http.StatusBadRequest, "%v", err)
	}
	if err := body.Labels.Validate(); err != nil {
		return admin.IssuedKey{}, newError(http.StatusBadRequest, "%v", err)
	}
	issued, key, err := issueKey(body.Name, body.StreamKey)
	if err != nil {
		return admin.IssuedKey{}, err
	}
	channel := metadata.Channel{ID: 1 + rand.Uint64N(math.MaxUint64), CreatedAt: key.CreatedAt.Truncate(time.Second), StreamKeys: []metadata.StreamKey{key}}
	var checkID func() error
	if body.ArchivedID != 0 {
		checkID = func() error { return a.checkArchivedIDIsUnused(request.Context(), body.ArchivedID) }
		if err := a.adoptArchivedChannel(request.Context(), &channel, body.ArchivedID); err != nil {
			return admin.IssuedKey{}, err
		}
		channel.RevocationID = metadata.GenerateRevocationID() // The ID's revoked viewers stay revoked.
		deleted, err := a.Channels.GetDeleted(request.Context(), body.ArchivedID)
		if err != nil {
			return admin.IssuedKey{}, err
		}
		channel.Settings.IsSuspended = deleted.Channel.Settings.IsSuspended
	}
	channel.Settings.Labels = body.Labels
	channel.EnforcesTokens, issued.ChannelID = a.TokenKeys != nil, channel.ID
	isCreated, err := a.Channels.CreateWithUsedID(request.Context(), body.Name, channel, checkID)
	if err == nil && !isCreated {
		err = newError(http.StatusConflict, "channel %q already exists", body.Name)
	}
	return issued, err
}

func (a *API) deleteChannel(request *http.Request) error {
	name := request.PathValue("name")
	isFound, err := a.Channels.Delete(request.Context(), name)
	if err == nil {
		err = a.confirmRevocation(request.Context(), name) // A repeated request learns whether it is still pending.
	}
	if err == nil && !isFound {
		return newUnknownChannelError(name)
	}
	return err
}

func issueKey(channelName, secret string) (admin.IssuedKey, metadata.StreamKey, error) {
	if secret == "" {
		secret = metadata.GenerateSecret()
	}
	if !streamKeyPattern.MatchString(secret) {
		return admin.IssuedKey{}, metadata.StreamKey{},
			newError(http.StatusBadRequest, `stream_key has %d characters, expected 16 to 128 letters, digits, "-" and "_"`, len(secret))
	}
	key := metadata.NewStreamKey(secret)
	return admin.IssuedKey{ChannelName: channelName, KeyID: key.ID(), StreamKey: secret}, key, nil
}

func (a *API) createKey(request *http.Request, body admin.CreateKeyRequest) (admin.IssuedKey, error) {
	issued, key, err := issueKey(request.PathValue("name"), body.StreamKey)
	if err != nil {
		return admin.IssuedKey{}, err
	}
	err = a.updateKeys(request, func(channel *metadata.Channel, keys []metadata.StreamKey) ([]metadata.StreamKey, error) {
		if index := slices.IndexFunc(keys, func(other metadata.StreamKey) bool { return other.SHA256 == key.SHA256 }); index >= 0 {
			key = keys[index] // With a new CreatedAt, a recovery would take it for a revoked key.
		} else {
			channel.RecordGrants(metadata.AccessGrants{KeyHashes: []string{key.SHA256}})
		}
		keys = slices.DeleteFunc(keys, func(other metadata.StreamKey) bool { return body.RevokesOthers || other.SHA256 == key.SHA256 })
		if len(keys) >= maxKeyCount {
			return nil, newError(http.StatusConflict, "channel %q has the maximum of %d stream keys", issued.ChannelName, maxKeyCount)
		}
		return append(keys, key), nil
	})
	if err == nil && body.RevokesOthers {
		err = a.confirmRevocation(request.Context(), issued.ChannelName)
		issued.IsPending = err != nil
	} else if err == nil && body.StreamKey == "" {
		err = a.confirmOrRemoveKey(request, key)
	}
	return issued, err
}

func (a *API) revokeKey(request *http.Request) error {
	keyID := request.PathValue("id")
	err := a.updateKeys(request, func(_ *metadata.Channel, keys []metadata.StreamKey) ([]metadata.StreamKey, error) {
		index := slices.IndexFunc(keys, func(key metadata.StreamKey) bool { return key.ID() == keyID })
		if index < 0 {
			return nil, newError(http.StatusNotFound, "channel %q has no stream key with the ID %.80q", request.PathValue("name"), keyID)
		}
		return slices.Delete(keys, index, index+1), nil
	})
	if _, isRefusal := errors.AsType[*admin.Error](err); err != nil && !isRefusal {
		return err
	}
	// A repeated request learns whether it is still pending.
	return cmp.Or(a.confirmRevocation(request.Context(), request.PathValue("name")), err)
}

// updateKeys replaces a channel's keys with the result of modify, which receives the channel and a copy of them.
func (a *API) updateKeys(request *http.Request, modify func(*metadata.Channel, []metadata.StreamKey) ([]metadata.StreamKey, error)) error {
	_, err := a.Channels.Update(request.Context(), request.PathValue("name"), func(entry channelEntry) (channel metadata.Channel, err error) {
		if !entry.Exists() {
			return channel, newUnknownChannelError(entry.Key)
		}
		channel = entry.Value
		keys, err := modify(&channel, slices.Clone(channel.StreamKeys))
		channel.SetStreamKeys(keys)
		return channel, err
	})
	return err
}
