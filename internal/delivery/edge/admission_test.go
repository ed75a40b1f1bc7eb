package edge

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// setBitrates makes the two rungs carry 300 and 1,400 kbit/s, and declare the given bitrates.
func setBitrates(records []*media.Record, lowBitrate, highBitrate int) {
	for _, record := range records {
		record.Ladder = media.Ladder{{Name: "240p", Bitrate: lowBitrate}, {Name: "480p", Bitrate: highBitrate}}
		record.Parts[0].Size, record.Parts[1].Size, record.Payload = 7500, 35_000, make([]byte, 42_500)
	}
}

// joinViewers opens connections that each request a part, and leaves the last one current.
func (f *fixture) joinViewers(count int) {
	for range count {
		f.session = f.openSession()
		f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
	}
}

func TestOnlyAConnectionThatPlaysCountsAsAViewer(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		f.get("/live/shoes/authorize")
		f.get(playlistPath)
		f.get(mediaPath+"107.1.m4s", func(request *httpserver.Request) { request.Method = http.MethodHead })
		require.Zero(t, f.report().ViewerCount)
		f.joinViewers(1)
		for range 10 {
			f.session.output.MediaSize += minRungBitrate / 8
			f.advance(time.Second)
			require.Equal(t, 1, f.report().ViewerCount)
		}
		f.advance(2 * time.Second)
		f.joinViewers(1)
	})
}

func TestFullEdgeAdmitsViewersWhoAreAlreadyWatching(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 20}, func(f *fixture) {
		f.joinViewers(20)
		join := func(query string) *fakeStream {
			f.session = f.openSession()
			return f.get(playlistPath + query)
		}
		f.requireResponse(join("?_HLS_msn=0"), refusedResponse)
		for _, query := range []string{"?_HLS_msn=107&_HLS_part=1", "?swipe=1&_HLS_msn=0"} {
			f.requirePlaylist(join(query), "107.1")
			f.requireBody(f.get(mediaPath+"107.1.m4s"), http.StatusOK, formatParts("107.1"))
			f.requireResponse(join(query), refusedResponse)
		}
	})
}

func TestBudgetsFollowMeasuredBitratesAndCeilingsNameDeclaredOnes(t *testing.T) {
	runFixture(t, Config{MaxEgressMbps: 20}, func(f *fixture) {
		f.log.AppendParts(3)
		setBitrates(f.log.Records, 800e6, 900e6)
		f.setWindow(f.log.Records)
		join := func(count int) (ceilingKbps int) {
			for range count {
				f.session = f.openSession()
				require.Equal(t, http.StatusOK, f.get(mediaPath+"107.1.m4s").response().Status())
			}
			f.advanceConfirmed(reportInterval)
			return f.get(playlistPath + "?_HLS_msn=0").source.(*grantedPlaylist).ceilingKbps
		}
		require.Zero(t, join(10))
		join(38)
		require.Less(t, f.report().ViewerCapacity, 13)
		require.Equal(t, 850_000, join(8))
		f.session = f.openSession()
		f.requireResponse(f.get(playlistPath), refusedResponse)
	})
}

func TestIdleConnectionIsNoViewerOfItsChannel(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.get(playlistPath)
		f.session = f.openSession()
		for _, expected := range []int{2, 1} {
			f.get(playlistPath)
			f.advance(3 * time.Second)
			require.Equal(t, expected, f.report().Channels["shoes"].ViewerCount)
		}
	})
}

func TestRequestsThatGetAlmostNoMediaTakeNoCapacity(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		get := func(path string, changes ...func(*httpserver.Request)) *fakeStream {
			f.session = f.openSession()
			return f.get(path, changes...)
		}
		f.advance(reportInterval * 3 / 4)
		f.requireHeld(get(mediaPath + "200.0.m4s"))
		f.requireResponse(get(mediaPath+"106.5.m4s"), missingMediaResponse)
		require.Equal(f, http.StatusOK, get(fmt.Sprintf("/live/shoes/%v", hls.Resource{
			Kind: hls.ResourceInit, Timeline: testTimeline, Rung: "480p", InitID: f.log.Records[0].InitID,
		})).response().Status())
		ranged := get(listedPartPath, func(request *httpserver.Request) { request.Range = "bytes=0-0" })
		require.Equal(f, http.StatusPartialContent, ranged.response().Status())
		get(mediaPath + "107.2.m4s").lacksWindow = true
		get(mediaPath + "107.2.m4s")
		f.session.Close()
		f.publishParts(1)
		require.Zero(f, f.report().ViewerCount)
		f.advance(reportInterval / 4)
		require.Zero(f, f.report().ViewerCount)
		f.joinViewers(1)
		require.Equal(f, 1, f.report().ViewerCount)
	})
}

func TestCrowdOfHeldRequestsStaysWithinTheLimit(t *testing.T) {
	for _, name := range []string{"107.2.m4s", "108.m4s"} {
		runFixture(t, Config{MaxViewerCount: 2}, func(f *fixture) {
			var streams []*fakeStream
			for range 3 {
				f.session = f.openSession()
				streams = append(streams, f.get(mediaPath+name))
			}
			f.publishParts(8)
			require.Equal(f, http.StatusOK, streams[1].response().Status())
			f.requireResponse(streams[2], refusedResponse)
			require.Equal(f, 2, f.report().ViewerCount)
		})
	}
}

func TestStallReportsOfAnAddressAreLimitedByItsViewers(t *testing.T) {
	for viewerCount, expectedCount := range map[int]int{0: 1, 1: 4, 20: 40} {
		runFixture(t, Config{}, func(f *fixture) {
			var viewers []*fakeConnection
			for range viewerCount {
				f.joinViewers(1)
				viewers = append(viewers, f.session)
			}
			for range 40 {
				for _, viewer := range viewers {
					viewer.output.MediaSize += minRungBitrate / 8
					viewer.output.Size = viewer.output.MediaSize
				}
				f.session = f.openSession()
				f.get(playlistPath, func(request *httpserver.Request) { request.CMCD = "bs" })
				f.advanceConfirmed(200 * time.Millisecond)
			}
			require.Equal(f, expectedCount, f.report().Channels["shoes"].PlayerStallCount, "%d viewers", viewerCount)
		})
	}
}

func TestRefusalsOfBlockingRequestsAreTimedAndOvertakeMedia(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		f.joinViewers(1)
		f.session = f.openSession()
		var streams []*fakeStream
		for range 50 {
			streams = append(streams, f.get(playlistPath+"?_HLS_msn=0"))
		}
		f.advance(300 * time.Millisecond)
		for index, stream := range streams {
			f.requireResponse(stream, refusedResponse)
			require.True(f, stream.isBounded, "request %d", index)
			require.Equal(f, httpserver.PriorityHigh, stream.priority, "request %d", index)
		}
	})
}
