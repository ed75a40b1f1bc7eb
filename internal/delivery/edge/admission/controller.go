// Package admission decides which viewers an edge takes, and which bitrate each may use. Every input is measured: the
// output of each connection, the size of each rung's parts, each worker's busy time, and the state of the sockets.
// An overload lowers the bitrate first, and refuses only the viewers who do not fit on the lowest rung.
//
// The package does no I/O and reads no clock. Times are durations since any fixed instant.
package admission

import (
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/transport/httpserver"
)

const (
	// UpdateInterval is the period of Worker.Update.
	UpdateInterval = 200 * time.Millisecond
	// measurementWindow is the time for which a load or a sign of congestion counts. It spans one keyframe's burst.
	measurementWindow = time.Second
)

// Priority is the order in which a full edge refuses viewers, lowest first.
type Priority uint8

const (
	// PriorityNew is for a viewer who has not been playing.
	PriorityNew Priority = iota
	// PriorityFailover is for a viewer who has a playlist from another connection.
	PriorityFailover
	// PriorityPlaying is for a viewer who swipes, or has played on this connection. It is above PriorityFailover, which
	// a new viewer has too if an edge refused it after its first playlist.
	PriorityPlaying
	priorityCount
)

// thresholds are shares of a resource. Ceilings keep its use at target. A viewer is refused if the use on the lowest
// rung would exceed the limit of its priority.
type thresholds struct {
	target float64
	limits [priorityCount]float64
}

var (
	processorThresholds = thresholds{0.8, [...]float64{0.9, 0.9, 0.95}}
	linkThresholds      = thresholds{0.9, [...]float64{0.9, 0.94, 1.1}}
)

// Config configures a Controller.
type Config struct {
	WorkerCount int
	// FixedLimit replaces the measured number of viewers that fit, unless it is 0.
	FixedLimit int
	// ConnectionLimit bounds the viewers of any priority.
	ConnectionLimit int
	// LinkBitrate is the rate of the network with its packet headers, in bit/s, or 0 if it is not known.
	LinkBitrate float64
}

// Controller holds what an edge's workers share. It is safe for concurrent use, and no worker waits for another.
type Controller struct {
	config      Config
	workers     []*Worker
	viewerCount atomic.Int64
	status      atomic.Pointer[Status]
	sources     *sourceTable

	// mutex guards the remaining members.
	mutex        sync.Mutex
	updatedAt    time.Duration
	link         linkEstimator
	cacheCeiling float64
}

// Status is the result of an update.
type Status struct {
	// Limits holds the numbers of viewers from which the edge refuses another, by priority.
	Limits [priorityCount]int
	// FullRateCapacity is the number of viewers that fit without a ceiling.
	FullRateCapacity int
	// FairBitrate is the mean ceiling on the busiest worker in bit/s, or infinite.
	FairBitrate float64
	// CongestedShare is the share of congested sockets.
	CongestedShare float64
	Link           httpserver.Link
	// CacheLoad is above 1 if caches, with the direct viewers on their lowest rung, exceed the target of the link or of a
	// worker's processor. CacheCeiling is the bitrate ceiling of the caches' viewers in bit/s, or infinite.
	CacheLoad, CacheCeiling float64

	linkFairBitrate float64
	// isLinkSuspect makes the workers read the state of every socket.
	isLinkSuspect bool
}

// NewController returns the controller of an edge without viewers.
func NewController(config Config) *Controller {
	c := &Controller{config: config, link: newLinkEstimator(config.LinkBitrate), sources: &sourceTable{seed: maphash.MakeSeed()}}
	c.cacheCeiling = math.Inf(1)
	for range config.WorkerCount {
		c.workers = append(c.workers, newWorker(c))
	}
	c.updateStatus(0)
	return c
}

// Worker returns the state of the worker with the given index.
func (c *Controller) Worker(index int) *Worker { return c.workers[index] }

// ViewerCount returns the number of connections that are playing.
func (c *Controller) ViewerCount() int { return int(c.viewerCount.Load()) }

// Status returns the result of the last update, which the caller must not modify.
func (c *Controller) Status() *Status { return c.status.Load() }

// updateIfDue runs on whichever worker comes first in each interval.
func (c *Controller) updateIfDue(now time.Duration) {
	if c.mutex.TryLock() {
		defer c.mutex.Unlock()
		if now-c.updatedAt >= UpdateInterval {
			c.updateStatus(now)
		}
	}
}

func (c *Controller) updateStatus(now time.Duration) {
	var (
		total                   demand
		sockets                 socketSummary
		output                  interfaceUsage
		processor               = allocation{fairBitrate: math.Inf(1)}
		saturatedCapacity       float64
		cacheBitrate, cacheLoad float64
	)
	for _, worker := range c.workers {
		load := worker.load.Load()
		total.add(&load.demand)
		sockets.add(load.sockets)
		output = interfaceUsage{output.sentBitrate + load.output.sentBitrate, max(output.waitShare, load.output.waitShare), output.isShared || load.output.isShared}
		processor.fairBitrate = min(processor.fairBitrate, load.processor.fairBitrate)
		processor.fullRateCapacity += load.processor.fullRateCapacity
		processor.minRateCapacity += load.processor.minRateCapacity
		saturatedCapacity += load.saturatedCapacity
		cacheBitrate, cacheLoad = cacheBitrate+load.cacheBitrate, max(cacheLoad, load.cacheLoad)
	}
	c.link.update(c.updatedAt, now, sockets)
	c.link.updateInterface(output)
	c.link.checkProbe(now, output.sentBitrate, sockets)
	elapsed := now - c.updatedAt
	c.updatedAt = now
	rates := c.link.calculateRates(total.minBitrate + total.viewerCount*total.overheadBitrate)
	link := total.allocate(max(linkThresholds.target*rates.ceilings-cacheBitrate, 0), max(rates.admission-cacheBitrate, 0), total.overheadBitrate)
	cacheLoad = max(cacheLoad, total.calculateCacheLoad(cacheBitrate, linkThresholds.target*rates.ceilings, total.overheadBitrate))
	c.cacheCeiling = updateCacheCeiling(c.cacheCeiling, cacheLoad, elapsed)

	status := &Status{
		FairBitrate: min(processor.fairBitrate, link.fairBitrate), linkFairBitrate: link.fairBitrate,
		CongestedShare: sockets.calculateCongestedShare(), isLinkSuspect: c.link.isSuspect(now),
		Link:      httpserver.Link{PacingBitrate: rates.pacing, IsCongested: c.link.isCongested(now)},
		CacheLoad: cacheLoad, CacheCeiling: c.cacheCeiling,
	}
	// A new viewer can try again when the estimate has grown. One who was playing would stall, and gets the upper estimate.
	for priority, capacity := range [priorityCount]float64{processor.minRateCapacity, saturatedCapacity, saturatedCapacity} {
		limit := min(processorThresholds.limits[priority]*capacity, linkThresholds.limits[priority]*link.minRateCapacity)
		if c.config.FixedLimit > 0 {
			limit = float64(c.config.FixedLimit + priority*c.config.FixedLimit/20)
		}
		status.Limits[priority] = int(min(limit, float64(c.config.ConnectionLimit)))
	}
	status.FullRateCapacity = status.Limits[PriorityNew]
	if c.config.FixedLimit == 0 || !math.IsInf(status.FairBitrate, 1) {
		status.FullRateCapacity = int(min(float64(status.FullRateCapacity), processor.fullRateCapacity, link.fullRateCapacity))
	}
	c.status.Store(status)
}
