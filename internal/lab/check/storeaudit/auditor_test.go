package storeaudit

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store"
)

// writeRecord stores a part whose second rung is absent, with the server's own code.
func writeRecord(t *testing.T, records *store.Store, part int) {
	payload := []byte{'m', 'o', 'o', 'f', byte(part)}
	record := &media.Record{Payload: payload, Header: media.Header{
		Timeline: 0xabc, Index: uint64(part), Position: media.Position{Sequence: 7, Part: part}, CaptureDate: time.Now(),
		Ladder:       media.Ladder{{Name: "240p", Codecs: "avc1"}, {Name: "360p"}},
		InitSections: [][]byte{{1}, {2}},
		Cues:         []media.Cue{{ID: "deal", Attributes: []media.CueAttribute{{Name: "TITLE", Value: "Sale"}}}},
		Parts:        []media.RungPart{{Size: len(payload), Checksum: media.Checksum(payload)}, {}},
	}}
	require.NoError(t, records.WriteBatch([]partlog.Entry{{Key: partlog.Key{Channel: "shop", Timeline: 0xabc}, Record: record}}, 0))
}

func TestAuditorReportsEachIntactRecordOnce(t *testing.T) {
	dataDirectory, historyDirectory := t.TempDir(), t.TempDir()
	directory, err := store.OpenDirectory(filepath.Join(dataDirectory, "records"))
	require.NoError(t, err)
	defer directory.Close()
	records, err := store.Open(directory, 0)
	require.NoError(t, err)
	defer records.Close()
	recorder, err := history.NewRecorder(historyDirectory, "audit")
	require.NoError(t, err)
	auditor := New("origin-1", dataDirectory, recorder)

	writeRecord(t, records, 0)
	auditor.scanFiles(false)
	firstScanTime := auditor.lastScanTime
	writeRecord(t, records, 1)
	writeRecord(t, records, 2)
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "records", "*.log"))
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], bytes.Replace(data, []byte("moof\x02"), []byte("moof\x03"), 1), 0))
	auditor.scanFiles(false)
	auditor.scanFiles(false)
	require.NoError(t, recorder.Close())

	var copies []history.Copy
	require.NoError(t, history.Read(historyDirectory, func(_ int, event *history.Event) {
		if event.Copy != nil {
			copies = append(copies, *event.Copy)
		}
	}))
	buildCopy := func(part int, absentTime history.Time) history.Copy {
		return history.Copy{
			Node: "origin-1", Channel: "shop", Timeline: "0000000000000abc", Sequence: 7, Part: part, AbsentTime: absentTime,
			Checksums: map[string]uint32{"240p": media.Checksum([]byte{'m', 'o', 'o', 'f', byte(part)})},
		}
	}
	require.Equal(t, []history.Copy{buildCopy(0, 0), buildCopy(1, firstScanTime)}, copies)
}
