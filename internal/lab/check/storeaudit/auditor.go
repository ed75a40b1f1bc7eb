// Package storeaudit follows an origin's record files and reports each intact record to a history, so that the
// checker can count the copies of every advertised part. Files expire within seconds, so it runs during the test.
//
// It reads through the page cache. It therefore shows when a record was written, and only
// ScanAfterPowerLoss shows that it was synced.
package storeaudit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"vaselka/internal/lab/check/history"
)

const (
	// scanInterval is the resolution with which a copy that was written too late is detected.
	scanInterval = 40 * time.Millisecond
	// scansPerAuditEvent keeps the coverage events to about one a second.
	scansPerAuditEvent = 25
)

// Auditor follows the files of one origin.
type Auditor struct {
	// SequenceInterval, if set before Run, restricts the audit to the segments whose sequence number is a multiple of
	// it. The payloads of the others are not read.
	SequenceInterval uint64

	node      string
	directory string
	recorder  *history.Recorder

	mutex sync.Mutex
	// offsets holds the end of the last intact entry of each file.
	offsets      map[string]int64
	lastScanTime history.Time
	damageTime   history.Time
	buffer       []byte
}

// New returns an Auditor of the origin with the given name and data directory.
func New(node, dataDirectory string, recorder *history.Recorder) *Auditor {
	return &Auditor{node: node, directory: GetRecordDirectory(dataDirectory), recorder: recorder}
}

// GetRecordDirectory returns the directory that holds an origin's record files.
func GetRecordDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "records") }

// Run scans the files until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	ticker := time.NewTicker(scanInterval)
	defer ticker.Stop()
	for scanCount := 0; ; scanCount++ {
		isLast := ctx.Err() != nil
		a.mutex.Lock()
		a.scanFiles(false)
		if isLast || scanCount%scansPerAuditEvent == 0 {
			a.recorder.Record(history.Event{Audit: &history.Audit{Node: a.node, ScanTime: a.lastScanTime, SequenceInterval: a.SequenceInterval}})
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

// DamageFiles reports what the files hold now, calls damage while no file is open, and then starts afresh.
func (a *Auditor) DamageFiles(damage func() error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.scanFiles(false)
	a.offsets, a.damageTime = nil, history.Now()
	return damage()
}

// CutPower reports what the files hold now, calls cut while no file is open, and then reports what has survived.
func (a *Auditor) CutPower(cut func() error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.scanFiles(false)
	if err := cut(); err != nil {
		return err
	}
	a.scanSurvivingFiles()
	return nil
}

// ScanAfterPowerLoss reports every record once. Call it after a power loss, and before the origin starts again.
func (a *Auditor) ScanAfterPowerLoss() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.scanSurvivingFiles()
}

func (a *Auditor) scanSurvivingFiles() {
	a.offsets = nil
	a.scanFiles(true)
	audit := &history.Audit{Node: a.node, ScanTime: a.lastScanTime, IsAfterPowerLoss: true, DamageTime: a.damageTime, SequenceInterval: a.SequenceInterval}
	a.recorder.Record(history.Event{Audit: audit})
}

// scanFiles ignores errors: a file that cannot be read holds no copy, which is the strict verdict. But a scan for which
// this process has no file descriptor says nothing about the origin, so it does not count as one that found a record absent.
func (a *Auditor) scanFiles(isAfterPowerLoss bool) {
	scanTime := history.Now()
	report := func(stored *history.Copy) {
		stored.Node, stored.AbsentTime = a.node, a.lastScanTime
		if isAfterPowerLoss {
			stored.PowerLossScanTime = scanTime
		}
		a.recorder.Record(history.Event{Copy: stored})
	}
	entries, err := os.ReadDir(a.directory)
	if errors.Is(err, syscall.EMFILE) {
		return
	}
	offsets, isComplete := make(map[string]int64, len(entries)), true
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == ".log" {
			offsets[name], err = a.scanFile(filepath.Join(a.directory, name), a.offsets[name], report)
			isComplete = isComplete && !errors.Is(err, syscall.EMFILE)
		}
	}
	if a.offsets = offsets; isComplete {
		a.lastScanTime = scanTime
	}
}

// scanFile reports the entries from offset on, and returns the offset after them, and the error of opening the file.
func (a *Auditor) scanFile(path string, offset int64, report func(*history.Copy)) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return offset, err
	}
	defer file.Close()
	checksumSeed, hasHeader := readChecksumSeed(file, filepath.Base(path))
	if !hasHeader {
		return offset, nil
	}
	offset = max(offset, int64(len(fileHeader)+saltSize))
	for {
		stored, size := a.readEntry(file, offset, checksumSeed)
		if size == 0 {
			return offset, nil
		}
		if stored != nil {
			report(stored)
		}
		offset += size
	}
}
