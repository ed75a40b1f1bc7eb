package edge

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

func TestCeilingExcludesShedRungs(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		getCeilingKbps := func() int { return f.get(playlistPath + "?_HLS_msn=0").source.(*grantedPlaylist).ceilingKbps }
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
