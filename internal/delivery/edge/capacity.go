package edge

import (
	"math"
	"time"

	"vaselka/internal/transport/httpserver"
)

// CPU time is counted as work, in bits: sending a bit costs 1, and a response costs responseWork besides its body.
const (
	// responseWork lies between the measured values for TLS and cleartext. An error in it matters only until the
	// mix of rungs has been measured.
	responseWork = 320_000
	// viewerResponseRate is one playlist and one part per part duration, in responses per second.
	viewerResponseRate = 10
	// viewerOverheadBitrate covers a viewer's playlists, MP4 boxes and response heads, in bit/s.
	viewerOverheadBitrate = 100_000
	// targetUtilization leaves room for the keyframe's burst, and for viewers whom another edge loses.
	targetUtilization = 0.75
	// maxUtilization is where refusals start. With admission's reserves, a worker then stays just below saturation.
	maxUtilization = 0.85
	// The estimate includes an assumed load of priorUtilization at priorWorkRate per core, because the cost of a few
	// viewers cannot be told from that of an idle worker.
	priorUtilization = 0.1
	priorWorkRate    = 12e9
	// minWorkRate is the least estimate. Below it, the time went to something that a lower bitrate would not save.
	minWorkRate      = 3e9
	workTimeConstant = 2 * time.Second

	// targetLinkUtilization leaves room for packet headers and for the keyframe's burst.
	targetLinkUtilization = 0.8
	// A viewer's own link congests its socket for up to 30% of the time. When minCongestedShare of the samples are
	// congested, among at least minCongestedViewerCount viewers, the bottleneck is one that they share.
	minCongestedShare       = 0.6
	minCongestedViewerCount = 32
	linkTimeConstant        = 500 * time.Millisecond
	// priorSampleRate is an assumed rate of uncongested samples per second, so that a few samples prove nothing.
	priorSampleRate = 8
	// linkProbeDuration is the time after congestion at which the edge again allows the rate that caused it.
	linkProbeDuration = 20 * time.Second
)

// workerTotals holds a worker's counters at one time.
type workerTotals struct {
	httpserver.Egress
	time          time.Time
	spareDuration time.Duration
	responseCount int
}

// capacityEstimator measures what one worker's processor and its share of the network can carry.
type capacityEstimator struct {
	previous workerTotals
	// These are moving averages.
	workRate, utilization, sentBitrate, sampleRate, congestedRate float64
	// linkBitrate is the rate that the worker sent at congestedAt, which is zero until the first congestion.
	linkBitrate float64
	congestedAt time.Time
}

func (e *capacityEstimator) record(totals workerTotals, viewerCount int) {
	previous := e.previous
	if e.previous = totals; previous.time.IsZero() {
		return
	}
	elapsed := totals.time.Sub(previous.time)
	update := func(average *float64, value float64, timeConstant time.Duration) {
		*average += (value - *average) * (1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds()))
	}
	bitrate := 8 * float64(totals.SentSize-previous.SentSize) / elapsed.Seconds()
	responseRate := float64(totals.responseCount-previous.responseCount) / elapsed.Seconds()
	update(&e.workRate, bitrate+responseWork*responseRate, workTimeConstant)
	update(&e.utilization, max(1-(totals.spareDuration-previous.spareDuration).Seconds()/elapsed.Seconds(), 0), workTimeConstant)
	update(&e.sentBitrate, bitrate, linkTimeConstant)
	update(&e.sampleRate, float64(totals.SampleCount-previous.SampleCount)/elapsed.Seconds(), linkTimeConstant)
	update(&e.congestedRate, float64(totals.CongestedCount-previous.CongestedCount)/elapsed.Seconds(), linkTimeConstant)
	if e.congestedShare() >= minCongestedShare && viewerCount >= minCongestedViewerCount {
		e.linkBitrate, e.congestedAt = e.sentBitrate, totals.time
	}
}

func (e *capacityEstimator) congestedShare() float64 {
	return e.congestedRate / (e.sampleRate + priorSampleRate)
}

// processorBudget returns the work that the worker can do per second.
func (e *capacityEstimator) processorBudget() budget {
	workRatePerCore := (e.workRate + priorUtilization*priorWorkRate) / (e.utilization + priorUtilization)
	workRatePerCore = max(workRatePerCore, minWorkRate)
	return budget{targetUtilization * workRatePerCore, maxUtilization * workRatePerCore, viewerResponseRate * responseWork}
}

// networkBudget returns the bitrate that the worker may send, given its share of a configured rate. After congestion
// the target grows with the cube of the time, so it stays below the link's rate for long, and then finds a higher one
// fast. The limit follows only rates that were really sent, because an admission cannot be undone.
func (e *capacityEstimator) networkBudget(configuredBitrate float64) budget {
	result := budget{targetLinkUtilization * configuredBitrate, targetLinkUtilization * configuredBitrate, viewerOverheadBitrate}
	if age := e.previous.time.Sub(e.congestedAt); !e.congestedAt.IsZero() && age < 3*linkProbeDuration {
		growth := math.Pow(age.Seconds()/linkProbeDuration.Seconds(), 3)
		result.target = min(result.target, (targetLinkUtilization+(1-targetLinkUtilization)*growth)*e.linkBitrate)
		result.limit = min(result.limit, targetLinkUtilization*max(e.linkBitrate, e.sentBitrate))
	}
	return result
}
