package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// WriteFile writes an HTML page if path ends with .html, and else document as JSON. document is r itself, or a
// struct that embeds it. Missing directories are created, because the run that r describes may have taken minutes.
func (r *Report) WriteFile(path, title string, document any) error {
	var buffer bytes.Buffer
	var err error
	if extension := strings.ToLower(filepath.Ext(path)); extension == ".html" || extension == ".htm" {
		err = r.writePage(&buffer, title)
	} else {
		encoder := json.NewEncoder(&buffer)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(document)
	}
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o755)
	}
	if err == nil {
		err = os.WriteFile(path, buffer.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}
