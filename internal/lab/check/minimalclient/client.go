// Package minimalclient is a Low-Latency HLS client written from the specification alone. It knows nothing of this
// server's extensions, and changes rung and edge far more often than a player would, to expose disagreements.
package minimalclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
	"vaselka/internal/transport/wait"
)

const (
	// requestTimeout exceeds the longest wait that a server may impose on a playlist request, so that a late answer
	// is observed.
	requestTimeout = 2500 * time.Millisecond
	retryDelay     = 20 * time.Millisecond
	// switchOdds is the mean number of playlist reloads between two changes of variant.
	switchOdds = 8
	// segmentOdds is the mean number of segments per one that is also fetched whole.
	segmentOdds = 4
	// maxQueuedURLCount bounds the media requests that wait. When the queue is full, the client skips media.
	maxQueuedURLCount = 16
	// lateFetchDelay is just under the 16 s for which a listed name must stay retrievable.
	lateFetchDelay = 15500 * time.Millisecond
	// uncachedFetchDelay exceeds the time for which an edge keeps a part, and leaves time to retry it.
	uncachedFetchDelay = 6500 * time.Millisecond
	maxRetriedURLCount = 4
	// lateFetchOdds is the mean number of parts per one that is fetched again after both delays.
	lateFetchOdds = 10
)

// Config configures one viewer.
type Config struct {
	// URL locates a multivariant playlist. A router's lets the client change edge, and an edge's confines it to that
	// edge, even while the edge fails.
	URL       *url.URL
	UsesHTTP2 bool
	// IsTransient is history.Viewer.IsTransient.
	IsTransient bool
	// IsTranscoded records no description of media, because only the synthetic encoder's can be verified.
	IsTranscoded bool
	Seed         uint64
	Recorder     *history.Recorder
}

type client struct {
	*fetcher
	config Config
	random *rand.Rand

	variants []*url.URL
	variant  *url.URL
	// playlist is the last one received. Media before nextMedia has been queued.
	playlist  *m3u8.Playlist
	nextMedia m3u8.Position
	mapURI    string
	mediaURLs chan *url.URL
	// fetchLater does not block.
	fetchLater func(*url.URL)
}

// Run watches a channel and records every request until ctx ends. It outlasts errors and the end of a broadcast.
func Run(ctx context.Context, config Config) {
	c := &client{
		fetcher: newFetcher(config.Recorder, config.UsesHTTP2, config.IsTransient), config: config,
		random: rand.New(rand.NewPCG(config.Seed, 0)), mediaURLs: make(chan *url.URL, maxQueuedURLCount),
	}
	c.isTranscoded = config.IsTranscoded
	defer c.closeConnections()
	var downloads sync.WaitGroup
	var retries errgroup.Group
	retries.SetLimit(maxRetriedURLCount)
	fetchMedia := func(target *url.URL) {
		if response := c.fetch(ctx, target, requestTimeout); isTemporaryFailure(response) {
			retries.TryGo(func() error {
				c.retryMedia(ctx, target, response.SendTime)
				return nil
			})
		}
	}
	downloads.Go(func() {
		for target := range c.mediaURLs {
			fetchMedia(target)
		}
	})
	c.fetchLater = func(target *url.URL) {
		downloads.Go(func() {
			if wait.Sleep(ctx, uncachedFetchDelay) {
				fetchMedia(target)
			}
		})
		downloads.Go(func() {
			if wait.Sleep(ctx, lateFetchDelay) {
				c.fetch(ctx, target, requestTimeout)
			}
		})
	}
	for isReloaded := false; ctx.Err() == nil; {
		isBlocking := isReloaded
		if !isReloaded {
			c.loadVariants(ctx)
		}
		if !isReloaded || c.random.IntN(switchOdds) == 0 {
			c.switchVariant()
			isBlocking = c.playlist != nil && c.random.IntN(2) == 0
		}
		if isReloaded = c.variant != nil && c.reloadPlaylist(ctx, isBlocking); !isReloaded {
			time.Sleep(retryDelay)
		}
	}
	close(c.mediaURLs)
	downloads.Wait()
	_ = retries.Wait() // A failure is in the history.
}

// loadVariants keeps the variants that it knows if the multivariant playlist is unavailable.
func (c *client) loadVariants(ctx context.Context) {
	timeout := requestTimeout
	if len(c.variants) > 0 {
		timeout = retryDelay
	}
	if playlist, isLoaded := c.fetchPlaylist(ctx, c.config.URL, timeout); isLoaded {
		c.variants = nil
		for _, uri := range playlist.VariantURIs {
			if variant, err := c.config.URL.Parse(uri); err == nil {
				c.variants = append(c.variants, variant)
			}
		}
	}
}

// switchVariant picks any variant, and goes back to the start of the segment, where decoding can begin.
func (c *client) switchVariant() {
	if len(c.variants) > 0 {
		c.variant, c.nextMedia.Part = c.variants[c.random.IntN(len(c.variants))], 0
	}
}

// reloadPlaylist reports whether it received a playlist that will have a successor.
func (c *client) reloadPlaylist(ctx context.Context, isBlocking bool) bool {
	target := *c.variant
	if isBlocking {
		next := c.playlist.NextPart()
		target.RawQuery = strings.TrimPrefix(fmt.Sprintf("%s&_HLS_msn=%d&_HLS_part=%d", target.RawQuery, next.Sequence, next.Part), "&")
		// Alternating lets the checker compare delta updates with full playlists.
		if c.playlist.CanSkip && next.Sequence%2 == 0 {
			target.RawQuery += "&_HLS_skip=YES"
		}
	}
	playlist, isLoaded := c.fetchPlaylist(ctx, &target, requestTimeout)
	if !isLoaded || len(playlist.Segments) == 0 {
		return false
	}
	if c.playlist == nil {
		c.nextMedia = m3u8.Position{Sequence: playlist.NewestPart().Sequence}
	}
	c.playlist = playlist
	for index := range playlist.Segments {
		c.queueSegment(&playlist.Segments[index])
	}
	return !playlist.IsEnded
}

func (c *client) queueSegment(segment *m3u8.Segment) {
	for index, part := range segment.Parts {
		position := m3u8.Position{Sequence: segment.Sequence, Part: index}
		if position.IsBefore(c.nextMedia) || part.IsGap {
			continue
		}
		if segment.MapURI != c.mapURI {
			c.mapURI = segment.MapURI
			c.queueMedia(segment.MapURI)
		}
		c.queueMedia(part.URI)
		c.nextMedia = m3u8.Position{Sequence: segment.Sequence, Part: index + 1}
	}
	if segment.URI != "" && segment.Sequence == c.nextMedia.Sequence {
		c.nextMedia = m3u8.Position{Sequence: segment.Sequence + 1}
		if !segment.IsGap && c.random.IntN(segmentOdds) == 0 {
			c.queueMedia(segment.URI)
		}
	}
}

func (c *client) queueMedia(uri string) {
	if target, err := c.variant.Parse(uri); err == nil {
		if c.random.IntN(lateFetchOdds) == 0 {
			c.fetchLater(target)
		}
		select {
		case c.mediaURLs <- target:
		default:
		}
	}
}

// fetchPlaylist treats a malformed playlist as a failure. The checker reports it from the history.
func (f *fetcher) fetchPlaylist(ctx context.Context, target *url.URL, timeout time.Duration) (*m3u8.Playlist, bool) {
	response := f.fetch(ctx, target, timeout)
	if response.Status != http.StatusOK {
		return nil, false
	}
	playlist, err := m3u8.Parse(response.Text)
	return playlist, err == nil
}
