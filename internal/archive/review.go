package archive

import (
	"context"
	"fmt"
	"iter"
	"time"

	"vaselka/internal/media"
)

const reviewPrefix = "v1/reviews/"

// Review is a date at which retention is to be applied to a recording. Reviews are empty objects whose keys sort by that date,
// so finding the due ones does not depend on the number of recordings.
type Review struct {
	ID RecordingID
	// DueSeconds counts from 1970. With 0, the review is due at once.
	DueSeconds int64
	// ScheduledAt is set by ListDueReviews.
	ScheduledAt time.Time
}

func (r Review) getKey() string {
	return fmt.Sprintf("%s%016x-%016x-%v", reviewPrefix, r.DueSeconds, r.ID.ChannelID, r.ID.BroadcastID)
}

// ScheduleReview is idempotent.
func (a *Archive) ScheduleReview(ctx context.Context, review Review) error {
	return a.store.Put(ctx, review.getKey())
}

// CompleteReview removes a review.
func (a *Archive) CompleteReview(ctx context.Context, review Review) error {
	return a.store.Delete(ctx, review.getKey())
}

// ListDueReviews returns the reviews that are due at now, the earliest first.
func (a *Archive) ListDueReviews(ctx context.Context, now time.Time) iter.Seq2[Review, error] {
	return func(yield func(Review, error) bool) {
		for entry, err := range a.store.List(ctx, reviewPrefix, "") {
			if err != nil {
				yield(Review{}, err)
				return
			}
			review, broadcastID := Review{ScheduledAt: entry.ModifiedAt}, uint64(0)
			if _, err := fmt.Sscanf(entry.Key[len(reviewPrefix):], "%16x-%16x-%16x", &review.DueSeconds, &review.ID.ChannelID, &broadcastID); err != nil {
				continue
			}
			if review.ID.BroadcastID = media.TimelineID(broadcastID); review.DueSeconds > now.Unix() || !yield(review, nil) {
				return
			}
		}
	}
}
