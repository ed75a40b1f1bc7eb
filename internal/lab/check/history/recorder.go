package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	plainSuffix      = ".jsonl"
	compressedSuffix = plainSuffix + ".zst"

	// maxQueuedEventCount is about a minute of events from 1,000 viewers. Past it the history is abandoned, because
	// blocking would distort the run, and a history with holes could hide a violation.
	maxQueuedEventCount = 1 << 20
	// textTableSize is the number of recent texts that a file refers to by ID. A reader holds that many per file.
	textTableSize = 1 << 11

	flushInterval     = 250 * time.Millisecond
	delaySamplePeriod = 5 * time.Millisecond
	minReportedDelay  = 10 * time.Millisecond
)

// Recorder writes one file of a history. Its methods are safe for concurrent use, never wait for the disk, and do
// nothing on a nil Recorder.
type Recorder struct {
	file       *os.File
	compressor *zstd.Encoder
	stop       chan struct{}
	goroutines sync.WaitGroup

	mutex sync.Mutex
	queue []Event
	err   error

	textIDs    map[string]int
	texts      [textTableSize]string
	lastTextID int
}

// NewRecorder creates directory if necessary, and in it a file for this process whose name starts with name.
func NewRecorder(directory, name string) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	file, err := os.CreateTemp(directory, filepath.Base(name)+"-*"+compressedSuffix)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	recorder := &Recorder{file: file, compressor: compressor, stop: make(chan struct{}), textIDs: map[string]int{}}
	recorder.Record(Event{Version: FormatVersion})
	recorder.goroutines.Go(recorder.writePeriodically)
	recorder.goroutines.Go(recorder.sampleDelay)
	return recorder, nil
}

// Record queues an event and sets its time. The caller must not modify what the event points to afterwards.
func (r *Recorder) Record(event Event) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queue) == maxQueuedEventCount {
		r.err = fmt.Errorf("more than %d events wait to be written", maxQueuedEventCount)
	}
	if r.err == nil {
		event.Time = Now()
		r.queue = append(r.queue, event)
	}
}

// Close writes the remaining events. It returns an error if any event was lost.
func (r *Recorder) Close() error {
	if r == nil {
		return nil
	}
	close(r.stop)
	r.goroutines.Wait()
	r.writeQueue()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := errors.Join(r.err, r.compressor.Close(), r.file.Close()); err != nil {
		return fmt.Errorf("write history %s: %w", r.file.Name(), err)
	}
	return nil
}

func (r *Recorder) writePeriodically() {
	for r.sleep(flushInterval) {
		r.writeQueue()
	}
}

// sampleDelay records the periods in which this process did not run, so that they are not charged to a server.
func (r *Recorder) sampleDelay() {
	for due := Now().Add(delaySamplePeriod); r.sleep(delaySamplePeriod); {
		now := Now()
		r.RecordDelay(0, now.Sub(due))
		due = now.Add(delaySamplePeriod)
	}
}

// RecordDelay records that a timer of the given event loop is running now, delay after it was due.
func (r *Recorder) RecordDelay(loop int, delay time.Duration) {
	if delay >= minReportedDelay {
		r.Record(Event{DelayStart: Now().Add(-delay), DelayLoop: loop})
	}
}

// sleep returns false if the Recorder was closed before duration elapsed.
func (r *Recorder) sleep(duration time.Duration) bool {
	select {
	case <-r.stop:
		return false
	case <-time.After(duration):
		return true
	}
}

func (r *Recorder) writeQueue() {
	r.mutex.Lock()
	events := r.queue
	r.queue = nil
	r.mutex.Unlock()

	if err := r.writeEvents(events); err != nil {
		r.mutex.Lock()
		r.err = err
		r.mutex.Unlock()
	}
}

func (r *Recorder) writeEvents(events []Event) error {
	encoder := json.NewEncoder(r.compressor)
	encoder.SetEscapeHTML(false)
	for _, event := range events {
		if event.Response != nil && event.Response.Text != "" {
			event.Response = r.replaceRepeatedText(*event.Response)
		}
		if err := encoder.Encode(&event); err != nil {
			return err
		}
	}
	return r.compressor.Flush()
}

// replaceRepeatedText gives a response's text an ID, and omits the text if the file defined that ID recently.
// IDs are reused in a cycle, which bounds the reader's table.
func (r *Recorder) replaceRepeatedText(response Response) *Response {
	if id, isDefined := r.textIDs[response.Text]; isDefined {
		response.Text, response.TextID = "", id
		return &response
	}
	r.lastTextID = r.lastTextID%(textTableSize-1) + 1
	delete(r.textIDs, r.texts[r.lastTextID])
	r.texts[r.lastTextID], r.textIDs[response.Text], response.TextID = response.Text, r.lastTextID, r.lastTextID
	return &response
}
