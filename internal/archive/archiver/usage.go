package archiver

import (
	"sync"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
)

// audienceInterval is how long a sum of the reports is used.
const audienceInterval = time.Second

// Audience is the sum of the edges' and routers' reports of one channel.
type Audience struct {
	ViewerCount int
	// TimedViewerCount and OnTimeViewerCount are those of status.Audience.
	TimedViewerCount, OnTimeViewerCount float64
}

// NewAudienceMeter returns a Config.GetAudience that sums up the reports which listReports returns.
func NewAudienceMeter(listReports func() []*status.Report) func(channelName string) Audience {
	var (
		mutex     sync.Mutex
		audiences = map[string]Audience{}
		summedAt  time.Time
	)
	return func(channelName string) Audience {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(summedAt) >= audienceInterval {
			clear(audiences)
			for _, report := range listReports() {
				for name, channel := range report.Channels {
					sum := audiences[name]
					audiences[name] = Audience{
						sum.ViewerCount + channel.ViewerCount, sum.TimedViewerCount + channel.TimedViewerCount, sum.OnTimeViewerCount + channel.OnTimeViewerCount,
					}
				}
			}
			summedAt = time.Now()
		}
		return audiences[channelName]
	}
}

// measureUsage charges a segment's duration for an audience, less the time that a stall's gaps were charged for. A recording takes each
// segment from one archiver, once, so nothing is counted twice.
func measureUsage(records []*media.Record, audience Audience) (usage archive.Usage) {
	for _, record := range records {
		duration := media.TicksToDuration(record.Duration)
		if usage.Duration += max(duration-record.RepeatedDuration, 0); record.Kind == media.KindPart && len(record.Ladder) > 0 && record.Ladder[0].IsTranscoded {
			usage.TranscodedTime += duration
		}
	}
	seconds := usage.Duration.Seconds()
	usage.PeakViewerCount, usage.ViewerSeconds = audience.ViewerCount, float64(audience.ViewerCount)*seconds
	usage.ReportedViewerSeconds, usage.OnTimeViewerSeconds = audience.TimedViewerCount*seconds, audience.OnTimeViewerCount*seconds
	return usage
}
