package origin

import (
	"time"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// lostTimeline starts a timeline with gaps if it follows a lost one and its host does not return. Edges serve nothing
// of a channel, not even the earlier parts, until the current timeline has a record.
type lostTimeline struct {
	packagerConfig packager.Config
	// lossDeadline is zero unless the timeline follows a lost one.
	lossDeadline time.Time
}

func newLostTimeline(config packager.Config, now time.Time) lostTimeline {
	if config.FirstDiscontinuityCount != media.CalculateFirstDiscontinuityCount(config.FirstSequence, true) {
		return lostTimeline{}
	}
	return lostTimeline{packagerConfig: config, lossDeadline: now.Add(packager.LossTimeout)}
}

func (b *broadcast) isLossUnmarked() bool {
	return b.packager.IsEmpty() && b.session.conn == nil && !b.lossDeadline.IsZero() && b.lossDeadline.Before(b.releaseTime)
}

// markLostTimeline resumes the packager from the lost timeline's newest known record, which has the format that gaps need.
func (b *broadcast) markLostTimeline(now time.Time) {
	b.lossDeadline = now.Add(media.PartTarget)
	loaded, config := b.writer.NewestLoaded(), b.packagerConfig
	if loaded == nil || loaded.Kind == media.KindEnd {
		return
	}
	last := *loaded
	last.Position, last.DiscontinuityCount = media.Position{Sequence: config.FirstSequence - 1}, config.FirstDiscontinuityCount
	last.MediaTime, last.Cues = int64(config.FirstSequence)*media.Timescale-last.Duration, config.InheritedCues
	config.Last = &last
	resumed, err := packager.New(config, now.Add(-packager.LossTimeout))
	if err != nil {
		b.logger.Error("the lost timeline cannot be marked", "error", err)
		b.lossDeadline = time.Time{}
		return
	}
	b.packager, b.committed, b.session = resumed, resumed.Progress(), encoderSession{}
}
