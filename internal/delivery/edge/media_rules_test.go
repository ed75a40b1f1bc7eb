package edge

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/transport/httpserver"
)

func TestListedMediaIsServedWithoutBarrier(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.advance(time.Second)
		f.requireBody(f.get(mediaPath+"103.2.m4s"), http.StatusOK, formatParts("103.2"))
		f.requireBody(f.get(mediaPath+"103.m4s"), http.StatusOK, formatParts("103.0", "103.1", "103.2", "103.3", "103.4"))
		f.requireBody(f.get(mediaPath+"init-0000000000000001.mp4"), http.StatusOK, "init 480p")
		ranged := f.get(mediaPath+"103.m4s", func(request *httpserver.Request) { request.Range = "bytes=22-29" })
		f.requireBody(ranged, http.StatusPartialContent, "103.0000")
	})
}

func TestHintedPartIsHeldUntilItExistsOrIsLost(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		hinted, lost, afterGap := f.get(mediaPath+"107.2.m4s"), f.get(mediaPath+"107.3.m4s"), f.get(mediaPath+"109.0.m4s")
		gapPart, gapSegment := f.get(mediaPath+"108.2.m4s"), f.get(mediaPath+"108.m4s")
		f.advanceConfirmed(2 * time.Second)
		f.requireHeld(hinted)
		f.publishParts(1)
		f.requireBody(hinted, http.StatusOK, formatParts("107.2"))
		f.requireHeld(lost)
		f.log.AppendGap()
		f.setWindow(f.log.Records)
		for _, stream := range []*fakeStream{lost, gapPart, gapSegment} {
			f.requireResponse(stream, missingMediaResponse)
		}
		f.requireHeld(afterGap)
		f.advanceConfirmed(2 * time.Second)
		f.requireResponse(afterGap, notReadyResponse)
	})
}

func TestMediaThatBackfillMayDeliverIsNeverNotFound(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		headerOnly := &media.Record{Header: f.log.Records[20].Header}
		f.setWindow(f.log.Records[5:10], f.log.Records[11:20], []*media.Record{headerOnly}, f.log.Records[21:])
		names := []string{"100.1.m4s", "102.0.m4s", "104.0.m4s", "104.m4s"}
		var streams []*fakeStream
		for _, name := range names {
			streams = append(streams, f.get(mediaPath+name))
		}
		f.advanceConfirmed(mediaHold)
		for _, stream := range streams {
			f.requireResponse(stream, notReadyResponse)
		}
		backfilled := f.get(mediaPath + "104.0.m4s")
		f.setWindow(f.log.Records)
		f.requireBody(backfilled, http.StatusOK, formatParts("104.0"))
	})
}

func TestImpossibleMediaIsNotFound(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.log.AppendParts(68)
		f.setWindow(f.log.Records[20:])
		for _, target := range []string{
			mediaPath + "110.5.m4s", mediaPath + "120.5.m4s", "/live/shoes/00000000000000b2/480p/110.0.m4s",
			"/live/shoes/00000000000000a1/4k/110.0.m4s",
		} {
			f.requireResponse(f.get(target), missingMediaResponse)
		}
		for _, target := range []string{
			mediaPath + "101.0.m4s", mediaPath + "init-0000000000000002.mp4", "/live/shoes/00000000000000b2/480p/900.0.m4s",
		} {
			stream := f.get(target)
			f.requireHeld(stream)
			f.confirm()
			f.requireResponse(stream, missingMediaResponse)
		}
	})
}

func TestSegmentInProgressIsStreamed(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		current, next := f.get(mediaPath+"107.m4s"), f.get(mediaPath+"108.m4s")
		require.Equal(t, formatParts("107.0", "107.1"), current.body())
		f.publishParts(1)
		require.False(t, current.isEnded)
		f.requireHeld(next)

		// A loss cuts the segment short. Its bytes equal those of a later request.
		f.log.AppendGap()
		f.setWindow(f.log.Records)
		expected := formatParts("107.0", "107.1", "107.2")
		f.requireBody(current, http.StatusOK, expected)
		require.False(t, current.isAborted)
		f.requireBody(f.get(mediaPath+"107.m4s"), http.StatusOK, expected)
	})
}

func TestSegmentInterruptedByNewTimelineNeverCompletes(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		segment, unseenPart := f.get(mediaPath+"107.m4s"), f.get(mediaPath+"107.2.m4s")
		oldRecords, next := slices.Clone(f.log.Records), mediatest.NewLog(0xb2, 900)
		next.AppendParts(60)
		f.setWindow(oldRecords, next.Records)
		f.advanceConfirmed(time.Second)
		f.requireHeld(unseenPart)

		f.log.AppendParts(1)
		f.setWindow(f.log.Records, next.Records)
		f.requireBody(unseenPart, http.StatusOK, formatParts("107.2"))
		f.advanceConfirmed(mediaHold)
		require.True(t, segment.isAborted)
	})
}

func TestMediaOfUnreachableTimelineIsNeverNotFound(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		next := mediatest.NewLog(0xb2, 900)
		next.AppendParts(60)
		for _, oldRecords := range [][]*media.Record{nil, f.log.Records} {
			f.setWindow(oldRecords, next.Records)
			streams := []*fakeStream{
				f.get(mediaPath + "107.2.m4s"), f.get(mediaPath + "init-0000000000000002.mp4"),
				f.get("/live/shoes/00000000000000c3/480p/500.0.m4s"),
			}
			f.advanceConfirmed(mediaHold)
			for _, stream := range streams {
				f.requireResponse(stream, notReadyResponse)
			}
		}
	})
}

func TestCanceledRequestIsReleased(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		stream := f.get(mediaPath + "109.0.m4s")
		stream.isCanceled = true
		f.advanceConfirmed(time.Second)
		require.True(t, stream.isEnded)
		require.Empty(t, f.shard.waitLists["shoes"].waiters)
	})
}

func TestAbsenceProvesMediaMissingOnlyAfterALaterBarrier(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.update(func(view *fanout.View) { view.IsAbsent, view.Window = true, nil })
		stream := f.get(mediaPath + "107.1.m4s")
		f.requireHeld(stream)
		f.advanceConfirmed(200 * time.Millisecond)
		f.requireResponse(stream, absentChannelResponse)
	})
}

func TestMediaThatExpiresWhileItIsFetchedIsRetryLater(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.setWindow([]*media.Record{{Header: f.log.Records[0].Header}}, f.log.Records[1:])
		streams := []*fakeStream{f.get(mediaPath + "100.0.m4s"), f.get(mediaPath + "100.m4s")}
		f.log.AppendParts(50)
		f.setWindow(f.log.Records[5:])
		f.confirm()
		for _, stream := range streams {
			f.requireResponse(stream, unconfirmedResponse)
		}
	})
}
