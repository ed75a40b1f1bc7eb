package httpserver

import (
	"log/slog"
	"slices"
	"time"
)

const (
	// AnswerBound is the promised time from the arrival of a bounded request to its answer.
	AnswerBound = 600 * time.Millisecond
	// minRecordedAnswerTime spares the usual answer, which leaves within one part, the update of a shared histogram.
	minRecordedAnswerTime = 300 * time.Millisecond
	// lateAnswerLogInterval bounds the rate of a worker's warnings.
	lateAnswerLogInterval = time.Second
)

var slowAnswerBuckets = []float64{0.4, 0.45, 0.475, 0.5, 0.525, 0.55, 0.575, AnswerBound.Seconds(), 0.65, 0.7, 0.8, 1, 2}

// answerTimer measures a worker's answers to bounded requests, from the earliest time at which the request can have
// arrived to the return of the write. While the server's own link is congested, it measures them until the client's
// acknowledgment. It can overstate a time, but never misses a late answer.
type answerTimer struct {
	// unwritten holds the answers in the batch that is being filled, and written those that were written in time and
	// have not been checked at their bound.
	unwritten, written []timedAnswer
	isLinkCongested    bool
	// lateCount and longestLateTime cover the time since lastLog.
	lateCount       int
	longestLateTime time.Duration
	lastLog         time.Time
}

type timedAnswer struct {
	connection *connection
	// start is a time since timingEpoch, and offset the connection's WrittenSize before the answer's write.
	start  time.Duration
	offset int64
	// hasWaitedForClient means that the client's socket was full at some time since start.
	hasWaitedForClient bool
}

// addAnswer is called when the head of the response to s enters a batch, or when s is canceled before that.
func (t *answerTimer) addAnswer(s *stream) {
	if c := s.connection; s.isBounded {
		t.unwritten = append(t.unwritten, timedAnswer{c, s.start.Sub(timingEpoch), c.conn.WrittenSize(), s.hasWaitedForClient})
	}
}

// recordAnswers is called after each write and each tick.
func (t *answerTimer) recordAnswers(metrics *metrics) {
	for _, answer := range t.unwritten {
		elapsed := time.Since(timingEpoch) - answer.start
		switch {
		case elapsed < minRecordedAnswerTime:
		case answer.hasWaitedForClient:
			metrics.slowAnswersToFullSockets.Observe(elapsed.Seconds())
		default:
			metrics.slowAnswers.Observe(elapsed.Seconds())
		}
		if elapsed <= AnswerBound {
			t.written = append(t.written, answer)
		} else if !answer.hasWaitedForClient || t.isLinkCongested {
			t.countLateAnswer(elapsed, metrics)
		}
	}
	t.unwritten = t.unwritten[:0]
}

// checkDeliveries removes the written answers that have reached their bound. On a congested link, it counts those that
// the client has not acknowledged.
func (t *answerTimer) checkDeliveries(now time.Time, metrics *metrics) {
	elapsed := now.Sub(timingEpoch)
	if !t.isLinkCongested && (len(t.written) == 0 || elapsed-t.written[len(t.written)/2].start <= AnswerBound) {
		return // A scan is worth its cost once it removes about half of the answers.
	}
	t.written = slices.DeleteFunc(t.written, func(answer timedAnswer) bool {
		age, c := elapsed-answer.start, answer.connection
		if age > AnswerBound && t.isLinkCongested && !c.conn.IsClosed() && c.ReadSocketState().AcknowledgedSize < min(answer.offset+1, c.conn.WrittenSize()) {
			t.countLateAnswer(age, metrics)
		}
		return age > AnswerBound
	})
}

func (t *answerTimer) countLateAnswer(elapsed time.Duration, metrics *metrics) {
	metrics.lateAnswers.Inc()
	t.lateCount, t.longestLateTime = t.lateCount+1, max(t.longestLateTime, elapsed)
}

func (t *answerTimer) logLateAnswers(now time.Time, logger *slog.Logger) {
	if t.lateCount > 0 && now.Sub(t.lastLog) >= lateAnswerLogInterval {
		// A log write can block, and would then make more answers late.
		go logger.Warn("blocking requests were answered late", "count", t.lateCount, "longest", t.longestLateTime)
		t.lateCount, t.longestLateTime, t.lastLog = 0, 0, now
	}
}
