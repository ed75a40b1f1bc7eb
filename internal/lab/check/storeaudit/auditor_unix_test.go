//go:build unix

package storeaudit

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/partlog/store"
)

func TestScanWithoutFileDescriptorsProvesNoAbsence(t *testing.T) {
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

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	auditor.scanFiles(false)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	auditor.scanFiles(false)
	require.NoError(t, recorder.Close())

	var absentTimes []history.Time
	require.NoError(t, history.Read(historyDirectory, func(_ int, event *history.Event) {
		if event.Copy != nil {
			absentTimes = append(absentTimes, event.Copy.AbsentTime)
		}
	}))
	require.Equal(t, []history.Time{0, firstScanTime}, absentTimes)
}
