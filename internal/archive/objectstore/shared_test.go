package objectstore_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/archive/objectstore/storetest"
)

type testRegistry struct {
	identity    string
	creationErr error
	legacyErr   error
	useTime     time.Time
}

func (r *testRegistry) FindNewestUse(context.Context) (string, time.Time, error) {
	return "edge-1", r.useTime, nil
}

func (r *testRegistry) ReadIdentity(context.Context) (string, error) { return r.identity, nil }

func (r *testRegistry) CheckCreation(context.Context) error { return r.creationErr }

func (r *testRegistry) CheckNoLegacyStore(context.Context) error { return r.legacyErr }

func (r *testRegistry) RegisterIdentity(_ context.Context, identity string) (string, error) {
	r.identity = identity
	return identity, nil
}

func openShared(t *testing.T, directory string, registry objectstore.Registry) *objectstore.SharedStore {
	store, err := objectstore.OpenShared(objectstore.FormatDirectoryURL(directory), objectstore.SharedConfig{IdentityKey: "identity", LegacyPrefix: "old/", HistoryPrefix: "history/", Registry: registry})
	require.NoError(t, err)
	return store
}

// requireUnavailable checks that every call fails, and that none reports an absence or a conflict.
func requireUnavailable(t *testing.T, store objectstore.Store) {
	t.Helper()
	ctx := t.Context()
	_, _, getErr := store.Get(ctx, "a/1")
	_, rangeErr := store.OpenRange(ctx, "a/1", 0, 1)
	_, creationErr := store.CompareAndSwap(ctx, "a/2", "", nil)
	_, swapErr := store.CompareAndSwap(ctx, "a/1", "0123", nil)
	var listErr error
	for _, err := range store.List(ctx, "a/", "") {
		listErr = err
	}
	for index, err := range []error{getErr, rangeErr, creationErr, swapErr, listErr, store.Put(ctx, "a/3"), store.Delete(ctx, "a/1")} {
		require.Error(t, err, index)
		require.NotErrorIs(t, err, objectstore.ErrNotFound, index)
		require.NotErrorIs(t, err, objectstore.ErrConflict, index)
	}
}

func TestSharedDirectory(t *testing.T) {
	storetest.CheckStore(t, openShared(t, t.TempDir(), new(testRegistry)))
}

func TestAbsentOrOtherDirectoryIsUnavailable(t *testing.T) {
	directory, registry := filepath.Join(t.TempDir(), "store"), new(testRegistry)
	writer, reader := openShared(t, directory, registry), openShared(t, directory, nil)
	require.NoError(t, writer.Put(t.Context(), "a/1", []byte("x")))
	_, _, err := reader.Get(t.Context(), "a/2")
	require.ErrorIs(t, err, objectstore.ErrNotFound)

	require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	for _, store := range []objectstore.Store{writer, reader, openShared(t, directory, registry), openShared(t, directory, nil)} {
		requireUnavailable(t, store)
	}
	require.NoDirExists(t, directory)

	require.NoError(t, openShared(t, directory, new(testRegistry)).Put(t.Context(), "old/1"))
	restarted := openShared(t, directory, registry)
	require.NoError(t, restarted.EstablishIdentity(t.Context()))
	for _, store := range []objectstore.Store{writer, reader, restarted} {
		requireUnavailable(t, store)
	}

	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+"-unmounted", directory)))
	for _, store := range []objectstore.Store{writer, reader, restarted} {
		_, _, err = store.Get(t.Context(), "a/1")
		require.NoError(t, err)
	}
}

func TestStoreOfAnEarlierReleaseWorksAndGetsAnIdentity(t *testing.T) {
	directory, registry := t.TempDir(), &testRegistry{creationErr: errors.New("a restore may follow")}
	requireUnavailable(t, openShared(t, directory, registry))
	require.NoError(t, errors.Join(os.Mkdir(directory+"/old", 0o700), os.WriteFile(directory+"/old/1", nil, 0o600)))
	_, _, err := openShared(t, directory, nil).Get(t.Context(), "a/1")
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.NoError(t, openShared(t, directory, registry).EstablishIdentity(t.Context()))
	data, err := os.ReadFile(directory + "/identity")
	require.NoError(t, err)
	require.Equal(t, registry.identity+"\n", string(data))
}

func TestMountPointDoesNotReplaceAStoreOfAnEarlierRelease(t *testing.T) {
	directory, registry := t.TempDir(), &testRegistry{legacyErr: errors.New("an earlier release may have a store")}
	store := openShared(t, directory, registry)
	require.ErrorIs(t, store.EstablishIdentity(t.Context()), registry.legacyErr)
	requireUnavailable(t, store)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.Empty(t, registry.identity)

	require.NoError(t, errors.Join(os.Mkdir(directory+"/old", 0o700), os.WriteFile(directory+"/old/1", nil, 0o600)))
	require.NoError(t, store.EstablishIdentity(t.Context()))
	require.NoError(t, store.Put(t.Context(), "a/1"))
}

func TestEmptyIdentityFileMakesADirectoryTheStore(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/identity", nil, 0o600))
	storetest.CheckStore(t, openShared(t, directory, &testRegistry{legacyErr: errors.New("an earlier release may have a store")}))
}

func TestDamagedIdentityIsNeverExpected(t *testing.T) {
	directory, registry := t.TempDir(), new(testRegistry)
	require.NoError(t, openShared(t, directory, registry).EstablishIdentity(t.Context()))
	for index := range registry.identity {
		damaged := []byte(registry.identity)
		damaged[index] ^= 1
		require.NoError(t, os.WriteFile(directory+"/identity", damaged, 0o600))
		stores := []objectstore.Store{openShared(t, directory, nil), openShared(t, directory, new(testRegistry))}
		for _, store := range stores {
			requireUnavailable(t, store)
		}
		require.NoError(t, os.WriteFile(directory+"/identity", []byte(registry.identity), 0o600))
		for _, store := range stores {
			_, _, err := store.Get(t.Context(), "a/1")
			require.ErrorIs(t, err, objectstore.ErrNotFound)
		}
	}
}

// restoredRegistry gets its identity during CheckCreation.
type restoredRegistry struct{ testRegistry }

func (r *restoredRegistry) CheckCreation(context.Context) error {
	r.identity = "restored"
	return nil
}

func TestIdentityThatIsRegisteredMeanwhileIsExpected(t *testing.T) {
	directory := t.TempDir()
	store := openShared(t, directory, new(restoredRegistry))
	require.NoError(t, store.EstablishIdentity(t.Context()))
	requireUnavailable(t, store)
	require.NoError(t, os.WriteFile(directory+"/identity", []byte("restored\r\n"), 0o600))
	require.NoError(t, store.Put(t.Context(), "a/1"))
}

type refusingRegistry struct{ testRegistry }

func (*refusingRegistry) RegisterIdentity(context.Context, string) (string, error) {
	return "", errors.New("permission denied")
}

func TestNewStoreWorksBeforeItsRegistration(t *testing.T) {
	storetest.CheckStore(t, openShared(t, t.TempDir(), new(refusingRegistry)))
}

func openTestBucket(t *testing.T, handler http.Handler) objectstore.Store {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := objectstore.Open("s3://bucket?region=test&endpoint=" + server.URL)
	require.NoError(t, err)
	return store
}

func TestPlainNotFoundOfAProxyIsNoAbsence(t *testing.T) {
	requireUnavailable(t, openTestBucket(t, http.NotFoundHandler()))
}

func TestCallOfAHungDirectoryEndsWithItsContext(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, syscall.Mkfifo(directory+"/identity", 0o600)) // Opening it blocks until it has a writer.
	store := openShared(t, directory, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, _, err := store.Get(ctx, "a/1")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, store.Put(ctx, "a/1"), context.DeadlineExceeded)
	writer, err := os.OpenFile(directory+"/identity", os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}

func TestUnreadableFileIsEmptyAndCanBeReplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc")
	}
	directory := t.TempDir()
	store := openShared(t, directory, new(testRegistry))
	require.NoError(t, os.Symlink("/proc/self/mem", directory+"/root")) // Reading its start fails with EIO.
	data, version, err := store.Get(t.Context(), "root")
	require.NoError(t, err)
	require.Empty(t, data)
	_, err = store.CompareAndSwap(t.Context(), "root", "", []byte("x"))
	require.ErrorIs(t, err, objectstore.ErrConflict)
	_, err = store.CompareAndSwap(t.Context(), "root", version, []byte("x"))
	require.NoError(t, err)
}

// createLegacyDirectory returns a directory in which an earlier release has recorded one broadcast of channelName at useTime.
func createLegacyDirectory(t *testing.T, channelName string, useTime time.Time) string {
	directory := filepath.Join(t.TempDir(), "store")
	historyPath := directory + "/history/" + channelName
	require.NoError(t, errors.Join(os.MkdirAll(historyPath, 0o700), os.Chtimes(historyPath, useTime, useTime),
		os.Mkdir(directory+"/old", 0o700), os.WriteFile(directory+"/old/"+channelName, nil, 0o600)))
	return directory
}

func TestUsedMountPointDoesNotReplaceAStoreThatAnotherNodeHasSeen(t *testing.T) {
	useTime := time.Unix(1_700_000_000, 0)
	mountPoint, volume := createLegacyDirectory(t, "first", useTime.Add(-time.Second)), createLegacyDirectory(t, "second", useTime)
	seenTime, err := openShared(t, volume, nil).MeasureUseTime(t.Context())
	require.NoError(t, err)
	require.True(t, seenTime.Equal(useTime))
	registry := &testRegistry{useTime: seenTime}
	store := openShared(t, mountPoint, registry)
	require.ErrorContains(t, store.EstablishIdentity(t.Context()), `node "edge-1"`)
	requireUnavailable(t, store)
	require.NoFileExists(t, mountPoint+"/identity")
	require.Empty(t, registry.identity)

	require.NoError(t, errors.Join(os.Rename(mountPoint, mountPoint+"-covered"), os.Rename(volume, mountPoint)))
	require.NoError(t, store.Put(t.Context(), "a/1"))
	require.NotEmpty(t, registry.identity)
	// A writer that starts later has not read the registry yet.
	requireUnavailable(t, openShared(t, mountPoint+"-covered", registry))

	require.NoError(t, os.WriteFile(mountPoint+"-covered/identity", nil, 0o600))
	require.NoError(t, openShared(t, mountPoint+"-covered", &testRegistry{useTime: seenTime}).Put(t.Context(), "a/1"), "the operator decides")
}

func TestMountPointOfTheMountTableDoesNotBecomeTheStore(t *testing.T) {
	for format, isRefused := range map[string]bool{
		"/dev/sda1 / ext4 defaults 0 1\nserver:/export %s nfs defaults 0 0\n": true,
		"LABEL=store\t%s/store/\txfs\r\n":                                     true,
		"#server:/export %s nfs defaults 0 0\n":                               false,
		"server:/export %s/st nfs defaults 0 0\n":                             false,
		"/data %s none bind 0 0\n":                                            false,
	} {
		mountPoint := createLegacyDirectory(t, "first", time.Unix(1_700_000_000, 0))
		store := openShared(t, mountPoint, new(testRegistry))
		store.MountTablePath = filepath.Join(t.TempDir(), "fstab")
		require.NoError(t, os.WriteFile(store.MountTablePath, fmt.Appendf(nil, format, filepath.Dir(mountPoint)), 0o600))
		if isRefused {
			require.ErrorContains(t, store.EstablishIdentity(t.Context()), "nothing is mounted", format)
			requireUnavailable(t, store)
			require.NoError(t, os.WriteFile(mountPoint+"/identity", nil, 0o600))
		}
		require.NoError(t, store.EstablishIdentity(t.Context()), format)
	}
}

func TestKnownIssueUsedMountPointBecomesTheStoreIfNoNodeHasSeenAnother(t *testing.T) {
	mountPoint := createLegacyDirectory(t, "first", time.Unix(1_700_000_000, 0))
	require.NoError(t, openShared(t, mountPoint, new(testRegistry)).EstablishIdentity(t.Context()), "if it is refused, make this test assert that")
	t.Skip("expected failure of LOSS-604: a mount point with recordings of an earlier release gets the identity")
}
