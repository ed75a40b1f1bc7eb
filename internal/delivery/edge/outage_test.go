package edge

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/suspension"
)

func TestViewerKeepsCountingWhileItsChannelStalls(t *testing.T) {
	runFixture(t, Config{MaxViewerCount: 1}, func(f *fixture) {
		f.joinViewers(1)
		viewer := f.session
		viewer.output.MediaSize += minRungBitrate / 8
		for range 15 {
			f.advanceConfirmed(time.Second)
			f.session = viewer
			f.requirePlaylist(f.get(playlistPath+"?_HLS_msn=100"), "107.1")
			f.session = f.openSession()
			f.requireResponse(f.get(listedPartPath), refusedResponse)
		}
		f.advanceConfirmed(4 * time.Second)
		f.joinViewers(1)
	})
}

func TestReturningViewerCountsAtOnce(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.joinViewers(1)
		f.advance(10 * time.Second)
		f.get(listedPartPath)
		require.Equal(f, 1, f.report().ViewerCount)
	})
}

type drainedServer struct{ httpserver.Server }

func (drainedServer) Drain(context.Context) error { return nil }

func TestDrainRefusesViewersWhoLoadOnlyPlaylists(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.edge.Server = drainedServer{}
		f.get(playlistPath)
		start := time.Now()
		require.NoError(f, f.edge.Drain(f.Context()))
		require.Equal(f, drainRefusalPeriod, time.Since(start))
	})
}

func TestCutOffEdgeKeepsReportingAChannelThatItNeverLoaded(t *testing.T) {
	runFixture(t, Config{IsBroadcasting: func(name string) bool { return name == "shoes" }}, func(f *fixture) {
		f.update(func(view *fanout.View) { *view = fanout.View{} })
		f.get(playlistPath)
		f.get("/live/unknown/480p.m3u8")
		for range 10 {
			f.advance(1500 * time.Millisecond)
			require.True(f, f.report().Channels["shoes"].IsStale)
			require.Len(f, f.report().Channels, 1)
		}
		f.advanceConfirmed(time.Second)
		require.Empty(f, f.edge.channels.list())
	})
}

func TestMediaConnectionKeepsCountingWhileAnotherReloads(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.joinViewers(1)
		f.session.output.MediaSize += minRungBitrate / 8
		f.session = f.openSession()
		for range 15 {
			f.advanceConfirmed(time.Second)
			f.get(playlistPath + "?_HLS_msn=100")
			require.Equal(f, 1, f.report().ViewerCount)
		}
	})
}

func TestBarrierFromBeforeASuspensionJustifiesNoPlaylist(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		const path = playlistPath + "?_HLS_msn=100"
		bootedAt := time.Now()
		f.edge.channels.config.Suspensions = suspension.NewDetector(func() time.Duration { return time.Since(bootedAt) })
		unsent := f.get(path)
		f.requirePlaylist(unsent, "107.1")
		bootedAt = bootedAt.Add(-time.Minute)
		time.Sleep(time.Millisecond)
		f.requireResponse(unsent, unconfirmedResponse)
		held := f.get(path)
		f.requireHeld(held)
		f.confirm()
		f.requirePlaylist(held, "107.1")
	})
}

func TestPlaylistWaitsForAMissingRecord(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.log.AppendParts(1)
		f.setWindow(f.log.Records[:21], f.log.Records[22:])
		held := f.get(playlistPath)
		f.confirm()
		f.requireHeld(held)
		f.setWindow(f.log.Records)
		require.Equal(f, f.log.Records[0].Sequence, f.requirePlaylist(held, "107.2").Segments[0].Sequence)
	})
}
