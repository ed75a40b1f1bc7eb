//go:build linux

package edgebench

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/eventloop"
	"vaselka/internal/lab/content"
	"vaselka/internal/lab/edgebench/mirror"
	"vaselka/internal/lab/encoder"
	"vaselka/internal/lab/httpclient"
	"vaselka/internal/media"
)

const (
	// tickInterval is the period of each loop's timer, whose delay shows whether the viewers keep up.
	tickInterval = 5 * time.Millisecond
	// maxConnectingCount bounds each loop's handshakes in progress, so that no listen queue overflows.
	maxConnectingCount = 128
)

// crowd is the viewers of one trial.
type crowd struct {
	server *server
	target *httpclient.Target
	style  Style
	load   load

	listings content.Table[content.Document[*mirror.Listing]]
	media    content.MediaTable
	groups   []*viewerGroup
	loops    errgroup.Group
}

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
	ticker              *eventloop.Timer
	tickTime            time.Time
	pathBuffer          []byte
	measurement         measurement
}

func newCrowd(tested *server, trial Trial) *crowd {
	target := &httpclient.Target{Address: tested.address, Authority: tested.address.String(), UsesHTTP2: trial.Protocol.UsesHTTP2()}
	if trial.Protocol.UsesTLS() {
		target.TLSConfig = httpclient.PrepareTLSConfig(tested.cluster.clientTLSConfig, "localhost", target.UsesHTTP2)
	}
	return &crowd{server: tested, target: target, style: trial.Style, load: trial.load}
}

// isStatic reports that the server cannot hold requests.
func (c *crowd) isStatic() bool { return c.server.publications != nil }

// connect starts one loop per core, and dials the viewers.
func (c *crowd) connect(viewerCount, loopCount int) error {
	for index := range loopCount {
		loop, err := eventloop.New()
		if err != nil {
			return err
		}
		group := &viewerGroup{crowd: c, loop: loop, random: rand.New(rand.NewPCG(1, uint64(index)))}
		c.groups = append(c.groups, group)
		divide := func(count int) int { return (count + index) / loopCount }
		loop.Post(func() { group.populate(divide(viewerCount), divide(c.load.frozenViewerCount)) })
		c.loops.Go(loop.Run)
	}
	if c.isStatic() {
		c.server.publications.subscribe(c.announce)
	}
	return nil
}

// runOnLoops calls task for each group on its loop, one at a time, and waits for all.
func (c *crowd) runOnLoops(task func(*viewerGroup)) {
	var mutex sync.Mutex
	var tasks sync.WaitGroup
	for _, group := range c.groups {
		tasks.Add(1)
		isPosted := group.loop.Post(func() {
			mutex.Lock()
			defer mutex.Unlock()
			task(group)
			tasks.Done()
		})
		if !isPosted {
			tasks.Done()
		}
	}
	tasks.Wait()
}

var errViewersConnecting = errors.New("the viewers did not connect in time")

func (c *crowd) checkConnected() (err error) {
	c.runOnLoops(func(group *viewerGroup) {
		if group.settledCount < len(group.viewers) {
			err = errViewersConnecting
		}
	})
	return err
}

func (c *crowd) announce(next media.Position) {
	for _, group := range c.groups {
		group.loop.Post(func() {
			group.publishedEnd = next
			group.resumeViewers()
		})
	}
}

func (c *crowd) stop() error {
	c.runOnLoops(func(group *viewerGroup) {
		for _, viewer := range group.viewers {
			viewer.disconnect()
		}
	})
	for _, group := range c.groups {
		group.loop.Stop()
	}
	return c.loops.Wait()
}

func (g *viewerGroup) populate(viewerCount, frozenViewerCount int) {
	g.isStarted, g.measurement = g.crowd.load.startsOnConnect, newMeasurement(time.Time{}, time.Time{})
	for range viewerCount {
		created := &viewer{group: g}
		created.playlist.viewer, created.part.viewer = created, created
		created.reconnection = g.loop.NewTimer(created.connect)
		g.assignStream(created)
		g.viewers = append(g.viewers, created)
	}
	for range frozenViewerCount {
		frozen := new(frozenViewer)
		frozen.conn = httpclient.Dial(g.loop, g.crowd.target, frozen)
		g.frozenViewers = append(g.frozenViewers, frozen)
	}
	g.ticker, g.tickTime = g.loop.NewTimer(g.tick), time.Now()
	g.tick()
}

func (g *viewerGroup) assignStream(target *viewer) {
	selected := referenceStream
	if g.crowd.load.drawStream != nil {
		selected = g.crowd.load.drawStream(g.random)
	}
	if target.playlistPath = g.crowd.server.playlistPath; target.playlistPath == "" {
		target.playlistPath = selected.formatPlaylistPath()
	}
	target.expectation = content.Expectation{Channel: encoder.HashChannel(selected.channel), Rung: selected.rung}
}

func (g *viewerGroup) tick() {
	for now := time.Now(); !g.tickTime.After(now); g.tickTime = g.tickTime.Add(tickInterval) {
		recordDelay(g.measurement.timerDelay, now.Sub(g.tickTime), 1)
		if g.isStarted {
			g.dueReplacementCount += g.crowd.load.churnRate * tickInterval.Seconds() * float64(len(g.viewers))
		}
	}
	g.ticker.Reset(g.tickTime)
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
		if wasRefused := viewer.listing == nil && g.measurement.refusalCount > 0; !wasRefused {
			g.measurement.addMissingParts(viewer.lastIngestTime)
		}
	}
	return &g.measurement
}
