package bench

import (
	"context"
	"fmt"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/replayaudit"
)

// listRecordedChannels returns the channels whose recordings the checker compares with their broadcasts. Only a run
// with faults has the clients that download every part.
func (r *run) listRecordedChannels() []string {
	if r.cluster == nil || r.scenario.Cluster.ArchiverCount == 0 || len(r.scenario.Faults) == 0 {
		return nil
	}
	const maxCount = 8
	return r.channelNames[:min(r.scenario.Channels.CountSynthetic(), maxCount)]
}

func (r *run) declareRecordings() {
	for _, name := range r.listRecordedChannels() {
		r.recorder.Record(history.Event{Replay: &history.Replay{Channel: name}})
	}
}

// auditRecordings must follow the end of the encoders.
func (r *run) auditRecordings(ctx context.Context) error {
	completionTime, err := replayaudit.Auditor{Cluster: r.cluster, Recorder: r.recorder}.AuditChannels(ctx, r.listRecordedChannels())
	if err == nil {
		fmt.Fprintf(r.options.Progress, "the recordings were complete %v after their ends\n", completionTime.Round(time.Millisecond))
	}
	return err
}
