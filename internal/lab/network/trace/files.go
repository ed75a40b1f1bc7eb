package trace

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// ReadFile passes the file at path to read, and names the file in any error.
func ReadFile[T any](path string, read func(io.Reader) (T, error)) (result T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	if result, err = read(file); err != nil {
		return result, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

// GetName returns the name of the trace in the file at path.
func GetName(path string) string { return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) }

// WriteFile creates directory/name.csv. It refuses to replace a file that has other content.
func WriteFile(directory, name string, rows []Row) error {
	var content bytes.Buffer
	if err := WriteCSV(&content, rows); err != nil {
		return err
	}
	path := filepath.Join(directory, name+".csv")
	if existing, err := os.ReadFile(path); err == nil && !bytes.Equal(existing, content.Bytes()) {
		return fmt.Errorf("%s exists with other content", path)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}
