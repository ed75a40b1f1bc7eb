//go:build linux

package edgebench

import (
	"errors"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/experiment/edgebench/mirror"
	"vaselka/internal/lab/load/content"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/media"
	"vaselka/internal/transport/eventloop"
)

// crowd is the viewers of one trial.
type crowd struct {
	server *server
	target *httpclient.Target
	style  Style
	stream stream
	load   load

	listings content.Table[content.Document[*mirror.Listing]]
	media    content.MediaTable
	groups   []*viewerGroup
	loops    errgroup.Group
}

func newCrowd(tested *server, trial Trial) *crowd {
	target := &httpclient.Target{Address: tested.address, Authority: tested.address.String(), UsesHTTP2: trial.Protocol.UsesHTTP2()}
	if trial.Protocol.UsesTLS() {
		target.TLSConfig = httpclient.PrepareTLSConfig(tested.cluster.clientTLSConfig, "localhost", target.UsesHTTP2)
	}
	return &crowd{server: tested, target: target, style: trial.Style, stream: newReferenceStream(trial.Rung), load: trial.load}
}

// isStatic reports that the server cannot hold requests.
func (c *crowd) isStatic() bool { return c.server.publications != nil }

// connect starts the loops, which dial the viewers.
func (c *crowd) connect(viewerCount, loopCount int) error {
	for index := range loopCount {
		loop, err := eventloop.New()
		if err != nil {
			return err
		}
		group := &viewerGroup{crowd: c, loop: loop, random: rand.New(rand.NewPCG(1, uint64(index)))}
		c.groups = append(c.groups, group)
		divide := func(count int) int { return (count + index) / loopCount }
		group.populate(divide(viewerCount), divide(c.load.frozenViewerCount))
		loop.SetSchedule(group)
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
