package metadata

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
)

// WriteChecksummedFile stores value as a line of JSON and a line with its CRC-32. A power loss leaves the previous or the new
// content, and the new one once the call has returned.
func WriteChecksummedFile(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return replaceFile(path, appendChecksum(text), (*os.File).Sync)
}

// ReadChecksummedFile leaves value unchanged if the checksum does not match.
func ReadChecksummedFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text, _, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(data, appendChecksum(text)) {
		return fmt.Errorf("the checksum of %s does not match", path)
	}
	return json.Unmarshal(text, value)
}

func appendChecksum(text []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", text, crc32.ChecksumIEEE(text))
}

func replaceFile(path string, data []byte, syncFile func(*os.File) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, syncFile(file), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path), syncFile)
}

// SyncDirectory makes the names in a directory outlast a power loss.
func SyncDirectory(path string, syncFile func(*os.File) error) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}
