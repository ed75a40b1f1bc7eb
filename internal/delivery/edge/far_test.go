package edge

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
)

const lowestPlaylistPath = "/live/shoes/240p.m3u8?_HLS_msn=0"

func TestCeilingExcludesShedRungs(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		getCeilingKbps := func() int { return f.get(lowestPlaylistPath).source.(*grantedPlaylist).ceilingKbps }
		require.Zero(t, getCeilingKbps())
		f.update(func(view *fanout.View) { view.ShedRungs = media.AllRungs &^ 1 })
		require.Equal(t, 850, getCeilingKbps())
	})
}

func TestChannelsThatAreOffTheAirTakeNoMemory(t *testing.T) {
	runFixture(t, Config{MaxChannelCount: 4}, func(f *fixture) {
		f.update(func(view *fanout.View) { view.IsAbsent, view.Window = true, nil })
		for index := range 10 {
			f.session = f.openSession()
			f.requireHeld(f.get(fmt.Sprintf("/live/ended-%d/index.m3u8", index)))
		}
		require.False(t, f.report().IsMemoryFull)
	})
}

func TestShedRungIsNotListed(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		upperPath := playlistPath + "?_HLS_msn=0"
		answered := f.get(upperPath)
		f.update(func(view *fanout.View) { view.ShedRungs = media.AllRungs &^ 1 })
		require.Same(t, shedRungResponse, answered.source.Response(), "a playlist that has not been written yet")
		require.Equal(t, frontend.ReasonRungShed, f.get(upperPath).getField(frontend.ReasonHeader))
		require.NotSame(t, shedRungResponse, f.get(lowestPlaylistPath).source.Response())
	})
}

func TestListedPartOfAShedRungIsHeldUntilItArrives(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.update(func(view *fanout.View) { view.Window, view.ShedRungs = f.evictPayload(1), media.AllRungs&^1 })
		stream := f.get(mediaPath + "100.1.m4s")
		f.advanceConfirmed(2 * mediaHold)
		f.advance(time.Second) // The link's queue delays some barriers.
		f.advanceConfirmed(mediaHold)
		f.setWindow(f.log.Records)
		f.requireBody(stream, http.StatusOK, formatParts("100.1"))
	})
}
