package archivetest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"vaselka/internal/archive/objectstore"
)

// MemoryStore is an objectstore.Store for tests in virtual time.
type MemoryStore struct {
	// Intercept, unless it is nil, decides whether and when a request takes effect, by calling apply.
	Intercept func(ctx context.Context, apply func() error) error
	*memoryObjects
}

type memoryObjects struct {
	mutex        sync.Mutex
	objects      map[string]memoryObject
	requestCount int
	clockOffset  time.Duration
}

type memoryObject struct {
	data       []byte
	version    objectstore.Version
	modifiedAt time.Time
}

// NewMemoryStore returns an empty store. Its copies share the objects.
func NewMemoryStore() MemoryStore {
	return MemoryStore{memoryObjects: &memoryObjects{objects: map[string]memoryObject{}}}
}

// SetClockOffset makes the dates of later writes differ from the local time.
func (m MemoryStore) SetClockOffset(offset time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.clockOffset = offset
}

// CountRequests returns the number of requests that have taken effect.
func (m MemoryStore) CountRequests() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.requestCount
}

// MeasureObjects returns the number and the total size of the objects whose keys start with prefix.
func (m MemoryStore) MeasureObjects(prefix string) (count, size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, object := range m.objects {
		if strings.HasPrefix(key, prefix) {
			count, size = count+1, size+len(object.data)
		}
	}
	return count, size
}

// sendRequest runs request, which can happen after it has returned an error.
func sendRequest[Result any](ctx context.Context, m MemoryStore, request func() (Result, error)) (result Result, err error) {
	results := make(chan Result, 1)
	apply := func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.requestCount++
		result, err := request()
		results <- result
		return err
	}
	if m.Intercept == nil {
		err = apply()
	} else {
		err = m.Intercept(ctx, apply)
	}
	if err == nil {
		result = <-results
	}
	return result, err
}

func (m MemoryStore) readObject(ctx context.Context, key string) (memoryObject, error) {
	return sendRequest(ctx, m, func() (memoryObject, error) {
		if object, exists := m.objects[key]; exists {
			return object, nil
		}
		return memoryObject{}, fmt.Errorf("%w: %s", objectstore.ErrNotFound, key)
	})
}

func (m MemoryStore) writeObject(ctx context.Context, key string, expected *objectstore.Version, data []byte) (objectstore.Version, error) {
	return sendRequest(ctx, m, func() (objectstore.Version, error) {
		if expected != nil && m.objects[key].version != *expected {
			return "", objectstore.ErrConflict
		}
		m.objects[key] = memoryObject{data, objectstore.Version(fmt.Sprint(m.requestCount)), time.Now().Add(m.clockOffset)}
		return m.objects[key].version, nil
	})
}

// Get implements objectstore.Store.
func (m MemoryStore) Get(ctx context.Context, key string) ([]byte, objectstore.Version, error) {
	object, err := m.readObject(ctx, key)
	return slices.Clone(object.data), object.version, err
}

// OpenRange implements objectstore.Store.
func (m MemoryStore) OpenRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	object, err := m.readObject(ctx, key)
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(object.data), offset, size)), err
}

// Put implements objectstore.Store.
func (m MemoryStore) Put(ctx context.Context, key string, content ...[]byte) error {
	_, err := m.writeObject(ctx, key, nil, slices.Concat(content...))
	return err
}

// CompareAndSwap implements objectstore.Store.
func (m MemoryStore) CompareAndSwap(ctx context.Context, key string, expected objectstore.Version, data []byte) (objectstore.Version, error) {
	return m.writeObject(ctx, key, &expected, slices.Clone(data))
}

// List implements objectstore.Store.
func (m MemoryStore) List(ctx context.Context, prefix, afterKey string) iter.Seq2[objectstore.Entry, error] {
	return func(yield func(objectstore.Entry, error) bool) {
		entries, err := sendRequest(ctx, m, func() (entries []objectstore.Entry, _ error) {
			for key := range maps.Keys(m.objects) {
				if strings.HasPrefix(key, prefix) && key > afterKey && !strings.Contains(key[len(prefix):], "/") {
					entries = append(entries, objectstore.Entry{Key: key, ModifiedAt: m.objects[key].modifiedAt})
				}
			}
			return entries, nil
		})
		if err != nil {
			yield(objectstore.Entry{}, err)
		}
		slices.SortFunc(entries, func(a, b objectstore.Entry) int { return strings.Compare(a.Key, b.Key) })
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

// Delete implements objectstore.Store.
func (m MemoryStore) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	_, err := sendRequest(ctx, m, func() (struct{}, error) {
		for _, key := range keys {
			delete(m.objects, key)
		}
		return struct{}{}, nil
	})
	return err
}
