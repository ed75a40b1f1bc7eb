package viewer

import (
	"time"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/network/shaper"
	"vaselka/player"
)

const (
	// sampleInterval is a whole number of parts, so that the buffer does not show their rhythm.
	sampleInterval = 400 * time.Millisecond
	// maxSampleCount covers ten minutes, after which the timeline ends.
	maxSampleCount = 1500
)

// timelineRecorder samples a viewer at a fixed interval.
type timelineRecorder struct {
	viewer  *Viewer
	timer   shaper.Timer
	samples []report.Sample
}

func startTimeline(v *Viewer) *timelineRecorder {
	recorder := &timelineRecorder{viewer: v}
	recorder.timer = v.scheduler.NewTimer(recorder.addSample)
	recorder.timer.Set(v.scheduler.Now() + sampleInterval)
	return recorder
}

func (r *timelineRecorder) addSample() {
	v := r.viewer
	now, status := v.scheduler.Now(), v.GetStatus()
	sample := report.Sample{
		Time: now.Seconds(), Estimate: status.Throughput / 1000,
		Buffer: status.Buffer.Seconds(), Latency: status.Latency.Seconds(),
	}
	if status.State == player.StatePlaying {
		sample.Bitrate = float64(v.meter.bitrate) / 1000
	}
	if path := v.config.Path; path.Trace != nil {
		row := path.Trace.Row(path.Offset + now - path.StartTime)
		sample.Bandwidth = row.Bandwidth * (1 - row.LossRate) / 1000
	}
	if r.samples = append(r.samples, sample); len(r.samples) < maxSampleCount {
		r.timer.Set(now + sampleInterval)
	}
}

func (r *timelineRecorder) stop() report.Timeline {
	r.timer.Set(shaper.Never)
	result := &r.viewer.meter.result
	return report.Timeline{GroupKey: result.GroupKey, Trace: result.Trace, Samples: r.samples}
}
