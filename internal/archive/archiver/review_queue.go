package archiver

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"vaselka/internal/archive"
)

// listingInterval separates the listings that find what other nodes have scheduled.
const listingInterval = 20 * time.Second

type reviewKey struct {
	id         archive.RecordingID
	dueSeconds int64
}

// reviewQueue has a node's reviews that are due before its next listing, so that it does not list those of all nodes for each of them.
// The archive has them all, and a listing finds each one that fails.
type reviewQueue struct {
	mutex       sync.Mutex
	reviews     map[reviewKey]archive.Review
	listingTime time.Time
	// postponedUntil has monotonic times, before which reviews are skipped whatever their dates.
	postponedUntil map[reviewKey]time.Time
}

// startListing reports whether a listing is due.
func (q *reviewQueue) startListing(now time.Time) (isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isDue = !now.Before(q.listingTime); isDue {
		q.listingTime = now.Add(listingInterval)
		maps.DeleteFunc(q.postponedUntil, func(_ reviewKey, endTime time.Time) bool { return endTime.Before(now) })
	}
	return isDue
}

func (q *reviewQueue) requestListing() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.listingTime = time.Time{}
}

func (q *reviewQueue) addReview(review archive.Review) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if review.DueSeconds <= time.Now().Add(listingInterval).Unix() {
		q.reviews[reviewKey{review.ID, review.DueSeconds}] = review
	}
}

func (q *reviewQueue) postponeReview(review archive.Review, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.postponedUntil[reviewKey{review.ID, review.DueSeconds}] = time.Now().Add(delay)
}

func (q *reviewQueue) isPostponed(review archive.Review) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Now().Before(q.postponedUntil[reviewKey{review.ID, review.DueSeconds}])
}

func (q *reviewQueue) removeReview(review archive.Review) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.reviews, reviewKey{review.ID, review.DueSeconds})
}

// iterateReviews is like the result of Archive.ListDueReviews.
func (q *reviewQueue) iterateReviews(yield func(archive.Review, error) bool) {
	q.mutex.Lock()
	reviews := slices.SortedFunc(maps.Values(q.reviews), func(a, b archive.Review) int { return cmp.Compare(a.DueSeconds, b.DueSeconds) })
	q.mutex.Unlock()
	for _, review := range reviews {
		if !yield(review, nil) {
			return
		}
	}
}
