package metadata

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"vaselka/internal/transport/durablefile"
)

// WriteChecksummedFile stores value as a line of JSON and a line with its CRC-32. A power loss leaves the previous or the new
// content, and the new one once the call has returned.
func WriteChecksummedFile(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durablefile.Replace(durablefile.File{Path: path, Data: appendChecksum(text), Mode: 0o600})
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
