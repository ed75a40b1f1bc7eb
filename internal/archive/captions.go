package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// captionSearchDuration bounds the distance between a caption's start date and a segment that shows it, or its repetition.
	captionSearchDuration = 2 * time.Minute
	// maxRecoveredCaptionSize bounds the text that recoveredCaptions add to the root. It is about 15 minutes of speech.
	maxRecoveredCaptionSize = 64 << 10
)

// ListCaptions returns the captions of a segment's WebVTT file: its own, and those whose records are lost.
func (r *Recording) ListCaptions(ctx context.Context, segment *Segment) ([]media.Caption, error) {
	captions := slices.Clip(segment.Captions)
	for _, caption := range r.recoveredCaptions {
		if !caption.StartDate.Before(segment.GetEndDate()) {
			continue
		}
		first, err := r.findOutermost(ctx, &r.root, func(s span) bool { return s.endDate.After(caption.StartDate) }, false)
		if err != nil {
			return nil, err
		} else if first == nil || first.Timeline != segment.Timeline {
			continue
		}
		caption.MediaTime, caption.HasStarted = first.MediaTime+max(media.DurationToTicks(caption.StartDate.Sub(first.Date)), 0), true
		if caption.GetEndTime() > segment.MediaTime {
			captions = append(captions, caption)
		}
	}
	return captions, nil
}

// hasCaption reports whether a segment for which isSelected is true shows the caption.
func (r *Recording) hasCaption(ctx context.Context, caption media.Caption, isSelected func(*Segment) bool) (bool, error) {
	isNear := func(s span) bool {
		return s.endDate.After(caption.StartDate.Add(-captionSearchDuration)) && s.startDate.Before(caption.StartDate.Add(captionSearchDuration))
	}
	for segment, err := range r.selectSegments(ctx, isNear) {
		if err != nil || isSelected(segment) {
			return err == nil, err
		}
	}
	return false, nil
}

// removeRepeatedCaptions keeps a caption in one timeline, for a segment that is about to be stored. A new timeline shows it again if
// neither etcd nor a loaded record had its start, and otherwise resumes it. The start has the whole duration.
func (r *Recording) removeRepeatedCaptions(ctx context.Context, segment *Segment) error {
	segment.Captions = slices.DeleteFunc(slices.Clone(segment.Captions), func(caption media.Caption) bool { return caption.IsResumed })
	r.recoveredCaptions = slices.DeleteFunc(slices.Clone(r.recoveredCaptions), func(recovered media.Caption) bool {
		return slices.ContainsFunc(segment.Captions, recovered.IsSameCaption)
	})
	if segment.Timeline == r.ID.BroadcastID && segment.Sequence >= r.GetEndSequence() {
		return nil
	}
	var kept []media.Caption
	for _, caption := range segment.Captions {
		isRepeated, err := r.hasCaption(ctx, caption, func(other *Segment) bool {
			return other.Timeline != segment.Timeline && slices.ContainsFunc(other.Captions, func(shown media.Caption) bool {
				return shown.ID == caption.ID && shown.StartDate.Sub(caption.StartDate).Abs() < caption.Duration+media.Retention
			})
		})
		if err != nil {
			return err
		} else if !isRepeated {
			kept = append(kept, caption)
		}
	}
	segment.Captions = kept
	return nil
}

// recoverCaption adds a confirmed caption that no segment has, unless the channel records no media.
func (r *Recording) recoverCaption(ctx context.Context, caption media.Caption) error {
	size := len(caption.Text)
	for _, recovered := range r.recoveredCaptions {
		size += len(recovered.Text)
	}
	if r.IsExpired || size > maxRecoveredCaptionSize || slices.ContainsFunc(r.recoveredCaptions, caption.IsSameCaption) {
		return nil
	}
	isStored, err := r.hasCaption(ctx, caption, func(segment *Segment) bool { return slices.ContainsFunc(segment.Captions, caption.IsSameCaption) })
	if isStored || err != nil {
		return err
	}
	channel, err := r.archive.ReadChannel(ctx, r.ID.ChannelID)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	} else if !channel.Settings.IsHistoryOnly {
		r.recoveredCaptions = append(slices.Clip(r.recoveredCaptions), caption)
	}
	return nil
}

// dropExpiredCaptions removes the recovered captions whose segments the retention has removed.
func (r *Recording) dropExpiredCaptions() {
	startDate := r.root.getSpan().startDate
	r.recoveredCaptions = slices.DeleteFunc(slices.Clone(r.recoveredCaptions), func(caption media.Caption) bool {
		return r.IsExpired || startDate.After(r.StartDate) && caption.StartDate.Before(startDate)
	})
}
