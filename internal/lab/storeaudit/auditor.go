// Package storeaudit follows an origin's record files and reports each intact record to a history, so that the
// checker can count the copies of every advertised part. Files expire within seconds, so it runs during the test.
//
// It reads through the page cache. It therefore shows when a record was written, and shows that it was synced only
// if it starts after a power loss.
package storeaudit

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"vaselka/internal/lab/history"
)

const (
	// scanInterval is the resolution with which a copy that was written too late is detected.
	scanInterval = 40 * time.Millisecond
	// scansPerAuditEvent keeps the coverage events to about one a second.
	scansPerAuditEvent = 25
)

// Auditor follows the files of one origin.
type Auditor struct {
	node      string
	directory string
	recorder  *history.Recorder

	mutex sync.Mutex
	// offsets holds the end of the last intact entry of each file.
	offsets      map[string]int64
	lastScanTime history.Time
	buffer       []byte
}

// New returns an Auditor of the origin with the given name and data directory.
func New(node, dataDirectory string, recorder *history.Recorder) *Auditor {
	return &Auditor{node: node, directory: filepath.Join(dataDirectory, "records"), recorder: recorder}
}

// Run scans the files until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	ticker := time.NewTicker(scanInterval)
	defer ticker.Stop()
	for scanCount := 0; ; scanCount++ {
		isLast := ctx.Err() != nil
		a.mutex.Lock()
		a.scanFiles()
		if isLast || scanCount%scansPerAuditEvent == 0 {
			a.recorder.Record(history.Event{Audit: &history.Audit{Node: a.node, ScanTime: a.lastScanTime}})
		}
		a.mutex.Unlock()
		if isLast {
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// ReplaceFiles reports what the files hold now, calls replace while no file is open, and then starts afresh.
func (a *Auditor) ReplaceFiles(replace func() error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.scanFiles()
	a.offsets = nil
	return replace()
}

// scanFiles ignores errors: a file that cannot be read holds no copy, which is the strict verdict.
func (a *Auditor) scanFiles() {
	scanTime := history.Now()
	entries, _ := os.ReadDir(a.directory)
	offsets := make(map[string]int64, len(entries))
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == ".log" {
			offsets[name] = a.scanFile(filepath.Join(a.directory, name), a.offsets[name])
		}
	}
	a.offsets, a.lastScanTime = offsets, scanTime
}

// scanFile reports the entries from offset on, and returns the offset after them.
func (a *Auditor) scanFile(path string, offset int64) int64 {
	file, err := os.Open(path)
	if err != nil {
		return offset
	}
	defer file.Close()
	if offset == 0 {
		var header [len(fileHeader)]byte
		if _, err := file.ReadAt(header[:], 0); err != nil || string(header[:]) != fileHeader {
			return 0
		}
		offset = int64(len(header))
	}
	for {
		stored, size := readEntry(file, offset, &a.buffer)
		if stored == nil {
			return offset
		}
		stored.Node, stored.AbsentTime = a.node, a.lastScanTime
		a.recorder.Record(history.Event{Copy: stored})
		offset += size
	}
}
