package replay

import (
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

func TestTimeSpentWaitingForTheClientIsNoOutageOfTheStore(t *testing.T) {
	f := startFixture(t, "", newLargeLog(t))
	request, err := parseRequest(frontend.ReplayRequest{ChannelID: testID.ChannelID, Resource: testID.BroadcastID.String() + "/clip.mp4"})
	require.NoError(t, err)
	result, err := f.service.buildReply(t.Context(), request)
	require.NoError(t, err)
	_, _, err = result.readChunk(t.Context())
	require.NoError(t, err)
	// Only the store's failures run on the fake clock.
	f.store.isFailing.Store(true)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)))
		startTime := time.Now()
		for err == nil {
			_, _, err = result.readChunk(t.Context())
		}
		require.InDelta(t, defaultStoreOutageTimeout.Seconds(), time.Since(startTime).Seconds(), 1)
	})
}

// backlogStream is a stream whose client reads as a test decides.
type backlogStream struct {
	httpserver.Stream
	unsentSize int
	isAborted  bool
}

func (s *backlogStream) Append(chunk []byte, _ *httpserver.SharedBuffer) { s.unsentSize += len(chunk) }
func (s *backlogStream) GetUnsentSize() int                              { return s.unsentSize }
func (s *backlogStream) IsCanceled() bool                                { return false }
func (s *backlogStream) Abort()                                          { s.isAborted = true }

type idleServer struct{ httpserver.Worker }

func (idleServer) Usage() httpserver.Usage { return httpserver.Usage{} }

func TestDownloadTimeoutCountsFromTheLastSentByte(t *testing.T) {
	service := NewService(Config{CacheSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	sender := service.NewWorker(idleServer{}, func() httpserver.Link { return httpserver.Link{PacingBitrate: math.Inf(1)} }).(*worker)
	stream := new(backlogStream)
	download := &exchange{stream: stream, request: new(request), readChunk: new(clipReader).readChunk}
	require.True(t, sender.acquireSlot(download))
	sender.sendChunk(download, make([]byte, 1<<20), false)
	now := time.Now()
	for range 10 {
		now, stream.unsentSize = now.Add(downloadTimeout/2), stream.unsentSize-1000
		sender.Tick(now)
	}
	require.False(t, stream.isAborted)
	sender.Tick(now.Add(downloadTimeout))
	require.True(t, stream.isAborted)
}
