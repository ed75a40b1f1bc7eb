package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// Read calls visit for every event of the history files at or below path, merged in order of time. source numbers
// the file, and therefore the clock, that the event came from. Memory use does not grow with a file's length.
//
// A file may end in the middle of an event, as it does when its process is killed.
func Read(path string, visit func(source int, event *Event)) error {
	paths, err := listFiles(path)
	if err != nil {
		return err
	}
	var readers []*fileReader
	for source, path := range paths {
		reader, err := openFile(source, path)
		if err != nil {
			return err
		}
		defer reader.close()
		if reader.next != nil {
			readers = append(readers, reader)
		}
	}
	slices.SortStableFunc(readers, compareReaders)
	for len(readers) > 0 {
		reader := readers[0]
		visit(reader.source, reader.next)
		if err := reader.advance(); err != nil {
			return err
		}
		if reader.next == nil {
			readers = readers[1:]
			continue
		}
		earlierCount, _ := slices.BinarySearchFunc(readers[1:], reader, compareReaders)
		copy(readers, readers[1:1+earlierCount])
		readers[earlierCount] = reader
	}
	return nil
}

func compareReaders(a, b *fileReader) int { return cmp.Compare(a.next.Time, b.next.Time) }

func listFiles(root string) ([]string, error) {
	var paths []string
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.HasSuffix(path, compressedSuffix) || strings.HasSuffix(path, plainSuffix) && (path == root || !isOtherDocument(path)) {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("history %s has no %s or %s file", root, plainSuffix, compressedSuffix)
	}
	return paths, nil
}

// isOtherDocument reports that a readable file does not start as every history does, with a version event. Logs and
// other data have the same suffix.
func isOtherDocument(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	decoder, first := json.NewDecoder(file), Event{}
	decoder.DisallowUnknownFields()
	return decoder.Decode(&first) != nil || first.Version == 0
}

type fileReader struct {
	source       int
	file         *os.File
	decompressor *zstd.Decoder
	decoder      *json.Decoder
	texts        map[int]string
	eventCount   int
	// next is nil at the end of the file.
	next *Event
}

func openFile(source int, path string) (*fileReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	reader := &fileReader{source: source, file: file, decoder: json.NewDecoder(file), texts: map[int]string{}}
	if strings.HasSuffix(path, compressedSuffix) {
		if reader.decompressor, err = zstd.NewReader(file, zstd.WithDecoderConcurrency(1)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		reader.decoder = json.NewDecoder(reader.decompressor)
	}
	reader.decoder.DisallowUnknownFields()
	if err = reader.advance(); err == nil && reader.next != nil && reader.next.Version != FormatVersion {
		err = fmt.Errorf("history %s has format version %d, expected %d", path, reader.next.Version, FormatVersion)
	}
	if err != nil {
		reader.close()
		return nil, err
	}
	return reader, nil
}

func (r *fileReader) advance() error {
	r.next = new(Event)
	r.eventCount++
	if err := r.decoder.Decode(r.next); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		r.next = nil
		return nil
	} else if err != nil {
		return fmt.Errorf("history %s, line %d: %w", r.file.Name(), r.eventCount, err)
	}
	if response := r.next.Response; response != nil && response.TextID != 0 {
		response.Text = cmp.Or(response.Text, r.texts[response.TextID])
		r.texts[response.TextID], response.TextID = response.Text, 0
	}
	return nil
}

func (r *fileReader) close() {
	if r.decompressor != nil {
		r.decompressor.Close()
	}
	r.file.Close()
}
