//go:build linux

package edgebench

import (
	"math/rand/v2"
	"time"

	"vaselka/internal/lab/experiment/edgebench/mirror"
	"vaselka/internal/lab/load/content"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/media"
	"vaselka/internal/transport/eventloop"
)

const (
	// tickInterval is the period of each loop's timer, whose delay shows whether the viewers keep up.
	tickInterval = 5 * time.Millisecond
	// maxConnectingCount bounds each loop's handshakes in progress, so that no listen queue overflows.
	maxConnectingCount = 128
)

// viewerGroup is the viewers of one loop.
type viewerGroup struct {
	crowd  *crowd
	loop   *eventloop.Loop
	random *rand.Rand

	viewers []*viewer
	// The viewers before dialedCount have been dialled, and those before settledCount have finished that attempt.
	dialedCount, settledCount int
	frozenViewers             []*frozenViewer
	// frozenListing is the playlist for which the frozen viewers have sent their requests.
	frozenListing *mirror.Listing

	isStarted bool
	// publishedEnd is the first position that a static server does not have.
	publishedEnd media.Position
	// dueReplacementCount accumulates the churn.
	dueReplacementCount float64
	tickTime            time.Time
	pathBuffer          []byte
	measurement         measurement
}

func (g *viewerGroup) populate(viewerCount, frozenViewerCount int) {
	g.isStarted, g.measurement = g.crowd.load.startsOnConnect, newMeasurement(time.Time{}, time.Time{})
	for range viewerCount {
		g.addViewer()
	}
	for range frozenViewerCount {
		frozen := new(frozenViewer)
		frozen.conn = httpclient.Dial(g.loop, g.crowd.target, frozen)
		g.frozenViewers = append(g.frozenViewers, frozen)
	}
	g.tickTime = time.Now()
}

func (g *viewerGroup) addViewer() *viewer {
	created := &viewer{group: g}
	created.playlist.viewer, created.part.viewer = created, created
	created.reconnection = g.loop.NewTimer(created.connect)
	g.assignStream(created)
	g.viewers = append(g.viewers, created)
	return created
}

func (g *viewerGroup) assignStream(target *viewer) {
	selected := g.crowd.stream
	if g.crowd.load.drawStream != nil {
		selected = g.crowd.load.drawStream(g.random)
	}
	if target.playlistPath = g.crowd.server.playlistPath; target.playlistPath == "" {
		target.playlistPath = selected.formatPlaylistPath()
	}
	target.expectation = content.Expectation{Channel: encoder.HashChannel(selected.channel), Rung: selected.rung}
}

// Timeout implements eventloop.Schedule.
func (g *viewerGroup) Timeout(now time.Time) time.Duration { return g.tickTime.Sub(now) }

// RunUntil implements eventloop.Schedule.
func (g *viewerGroup) RunUntil(now time.Time) {
	if now.Before(g.tickTime) {
		return
	}
	for ; !g.tickTime.After(now); g.tickTime = g.tickTime.Add(tickInterval) {
		recordDelay(g.measurement.timerDelay, now.Sub(g.tickTime), 1)
		if g.isStarted {
			g.dueReplacementCount += g.crowd.load.churnRate * tickInterval.Seconds() * float64(len(g.viewers))
		}
	}
	g.dialViewers()
	g.replaceViewers()
	g.driveFrozenViewers()
}

func (g *viewerGroup) dialViewers() {
	for g.settledCount < g.dialedCount && (g.viewers[g.settledCount].isConnected || g.viewers[g.settledCount].conn == nil) {
		g.settledCount++
	}
	for ; g.dialedCount < min(len(g.viewers), g.settledCount+maxConnectingCount); g.dialedCount++ {
		g.viewers[g.dialedCount].connect()
	}
}

func (g *viewerGroup) replaceViewers() {
	for ; g.dueReplacementCount >= 1; g.dueReplacementCount-- {
		replaced := g.viewers[g.random.IntN(len(g.viewers))]
		replaced.disconnect()
		g.assignStream(replaced)
		replaced.lastIngestTime = g.loop.Now()
		replaced.connect()
	}
}

// driveFrozenViewers makes them repeat the requests of the first viewer.
func (g *viewerGroup) driveFrozenViewers() {
	if len(g.frozenViewers) == 0 || len(g.viewers) == 0 {
		return
	}
	if listing := g.viewers[0].listing; listing != nil && listing != g.frozenListing {
		g.frozenListing = listing
		for _, frozen := range g.frozenViewers {
			frozen.requestNext(listing)
		}
	}
}

func (g *viewerGroup) resumeViewers() {
	for _, viewer := range g.viewers {
		if g.isStarted && viewer.isIdle() {
			viewer.startRound()
		}
	}
}

// finishMeasurement counts the viewers that are being served, and charges for the parts that they lack.
func (g *viewerGroup) finishMeasurement() *measurement {
	for _, viewer := range g.viewers {
		if viewer.listing != nil {
			g.measurement.admittedCount++
		}
		if wasRefused := viewer.listing == nil && g.measurement.refusalCount > 0; !wasRefused || viewer.isInherited() {
			g.measurement.addMissingParts(viewer.lastIngestTime)
		}
	}
	return &g.measurement
}
