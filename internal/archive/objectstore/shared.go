package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync/atomic"
	"time"

	"vaselka/internal/media"
)

// Registry keeps a store's identity outside the store.
type Registry interface {
	// ReadIdentity returns "" if none is registered.
	ReadIdentity(ctx context.Context) (string, error)
	// RegisterIdentity returns the identity that is registered afterwards, which is another one after a concurrent call.
	RegisterIdentity(ctx context.Context, identity string) (string, error)
	// CheckCreation returns an error while the registry may lack the identity of a store that exists.
	CheckCreation(ctx context.Context) error
	// CheckNoLegacyStore returns an error while a store from before identities may exist, and is not registered.
	CheckNoLegacyStore(ctx context.Context) error
	// FindNewestUse returns the latest result of MeasureUseTime that a running node has published, or zero.
	FindNewestUse(ctx context.Context) (nodeName string, useTime time.Time, err error)
}

// SharedConfig describes a SharedStore.
type SharedConfig struct {
	// IdentityKey is the object that has the identity. A store from before identities has objects below LegacyPrefix instead.
	IdentityKey, LegacyPrefix string
	// HistoryPrefix has directories that change only when a broadcast is added.
	HistoryPrefix string
	// MountTablePath is that of the fstab(5), which need not exist.
	MountTablePath string
	// Registry is nil on a node that only reads.
	Registry Registry
}

// SharedStore is a Store on other machines, in whose place an empty mount point or another bucket can appear. It reports an absence only
// if the store has the expected identity, which is the registered one or else the first intact one that it has seen. Every call returns
// when its context ends.
type SharedStore struct {
	SharedConfig
	store Store
	// directory is nil for a bucket. A directory accepts any write whatever is mounted, so every call verifies it, which is cheap.
	directory        *directoryStore
	expectedIdentity atomic.Pointer[string]
	// legacyKey is an object below LegacyPrefix, whose presence stands for the identity until there is one.
	legacyKey atomic.Pointer[string]
}

// OpenShared is Open for a SharedStore.
func OpenShared(rawURL string, config SharedConfig) (*SharedStore, error) {
	store, err := Open(rawURL)
	if err != nil {
		return nil, err
	}
	directory, isDirectory := store.(*directoryStore)
	if isDirectory {
		store = newInterruptibleStore(directory)
	}
	return &SharedStore{SharedConfig: config, store: store, directory: directory}, nil
}

// GenerateIdentity returns a random identity that ends with its checksum.
func GenerateIdentity() string { return appendChecksum(rand.Text()) }

func appendChecksum(random string) string {
	return fmt.Sprintf("%s-%08x", random, media.Checksum([]byte(random)))
}

func hasValidChecksum(identity string) bool {
	random, _, _ := strings.Cut(identity, "-")
	return identity == appendChecksum(random)
}

// readIdentity returns "" if the store has none. The version is "" unless the object exists.
func (s *SharedStore) readIdentity(ctx context.Context) (string, Version, error) {
	data, version, err := s.store.Get(context.WithValue(ctx, durableReadKey{}, nil), s.IdentityKey)
	if errors.Is(err, ErrNotFound) {
		return "", "", nil
	}
	return strings.TrimSpace(string(data)), version, err
}

func (s *SharedStore) hasLegacyObjects(ctx context.Context) bool {
	if key := s.legacyKey.Load(); key != nil {
		// The key of a writer's directory may be that of a mount point, which the store has covered since.
		if _, _, err := s.store.Get(ctx, *key); err == nil || s.Registry == nil || s.directory == nil {
			return err == nil
		}
	}
	for entry, err := range s.store.List(ctx, s.LegacyPrefix, "") {
		if err == nil && !strings.HasPrefix(entry.Key, s.LegacyPrefix+TemporaryPrefix) {
			s.legacyKey.Store(&entry.Key)
			return true
		}
	}
	return false
}

// EstablishIdentity makes the registered identity the expected one. If there is none, it registers the store's, which it may create.
func (s *SharedStore) EstablishIdentity(ctx context.Context) error {
	identity, err := s.Registry.ReadIdentity(ctx)
	if err == nil && identity == "" {
		if identity, err = s.readOrCreateIdentity(ctx); err == nil {
			s.expectedIdentity.CompareAndSwap(nil, new(identity)) // The store works even if the registration fails.
			identity, err = s.Registry.RegisterIdentity(ctx, identity)
		}
	}
	if err == nil {
		s.expectedIdentity.Store(&identity)
	}
	return err
}

func (s *SharedStore) readOrCreateIdentity(ctx context.Context) (string, error) {
	if expected := s.expectedIdentity.Load(); expected != nil {
		return *expected, nil
	}
	identity, version, err := s.readIdentity(ctx)
	if err != nil || hasValidChecksum(identity) {
		return identity, err
	} else if identity != "" {
		return "", fmt.Errorf("%s is damaged: it has %.40q; truncate it to have a new identity written", s.IdentityKey, identity)
	}
	if err := s.checkCreation(ctx, version != ""); err != nil {
		return "", err
	}
	// A restore or another node may have registered one before that check.
	if identity, err = s.Registry.ReadIdentity(ctx); err != nil || identity != "" {
		return identity, err
	}
	identity = GenerateIdentity()
	if _, err = s.store.CompareAndSwap(ctx, s.IdentityKey, version, []byte(identity+"\n")); errors.Is(err, ErrConflict) {
		return s.readOrCreateIdentity(ctx)
	}
	return identity, err
}

// checkCreation returns an error unless a store without an identity may get one. An operator's empty IdentityKey shows that a
// directory is not a mount point.
func (s *SharedStore) checkCreation(ctx context.Context, hasEmptyIdentity bool) error {
	if s.directory != nil && !hasEmptyIdentity {
		if _, err := runInterruptibly(ctx, s.store.(*interruptibleStore), func() (struct{}, error) {
			return struct{}{}, checkMounts(s.MountTablePath, s.directory.root)
		}); err != nil {
			return fmt.Errorf("%w; mount the store, or if this is it, create the empty file %s in it", err, s.IdentityKey)
		}
	}
	if s.hasLegacyObjects(ctx) {
		if s.directory == nil || hasEmptyIdentity {
			return nil
		}
		return s.checkNewestDirectory(ctx)
	} else if key := s.legacyKey.Load(); key != nil {
		return fmt.Errorf("the store is absent: it no longer has %s", *key)
	}
	if err := s.Registry.CheckCreation(ctx); err != nil || s.directory == nil || hasEmptyIdentity {
		return err
	}
	if err := s.Registry.CheckNoLegacyStore(ctx); err != nil {
		return fmt.Errorf("%w; mount the store, or if it has no recording yet, create the empty file %s in it", err, s.IdentityKey)
	}
	return nil
}

// verifyIdentity returns an error, which never wraps ErrNotFound or ErrConflict, unless the store is the expected one.
func (s *SharedStore) verifyIdentity(ctx context.Context) error {
	actual, _, err := s.readIdentity(ctx)
	if err != nil {
		return err
	}
	if hasValidChecksum(actual) {
		s.expectedIdentity.CompareAndSwap(nil, &actual)
	}
	switch expected := s.expectedIdentity.Load(); {
	case expected != nil && actual == *expected:
		return nil
	case expected != nil:
		return fmt.Errorf("the store is absent or another one: %s has %.40q, expected %q; write that into it only to repair the object or to replace a lost store", s.IdentityKey, actual, *expected)
	case (s.Registry == nil || s.directory == nil) && s.hasLegacyObjects(ctx): // A writer's directory may be a used mount point.
		return nil
	case s.Registry != nil:
		if err = s.EstablishIdentity(ctx); s.expectedIdentity.Load() != nil {
			return s.verifyIdentity(ctx)
		}
	}
	return errors.Join(fmt.Errorf("the store is absent, or no control node or archiver has used it yet: it has no %s", s.IdentityKey), err)
}

// verifyResult returns err, unless that or a success may be due to another store.
func (s *SharedStore) verifyResult(ctx context.Context, err error) error {
	if errors.Is(err, ErrNotFound) || s.directory != nil && (err == nil || errors.Is(err, ErrConflict)) {
		if identityErr := s.verifyIdentity(ctx); identityErr != nil {
			return identityErr
		}
	}
	return err
}

// Get implements Store. An unreadable file of a readable store is empty, which its reader takes for damage instead of an outage.
func (s *SharedStore) Get(ctx context.Context, key string) ([]byte, Version, error) {
	data, version, err := s.store.Get(ctx, key)
	if version == unreadableVersion {
		err = nil
	}
	if err = s.verifyResult(ctx, err); err != nil {
		return nil, "", err
	}
	return data, version, nil
}

// OpenRange implements Store.
func (s *SharedStore) OpenRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	body, err := s.store.OpenRange(ctx, key, offset, size)
	if err != nil {
		return nil, s.verifyResult(ctx, err)
	}
	return body, nil
}

// runWrite verifies the identity first, so that a mount point stays empty, and afterwards, because the store may have left meanwhile.
func (s *SharedStore) runWrite(ctx context.Context, isVerifiedFirst bool, write func() error) error {
	if s.directory != nil || isVerifiedFirst {
		if err := s.verifyIdentity(ctx); err != nil {
			return err
		}
	}
	return s.verifyResult(ctx, write())
}

// Put implements Store.
func (s *SharedStore) Put(ctx context.Context, key string, slices ...[]byte) error {
	return s.runWrite(ctx, false, func() error { return s.store.Put(ctx, key, slices...) })
}

// CompareAndSwap implements Store. In a bucket, an expected version is proof enough of the identity.
func (s *SharedStore) CompareAndSwap(ctx context.Context, key string, expected Version, data []byte) (version Version, err error) {
	err = s.runWrite(ctx, expected == "", func() (err error) {
		version, err = s.store.CompareAndSwap(ctx, key, expected, data)
		return err
	})
	return version, err
}

// List implements Store. Only the end of a listing reports an absence.
func (s *SharedStore) List(ctx context.Context, prefix, afterKey string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for entry, err := range s.store.List(ctx, prefix, afterKey) {
			if !yield(entry, err) || err != nil {
				return
			}
		}
		if err := s.verifyIdentity(ctx); err != nil {
			yield(Entry{}, err)
		}
	}
}

// Delete implements Store.
func (s *SharedStore) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	return s.runWrite(ctx, true, func() error { return s.store.Delete(ctx, keys...) })
}

// DeleteReplacedVersions deletes what a versioned bucket has kept of the earlier contents of keys.
func (s *SharedStore) DeleteReplacedVersions(ctx context.Context, keys ...string) error {
	if bucket, isBucket := s.store.(*bucketStore); isBucket {
		_, err := bucket.deleteVersions(ctx, keys, true)
		return err
	}
	return nil
}
