package history

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadMergesFilesAndRestoresRepeatedTexts(t *testing.T) {
	directory := t.TempDir()
	var recorders [3]*Recorder
	for index := range recorders {
		var err error
		recorders[index], err = NewRecorder(directory, "viewers")
		require.NoError(t, err)
	}
	// Each file sees more distinct texts than its table holds, and each text twice.
	const responseCount = 8 * textTableSize
	formatText := func(viewer uint64) string { return "#EXTM3U " + strconv.FormatUint(viewer/6%(textTableSize+9), 10) }
	for viewer := range uint64(responseCount) {
		recorders[viewer%3].Record(Event{Response: &Response{Viewer: viewer, Text: formatText(viewer)}})
	}
	for _, recorder := range recorders {
		require.NoError(t, recorder.Close())
	}

	var previousTime Time
	readCount := 0
	require.NoError(t, Read(directory, func(_ int, event *Event) {
		require.GreaterOrEqual(t, event.Time, previousTime)
		previousTime = event.Time
		if event.Response != nil {
			require.Equal(t, formatText(event.Response.Viewer), event.Response.Text)
			readCount++
		}
	}))
	require.Equal(t, responseCount, readCount)
}

func TestReadHandlesDamagedFiles(t *testing.T) {
	for name, test := range map[string]struct{ text, expectedError string }{
		"truncated":     {text: "{\"version\":1}\r\n\r\n{\"time\":5,\"resp"},
		"newer version": {text: `{"version":2}`, expectedError: "format version 2, expected 1"},
		"unknown field": {text: "{\"version\":1}\n{\"reply\":{}}", expectedError: `line 2: json: unknown field "reply"`},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "a.jsonl")
			require.NoError(t, os.WriteFile(path, []byte(test.text), 0o600))
			if err := Read(path, func(int, *Event) {}); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
	require.ErrorContains(t, Read(t.TempDir(), nil), "has no .jsonl")
}
