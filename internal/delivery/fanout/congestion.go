package fanout

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"vaselka/internal/transport/wire"
)

// Far links share their bottleneck's queue with region leases, etcd and uploads. A parent bounds what each link adds to it with a
// sendWindow, and a child bounds the number of links with a linkAdmission. See journal/bugs/hang-610-far-viewers-stop-the-home-region.md.

const (
	// congestedRoundTrip is absolute, because a link that connects during congestion measures the queue as part of its minimum. No edge stays
	// current beyond it, so no usable route counts as congested. A region lease outlasts a round trip of 750 ms.
	congestedRoundTrip = 450 * time.Millisecond
	// minSendWindow is in bytes. It lets a packet pass well within a connection's silence timeout.
	minSendWindow = 1500
	// initialSendWindow is that of a link which its child has admitted soon after congestion.
	initialSendWindow = 4 * minSendWindow
	// limitedQueueingDelay reduces a window that already exists. The measurement is late, so the queue grows well beyond it.
	limitedQueueingDelay = 2 * maxQueueingDelay
	// The window changes at most once per round trip. It grows least near the size at which the link was congested, and by
	// windowGrowthStep more for each doubling of the distance.
	windowReduction                   = 0.5
	minWindowGrowth, windowGrowthStep = 0.04, 0.08
	// minWindowRoundTrip replaces a shorter round trip, with which the rate would leap whenever the queue has emptied.
	minWindowRoundTrip = 250 * time.Millisecond
	// A child admits one link to a region per admissionInterval, for admissionLimitDuration after a congested handshake.
	admissionInterval      = time.Second
	admissionLimitDuration = 10 * time.Second
	// synTimeout is TCP's initial retransmission timeout. A handshake that lasts as long may only have lost a packet.
	synTimeout = time.Second
)

// sendWindow bounds the unacknowledged bytes of every connection of a congested far link, including those that laneRates never limits:
// the lowest rung's and the headers'.
type sendWindow struct {
	// size is 0 while there is no limit. A limit ends once it has held nothing back for limitDuration, or has outgrown maxLaneRate.
	size float64
	// congestedSize is what the link delivered before the last series of reductions, which lasts while isShrinking.
	congestedSize float64
	isShrinking   bool
	// minRoundTrip never grows. The kernel's minimum includes a queue that has lasted for 5 minutes.
	minRoundTrip            time.Duration
	nextChangeAt, expiresAt time.Time
	// isExhausted reports congestion that has outlasted a round trip at minSendWindow. The link is then closed, because those windows add up.
	isExhausted bool
}

// update takes the measurements of the connections that are not idle, of which there is at least one. It returns each connection's limit
// in bytes per second.
func (w *sendWindow) update(now time.Time, paths []wire.Path) (bytesPerSecond int) {
	// The busiest connection has the most samples, and so the most recent round trip.
	busiest := slices.MaxFunc(paths, func(a, b wire.Path) int { return cmp.Compare(a.UnacknowledgedSize, b.UnacknowledgedSize) })
	roundTrip, usedSize := max(busiest.RoundTrip, minWindowRoundTrip), float64(busiest.UnacknowledgedSize)
	w.minRoundTrip = min(cmp.Or(w.minRoundTrip, busiest.MinRoundTrip), busiest.MinRoundTrip)
	threshold := congestedRoundTrip
	if w.minRoundTrip > congestedRoundTrip { // Only an archiver connects over such a route.
		threshold = w.minRoundTrip + maxQueueingDelay
	}
	switch {
	case now.Before(w.nextChangeAt):
	case busiest.RoundTrip > threshold, w.size > minSendWindow && busiest.RoundTrip > w.minRoundTrip+limitedQueueingDelay:
		// usedSize includes what a full queue has dropped.
		deliveredSize := min(cmp.Or(w.size, usedSize), usedSize, busiest.DeliveryRate*roundTrip.Seconds())
		if !w.isShrinking {
			w.congestedSize = deliveredSize
		}
		w.isShrinking, w.isExhausted = true, w.size == minSendWindow && busiest.RoundTrip > threshold
		w.size, w.nextChangeAt, w.expiresAt = max(windowReduction*deliveredSize, minSendWindow), now.Add(roundTrip), now.Add(limitDuration)
	case w.size > 0 && slices.ContainsFunc(paths, func(path wire.Path) bool { return path.UnsentSize > 0 }):
		growth := minWindowGrowth + windowGrowthStep*math.Abs(math.Log2(w.size/max(w.congestedSize, minSendWindow)))
		w.size, w.isShrinking, w.nextChangeAt, w.expiresAt = w.size*(1+growth), false, now.Add(roundTrip), now.Add(limitDuration)
	case now.After(w.expiresAt):
		w.size = 0
	}
	if rate := w.size / roundTrip.Seconds(); rate > 0 && rate < maxLaneRate {
		return int(rate)
	}
	w.size = 0
	return maxLaneRate
}

// linkAdmission decides from the round trip of a TCP handshake whether a link to a region's node may start. During congestion, every
// channel probes further candidates, whose handshakes and subscriptions would keep the queue full.
type linkAdmission struct {
	mutex                         sync.Mutex
	minRoundTrip                  time.Duration
	limitedUntil, nextAdmissionAt time.Time
}

func (a *linkAdmission) admitLink(now time.Time, roundTrip time.Duration) error {
	if roundTrip < minFarRoundTrip {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.minRoundTrip = min(cmp.Or(a.minRoundTrip, roundTrip), roundTrip)
	if roundTrip > congestedRoundTrip {
		if roundTrip < synTimeout {
			a.limitedUntil = now.Add(admissionLimitDuration)
		}
		return fmt.Errorf("the round trip is %v, expected at most %v", roundTrip, congestedRoundTrip)
	}
	if now.Before(a.limitedUntil) && (roundTrip > a.minRoundTrip+maxQueueingDelay || now.Before(a.nextAdmissionAt)) {
		return fmt.Errorf("the path has recently been congested, and its round trip is %v, of at least %v", roundTrip, a.minRoundTrip)
	}
	a.nextAdmissionAt = now.Add(admissionInterval)
	return nil
}

func (a *linkAdmission) isLimited(now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return now.Before(a.limitedUntil)
}
