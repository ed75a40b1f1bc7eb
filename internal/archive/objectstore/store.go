// Package objectstore stores named byte strings in a directory or in an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	// ErrNotFound is wrapped by the error for a key that has no object.
	ErrNotFound = errors.New("object not found")
	// ErrConflict is wrapped by the error of a CompareAndSwap whose object has another version.
	ErrConflict = errors.New("object has changed")
)

// Version identifies the content of an object. The empty Version stands for its absence.
type Version string

// Entry is one result of Store.List.
type Entry struct {
	Key        string
	ModifiedAt time.Time
}

// Store is safe for concurrent use, also by several processes. Keys are paths with "/". A write is atomic, and durable when it
// returns. A write that returns any error but ErrConflict may have taken effect, or may still do so.
type Store interface {
	Get(ctx context.Context, key string) ([]byte, Version, error)
	// OpenRange reads size bytes from offset. size is positive.
	OpenRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error)
	// Put stores the concatenation of slices.
	Put(ctx context.Context, key string, slices ...[]byte) error
	// CompareAndSwap stores data if the object has the expected version.
	CompareAndSwap(ctx context.Context, key string, expected Version, data []byte) (Version, error)
	// List returns, in ascending order, the objects directly below prefix whose keys follow afterKey. prefix ends with "/".
	List(ctx context.Context, prefix, afterKey string) iter.Seq2[Entry, error]
	// Delete ignores the keys that have no object.
	Delete(ctx context.Context, keys ...string) error
}

// Open returns the store at file:///DIRECTORY or s3://BUCKET/PREFIX. It sends no request.
func Open(rawURL string) (Store, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return nil, fmt.Errorf("archive URL is invalid: %w", errors.Unwrap(err)) // The outer error quotes the URL, which may have a secret.
	}
	switch {
	case parsed.User != nil:
		return nil, fmt.Errorf("archive URL %q has credentials, expected them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", parsed.Redacted())
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path) && parsed.RawQuery == "" && parsed.Fragment == "":
		return &directoryStore{root: parsed.Path, readUsage: syscall.Statfs, syncDirectory: syncDirectory}, nil
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openBucket(parsed)
	}
	return nil, fmt.Errorf("archive URL is %q, expected file:///ABSOLUTE/DIRECTORY or s3://BUCKET/PREFIX", rawURL)
}

// FormatDirectoryURL returns the URL of the store in a directory, whose path is absolute.
func FormatDirectoryURL(directory string) string {
	return (&url.URL{Scheme: "file", Path: directory}).String()
}

// CheckCapabilities returns an error if the store fails, ignores the condition of CompareAndSwap or lists in another order, as some S3
// servers do. It leaves objects below prefix, and writes each only once, because some servers limit the rate of writes to a key.
func CheckCapabilities(ctx context.Context, store Store, prefix string) error {
	const probeCount = 8 // A random order passes once in 40,320 times.
	listKeys := func() (keys []string, _ error) {
		for entry, err := range store.List(ctx, prefix, "") {
			if err != nil {
				return nil, err
			}
			keys = append(keys, entry.Key)
		}
		return keys, nil
	}
	keys, err := listKeys()
	if err != nil {
		return err
	}
	var writes errgroup.Group
	for index := range probeCount {
		if key := fmt.Sprint(prefix, index); !slices.Contains(keys, key) {
			writes.Go(func() error { return store.Put(ctx, key, []byte("probe")) })
		}
	}
	if err = writes.Wait(); err == nil {
		keys, err = listKeys()
	}
	if err != nil {
		return err
	} else if !slices.IsSorted(keys) {
		return fmt.Errorf("the store lists %q, expected keys in ascending order, which an S3 directory bucket does not give", keys)
	}
	for _, wrongVersion := range []Version{"", "00000000000000000000000000000000"} {
		if _, err := store.CompareAndSwap(ctx, prefix+"0", wrongVersion, []byte("probe")); err == nil {
			return errors.New("the store ignores If-Match or If-None-Match in a PUT, expected support for conditional writes")
		} else if !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return nil
}

func measureSize(slices [][]byte) (size int64) {
	for _, slice := range slices {
		size += int64(len(slice))
	}
	return size
}
