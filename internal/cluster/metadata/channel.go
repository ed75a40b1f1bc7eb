package metadata

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"vaselka/internal/media"

	"golang.org/x/time/rate"
)

// Errors of Channels.Authenticate.
var (
	ErrUnknownChannel = errors.New("unknown channel")
	ErrWrongStreamKey = errors.New("wrong stream key")
	// ErrChannelSuspended is returned only for a valid key.
	ErrChannelSuspended = errors.New("a moderator has suspended the channel")
)

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Channel is the configuration of a channel. Its key in the table is its name.
type Channel struct {
	// ID is random and not 0. It distinguishes a channel from a deleted one of the same name.
	ID         uint64          `json:"id,string"`
	CreatedAt  time.Time       `json:"created_at"`
	StreamKeys []StreamKey     `json:"stream_keys"`
	Settings   ChannelSettings `json:"settings,omitzero"`
	// EnforcesTokens is set by control nodes that have playback keys, and is never cleared.
	EnforcesTokens bool `json:"enforces_tokens,omitempty"`
	// RevocationID is random, and changes whenever a viewer is revoked. Two caches with the same one lack the same revocations.
	RevocationID uint64 `json:"revocation_id,string,omitempty"`
	// RetentionRevisions orders Settings against the archive's copy of them.
	RetentionRevisions RetentionRevisions `json:"retention_revisions,omitzero"`
	// BroadcastLabels has the labels of recent broadcasts that Settings no longer has.
	BroadcastLabels BroadcastLabels `json:"broadcast_labels,omitempty"`
	// NameReleaseSeconds is the Unix time at which a channel with this name and another ID was last deleted, or 0.
	NameReleaseSeconds int64 `json:"name_release_seconds,omitempty"`
	// Origin is nil unless a restore has created the channel from a backup of another history.
	Origin *BackupOrigin `json:"origin,omitempty"`
	// RevokedKeys has the last keys that SetStreamKeys has removed. Backups omit it.
	RevokedKeys []StreamKey `json:"revoked_keys,omitempty"`
}

// StreamKey is the stored form of a secret that authorizes an encoder.
type StreamKey struct {
	// SHA256 is the secret's hash in hexadecimal. A generated secret has 130 random bits, so a slow hash adds nothing.
	SHA256 string `json:"sha256"`
	// CreatedAt identifies the key in an AccessState, so it has nanoseconds.
	CreatedAt time.Time `json:"created_at"`
}

// Validate checks a channel that comes from outside the cluster.
func (c Channel) Validate(name string) error {
	if err := media.ValidateChannelName(name); err != nil {
		return err
	}
	if c.ID == 0 {
		return fmt.Errorf("channel %q has no id", name)
	}
	if err := c.Settings.Validate(); err != nil {
		return fmt.Errorf("channel %q: %w", name, err)
	}
	for _, key := range c.StreamKeys {
		if !hashPattern.MatchString(key.SHA256) {
			return fmt.Errorf("channel %q has a stream key with sha256 %.80q, expected 64 lowercase hexadecimal digits", name, key.SHA256)
		}
	}
	return nil
}

// GenerateSecret returns a random secret for a stream key.
func GenerateSecret() string { return rand.Text() }

// NewStreamKey returns the stored form of secret.
func NewStreamKey(secret string) StreamKey {
	return StreamKey{SHA256: hashSecret(secret), CreatedAt: time.Now().UTC()}
}

// ID returns the name by which operators refer to the key.
func (k StreamKey) ID() string { return k.SHA256[:12] }

// AcceptsStreamKey reports whether secret is one of the channel's stream keys.
func (c Channel) AcceptsStreamKey(secret string) bool {
	hash := []byte(hashSecret(secret))
	return slices.ContainsFunc(c.StreamKeys, func(key StreamKey) bool {
		return subtle.ConstantTimeCompare(hash, []byte(key.SHA256)) == 1
	})
}

func hashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// Channels is the table of channels, keyed by name.
type Channels struct {
	*Table[Channel]
	// GetDeletionTime dates a DeletedChannel. It may be replaced before any use.
	GetDeletionTime func() time.Time
	// tombstones has a key for each name that has been deleted lately.
	tombstones    *Table[struct{}]
	deleted       *Table[DeletedChannel]
	catalog       Catalog
	releasedNames *Table[ReleasedName]
	// replacedLabels has the earlier labels that undelivered events may need.
	replacedLabels *Table[Labels]
	// seenLabels maps a seenLabelsKey to *Labels, once RememberLabels has been called.
	seenLabels sync.Map
	// readLimiter bounds the etcd reads that encoders with wrong keys can cause.
	readLimiter *rate.Limiter
	keyIndex    keyIndex
}

// NewChannels returns the table of channels.
func NewChannels(client *Client) *Channels {
	return &Channels{
		Table: NewTable[Channel](client, "channels"), tombstones: NewTable[struct{}](client, "deleted-channels"),
		deleted: NewTable[DeletedChannel](client, "last-channel-states"), catalog: NewCatalog(client), readLimiter: rate.NewLimiter(50, 500),
		replacedLabels: NewTable[Labels](client, replacedLabelsTableName), releasedNames: NewTable[ReleasedName](client, "released-names"),
		GetDeletionTime: time.Now,
	}
}

// Create adds a channel, unless its name exists at some time during the call. The write depends on the name's
// tombstone, so a duplicate that a paused member applies after the channel's deletion does not create it again.
func (c *Channels) Create(ctx context.Context, name string, channel Channel) (isCreated bool, err error) {
	return c.CreateWithUsedID(ctx, name, channel, nil)
}

// CreateWithUsedID is Create for an ID that is not new. checkID, unless it is nil, returns an error if a channel has the ID.
// It is called again if a concurrent call has used the ID since.
func (c *Channels) CreateWithUsedID(ctx context.Context, name string, channel Channel, checkID func() error) (isCreated bool, err error) {
	if err := c.MarkPopulated(ctx); err != nil {
		return false, err
	}
	return c.createChannel(ctx, name, channel, checkID)
}

// formatIDTombstoneKey returns the tombstone that each creation with an ID that is not new rewrites. No channel has this name.
func formatIDTombstoneKey(id uint64) string { return "id=" + formatChannelID(id) }

// buildIDClauses returns the clauses that let at most one of the transactions succeed that have called checkID concurrently.
func (c *Channels) buildIDClauses(ctx context.Context, id uint64, checkID func() error) ([]Clause, error) {
	if checkID == nil {
		return nil, nil
	}
	key := formatIDTombstoneKey(id)
	tombstone, err := c.tombstones.Get(ctx, key)
	if err == nil {
		err = checkID()
	}
	if err != nil {
		return nil, err
	}
	deleted, err := c.GetDeleted(ctx, id)
	if err != nil {
		return nil, err
	}
	clauses, outdatedErr := c.buildOutdatedPuts(deleted)
	labelWrites, labelErr := c.buildDeletedLabelsPuts(deleted)
	write, err := c.tombstones.BuildPut(key, struct{}{})
	return append(slices.Concat(clauses, labelWrites), c.tombstones.BuildCondition(key, tombstone.Revision), write), errors.Join(outdatedErr, labelErr, err)
}

func (c *Channels) createChannel(ctx context.Context, name string, channel Channel, checkID func() error) (isCreated bool, err error) {
	floor, err := c.tombstones.ReadFloor(ctx)
	if err != nil {
		return false, err
	}
	tombstone, err := c.tombstones.Get(ctx, name)
	if err != nil {
		return false, err
	}
	released, err := c.releasedNames.Get(ctx, name)
	if err != nil {
		return false, err
	}
	channel = released.Value.markReuse(channel)
	catalogWrite, err := c.catalog.BuildPut(name, channel.buildCatalogEntry())
	if err != nil {
		return false, err
	}
	idClauses, err := c.buildIDClauses(ctx, channel.ID, checkID)
	if err != nil {
		return false, err
	}
	transaction := c.buildTransaction(name, 0, append(idClauses, catalogWrite))
	floors, floorKey := c.tombstones.floors()
	transaction.Compare = append(transaction.Compare,
		c.tombstones.buildComparison(name, tombstone.Revision), floors.buildComparison(floorKey, floor.Revision))
	current, isCreated, err := c.swapValue(ctx, name, channel, 0, transaction)
	if err != nil || current.Exists() {
		return isCreated, err
	}
	if latest, err := c.tombstones.Get(ctx, name); err != nil || latest.Revision > tombstone.Revision {
		return false, err
	}
	return c.createChannel(ctx, name, channel, checkID) // Tombstones were reclaimed, or the ID was used, during the call.
}

// ReclaimTombstones deletes the tombstones that are older than any call of Create, until ctx ends.
func (c *Channels) ReclaimTombstones(ctx context.Context) {
	c.tombstones.RunReclaimer(ctx, time.Minute, func(struct{}) bool { return true }, func(floor, _ struct{}) struct{} { return floor })
}

// Delete removes the channel that has the name at the start of the call, and reports whether there was one. It spares a
// successor of that name, which another client may have created after an attempt whose response was lost.
func (c *Channels) Delete(ctx context.Context, name string) (isFound bool, err error) {
	tombstone, err := c.tombstones.BuildPut(name, struct{}{})
	if err != nil {
		return false, err
	}
	for createRevision := int64(0); ; isFound = true {
		response, err := c.client.readRange(ctx, c.buildGetRequest(name))
		if err != nil || len(response.Kvs) == 0 || isFound && response.Kvs[0].CreateRevision != createRevision {
			return isFound, err
		}
		createRevision = response.Kvs[0].CreateRevision
		entry, err := c.decodeEntry(response.Kvs[0])
		if err != nil {
			return true, err
		}
		if origin := entry.Value.Origin; origin != nil && entry.Revision != createRevision {
			origin.IsChanged = true
		}
		deletionTime := c.GetDeletionTime().UTC()
		release, err := c.releasedNames.BuildPut(name, ReleasedName{entry.Value.ID, deletionTime.Unix(), entry.Value.NameReleaseSeconds})
		if err != nil {
			return true, err
		}
		lastState, err := c.deleted.BuildPut(formatChannelID(entry.Value.ID), DeletedChannel{Channel: entry.Value, Name: name, DeletedAt: deletionTime})
		if err != nil {
			return true, err
		}
		lastLabels, err := c.buildReplacedLabelsPut(entry)
		if err != nil {
			return true, err
		}
		lastEntry, err := c.catalog.selectDeletedEntries().BuildPut(name, entry.Value.buildCatalogEntry())
		if err != nil {
			return true, err
		}
		if isAbsent, err := c.CompareAndDelete(ctx, name, entry.Revision, tombstone, release, lastState, lastLabels, lastEntry, c.catalog.BuildDeletion(name)); isAbsent || err != nil {
			return true, err
		}
	}
}

// Authenticate returns the named channel if secret is one of its stream keys. It accepts from the cache, so encoders
// can connect while etcd is down, and reads etcd before it refuses, so a key works as soon as it has been issued.
// The cache may predate a revocation, so a write that relies on the result must depend on its revision.
// An error that wraps none of ErrUnknownChannel, ErrWrongStreamKey and ErrChannelSuspended is temporary.
func (c *Channels) Authenticate(ctx context.Context, name, secret string) (Entry[Channel], error) {
	if err := media.ValidateChannelName(name); err != nil {
		return Entry[Channel]{}, fmt.Errorf("%w: %w", ErrUnknownChannel, err)
	}
	if entry := c.Cached(name); entry.Value.AcceptsStreamKey(secret) && !entry.Value.Settings.IsSuspended {
		return entry, nil
	}
	if !c.readLimiter.Allow() {
		return Entry[Channel]{}, fmt.Errorf("stream key for channel %q is not cached, and the rate limit of etcd reads is reached", name)
	}
	if _, err := c.client.sendProbe(ctx); err != nil {
		return Entry[Channel]{}, err
	}
	isPopulated := c.client.IsPopulated()
	entry, err := c.Get(ctx, name)
	switch {
	case err != nil:
		return Entry[Channel]{}, err
	case !entry.Exists() && !isPopulated:
		return Entry[Channel]{}, errNotPopulated
	case !entry.Exists():
		return Entry[Channel]{}, fmt.Errorf("%w %q", ErrUnknownChannel, name)
	case !entry.Value.AcceptsStreamKey(secret):
		return Entry[Channel]{}, fmt.Errorf("%w for channel %q", ErrWrongStreamKey, name)
	case entry.Value.Settings.IsSuspended:
		return Entry[Channel]{}, ErrChannelSuspended
	}
	return entry, nil
}
