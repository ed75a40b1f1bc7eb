package player_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/player"
)

// idealLink answers each request when its part is published, and allocates nothing.
type idealLink struct {
	player    *player.Player
	playlists []*player.Playlist
	partIndex int
	requests  []player.Request
	answered  []player.Request
}

func (l *idealLink) Connect(player.ConnectionID, string) {}
func (l *idealLink) Close(player.ConnectionID)           {}
func (l *idealLink) Cancel(player.RequestID)             {}
func (l *idealLink) ReportInterval(player.Interval)      {}
func (l *idealLink) ReportCue(player.Cue)                {}
func (l *idealLink) Send(request player.Request)         { l.requests = append(l.requests, request) }

func parseChannel(t testing.TB, partCount int) (playlists []*player.Playlist) {
	c := newChannel()
	for index := range partCount {
		c.append(media.KindPart, time.Duration(index)*partDuration, partDuration)
		playlist, err := player.ParsePlaylist(hls.BuildMediaPlaylist(c.records, "240p").Render())
		require.NoError(t, err)
		playlists = append(playlists, playlist)
	}
	return playlists
}

// startIdealLink returns a player that has reached its steady state.
func startIdealLink(t testing.TB, playlists []*player.Playlist) *idealLink {
	multivariant, err := player.ParseMultivariant(hls.BuildMultivariantPlaylist(testLadder, "").Render(), routerURL)
	require.NoError(t, err)
	link := &idealLink{playlists: playlists}
	link.player, err = player.New(player.Config{URL: routerURL}, link)
	require.NoError(t, err)
	link.player.Start(0)
	link.player.HandleConnected(0, 1)
	link.player.HandleMultivariant(0, link.requests[0].ID, multivariant)
	link.requests = link.requests[1:]
	for range 150 {
		link.playPart()
	}
	require.Equal(t, topRung, link.player.GetStatus(time.Duration(link.partIndex)*partDuration).Rung)
	return link
}

func (l *idealLink) playPart() {
	l.partIndex++
	now, playlist := time.Duration(l.partIndex)*partDuration, l.playlists[l.partIndex]
	l.answered, l.requests = l.requests, l.answered[:0]
	for _, request := range l.answered {
		if request.Kind == player.RequestPlaylist {
			l.player.HandleHeaders(now, request.ID, 200)
			l.player.HandlePlaylist(now, request.ID, playlist)
		}
	}
	for _, request := range l.answered {
		switch {
		case request.Kind == player.RequestPlaylist:
		case request.Position.IsBefore(playlist.Hint):
			l.player.HandleHeaders(now, request.ID, 200)
			l.player.HandleComplete(now+5*time.Millisecond, request.ID, testLadder[request.Rung].Bitrate/40)
		default:
			l.requests = append(l.requests, request)
		}
	}
}

func TestSteadyPlaybackAllocatesNothing(t *testing.T) {
	link := startIdealLink(t, parseChannel(t, 400))
	assert.Zero(t, testing.AllocsPerRun(1, func() {
		for range 100 {
			link.playPart()
		}
	}))
}

func BenchmarkPart(b *testing.B) {
	playlists := parseChannel(b, 5000)
	link := startIdealLink(b, playlists)
	b.ReportAllocs()
	for b.Loop() {
		if link.partIndex == len(playlists)-1 {
			b.StopTimer()
			link = startIdealLink(b, playlists)
			b.StartTimer()
		}
		link.playPart()
	}
}
