package replay

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

// simulateAllowance returns the bytes of recordings that a worker sends in 10 s of unlimited demand.
func simulateAllowance(liveUtilization, liveBitrate float64, link httpserver.Link) (totalSize float64) {
	const responseSize, tick = 350_000, 10 * time.Millisecond
	now, usage := time.Unix(0, 0), httpserver.Usage{IsSpareDurationKnown: true}
	budget := allowance{updatedAt: now}
	for range 1000 {
		sentSize := 0.0
		for ; budget.size > 0; budget.size -= responseSize {
			sentSize += responseSize
		}
		now, totalSize = now.Add(tick), totalSize+sentSize
		usage.SpareDuration += max(time.Duration((1-liveUtilization)*float64(tick)-sentSize*float64(byteCost)), 0)
		usage.SentSize += int64(sentSize + liveBitrate/8*tick.Seconds())
		budget.update(now, usage, link)
	}
	return totalSize
}

func TestRecordingsTakeOnlyWhatLiveViewersLeave(t *testing.T) {
	unlimited, gigabit := httpserver.Link{PacingBitrate: math.Inf(1)}, httpserver.Link{PacingBitrate: 1e9}
	for _, liveUtilization := range []float64{0, 0.3, 0.6} {
		replayUtilization := simulateAllowance(liveUtilization, 0, unlimited) * byteCost.Seconds() / 10
		assert.Less(t, liveUtilization+replayUtilization, 1-reservedTimeShare)
		assert.Greater(t, replayUtilization, 0.4*(1-reservedTimeShare-liveUtilization))
	}
	assert.Zero(t, simulateAllowance(0.75, 0, unlimited))
	assert.Zero(t, simulateAllowance(0, 0.92e9, gigabit))
	assert.Zero(t, simulateAllowance(0, 0, httpserver.Link{PacingBitrate: 1e9, IsCongested: true}))
	assert.InDelta(t, 0.25e9, 8*simulateAllowance(0, 0.5e9, gigabit)/10, 0.15e9)
}

func TestCongestedEdgeRefusesRecordingsWithoutReadingThem(t *testing.T) {
	f := startFixture(t, "", newVariedLog(t))
	f.isCongested.Store(true)
	require.Eventually(t, func() bool { return f.fetchRange("recording.json", "").status != http.StatusOK }, time.Minute, time.Millisecond)
	received := f.fetchRange("72p/0.m4s", "")
	assert.Equal(t, frontend.ReasonOverloaded, received.header.Get(frontend.ReasonHeader))
	assert.Zero(t, f.store.mediaReadCount.Load())
	f.isCongested.Store(false)
	f.fetchBody("72p/0.m4s")
}

func TestViewersShareOneReadAndTheCacheIsBounded(t *testing.T) {
	f := startFixture(t, "", newLargeLog(t))
	var group sync.WaitGroup
	for range 20 {
		group.Go(func() { assert.Equal(t, http.StatusOK, f.fetchRange("144p/5.m4s", "").status) })
	}
	group.Wait()
	assert.EqualValues(t, 1, f.store.mediaReadCount.Load())
	for number := range 120 {
		f.fetchBody(fmt.Sprintf("144p/%d.m4s", number))
	}
	f.service.responses.mutex.Lock()
	defer f.service.responses.mutex.Unlock()
	assert.InDelta(t, 7<<20, f.service.responses.size, 1<<20)
	assert.Less(t, len(f.service.responses.entries), 30)
}

func TestCacheExpiresAndReleasesValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		states := newCache(2*entryOverhead, time.Second)
		load := func(key string) *httpserver.SharedBuffer {
			value, err := loadCached(t.Context(), states, key, func(context.Context) (*httpserver.SharedBuffer, int, error) {
				return new(httpserver.SharedBuffer), 0, nil
			})
			require.NoError(t, err)
			return value
		}
		first, second := load("a"), load("b")
		require.Same(t, first, load("a"))
		load("c")
		assert.Equal(t, [2]bool{false, true}, [2]bool{first.IsReleased(), second.IsReleased()}, "the least recently used value leaves")
		time.Sleep(time.Second)
		assert.NotSame(t, first, load("a"))
		assert.Len(t, states.entries, 1)
	})
}

func TestRequestsThatWaitForADateDoNotBlockOthers(t *testing.T) {
	log := newVariedLog(t)
	f := startFixture(t, "", log)
	statuses := make(chan int)
	for range 2 * maxLoadCount {
		go func() {
			statuses <- f.fetchRange("clip.mp4?start_date="+formatOffsetDate(8)+"&end_date="+formatOffsetDate(10), "").status
		}()
	}
	for range 2*maxLoadCount - maxLoadCount/4 {
		require.Contains(t, []int{http.StatusConflict, http.StatusServiceUnavailable}, <-statuses)
	}
	f.fetchBody("72p/0.m4s")
	log.appendSegments(1, true)
	f.writeLog(log)
	servedCount := 0
	for range maxLoadCount / 4 {
		if <-statuses == http.StatusOK {
			servedCount++
		}
	}
	assert.Positive(t, servedCount, "the remaining requests have waited")
}

// newStalledClient returns a client with one HTTP/2 connection, on which a response stops after 16 KiB until it is read.
func newStalledClient(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 16 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// startDownload repeats a request that a busy machine has refused.
func (f *fixture) startDownload(client *http.Client, name string) io.Reader {
	for deadline := time.Now().Add(10 * time.Second); ; {
		response, err := client.Get(f.baseURL + name)
		require.NoError(f, err)
		f.Cleanup(func() { response.Body.Close() })
		if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			require.Equal(f, http.StatusOK, response.StatusCode)
			return response.Body
		}
	}
}

func TestStalledDownloadsOfOneClientYieldToAnother(t *testing.T) {
	f := startFixture(t, "", newLargeLog(t))
	var newestBodies []io.Reader
	for range 2 {
		client := newStalledClient(t)
		for range maxDownloadCount/2 - 1 {
			f.startDownload(client, frontend.ClipName)
		}
		newestBodies = append(newestBodies, f.startDownload(client, frontend.ClipName))
	}
	_, err := io.Copy(io.Discard, f.startDownload(newStalledClient(t), frontend.ClipName))
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, newestBodies[1])
	require.Error(t, err, "one download has yielded")
	_, err = io.Copy(io.Discard, newestBodies[0])
	require.NoError(t, err)
}

func TestRefusalEndsQueuedSegments(t *testing.T) {
	for _, serverKind := range []string{httpserver.KindStandard, httpserver.DefaultKind()} {
		f := startFixture(t, serverKind, newLargeLog(t))
		body := f.startDownload(newStalledClient(t), "144p/5.m4s")
		f.refusal.Store(frontend.ChannelSuspendedResponse)
		time.Sleep(100 * time.Millisecond) // The server repeats a check after 50 ms.
		size, err := io.Copy(io.Discard, body)
		require.Error(t, err)
		require.Less(t, size, int64(64<<10))
	}
}
