package origin

import (
	"time"

	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
)

// spareCueStartCount is the part of the rate limit that waiting cues leave to the admin API.
const spareCueStartCount = 4

// addMark starts an encoder's cue, which has passed no control node, or lets it wait for a limit.
func (b *broadcast) addMark(entry uint64, received native.Mark, now time.Time) {
	b.hasMarks = true
	if b.packager.AddMark(entry, received.Cue, received.DecodeTime, b.buildMarkAdmission(0, now)) != nil {
		b.service.metrics.droppedCueCount.Inc()
	}
}

// retryMarks follows each commit.
func (b *broadcast) retryMarks(now time.Time) {
	b.service.metrics.droppedCueCount.Add(float64(b.packager.RetryMarks(b.buildMarkAdmission(spareCueStartCount, now))))
}

// buildMarkAdmission admits a cue only while the rate limit has more than minTokenCount starts left.
func (b *broadcast) buildMarkAdmission(minTokenCount float64, now time.Time) packager.MarkAdmission {
	return packager.MarkAdmission{
		IsReady: func() bool {
			return b.cueLimiters.starts.TokensAt(now) > minTokenCount && b.service.etcdSpace.CheckSpace() == nil && b.applyUsedCueIDs() == nil
		},
		Admit: func() bool { return b.admitCueRevision(packager.CueStart, now) == nil },
	}
}
