package edge

import (
	"sync"
	"time"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// playlistVariant is a set of flags that selects one of the responses that carry a playlist.
type playlistVariant uint8

const (
	variantGzip playlistVariant = 1 << iota
	variantBlocking
	variantCount = 4
)

// playlistSet holds a channel's playlists as of one record.
type playlistSet struct {
	channel  *channel
	records  []*media.Record
	last     *media.Record
	lastPart media.Position
	// rungs is parallel to last.Ladder.
	rungs        []playlist
	multivariant playlist
}

// playlist is rendered and compressed at most once, when a request first needs it.
type playlist struct {
	set *playlistSet
	// rung is empty for the multivariant playlist.
	rung     string
	variants [variantCount]playlistSource

	renderOnce, compressOnce sync.Once
	text, compressedText     []byte
}

// playlistSource is a playlist response that checks its own freshness.
type playlistSource struct {
	playlist *playlist
	variant  playlistVariant
	once     sync.Once
	response *httpserver.Response
}

// newPlaylistSet returns nil if window cannot yield the playlists that other edges serve for its last record.
func newPlaylistSet(owner *channel, window fanout.Window) *playlistSet {
	records, isComplete := media.SelectListedRecords(window)
	if !isComplete {
		return nil
	}
	last := window.Last()
	set := &playlistSet{channel: owner, records: records, last: last, lastPart: hls.GetLastListedPart(&last.Header)}
	set.multivariant.initialize(set, "")
	set.rungs = make([]playlist, len(last.Ladder))
	for index, rung := range last.Ladder {
		set.rungs[index].initialize(set, rung.Name)
	}
	return set
}

// findPlaylist returns a rung's playlist, the multivariant playlist if rung is empty, or nil.
func (s *playlistSet) findPlaylist(rung string) *playlist {
	if rung == "" {
		return &s.multivariant
	}
	if index := s.last.Ladder.FindRung(rung); index >= 0 {
		return &s.rungs[index]
	}
	return nil
}

func (p *playlist) initialize(set *playlistSet, rung string) {
	p.set, p.rung = set, rung
	for variant := range playlistVariant(variantCount) {
		p.variants[variant].playlist, p.variants[variant].variant = p, variant
	}
}

// Response runs when the response is about to be written. By then the process may have been paused, or a slow
// client's socket may have been full for seconds, so it checks freshness again and sends the newest playlist.
func (s *playlistSource) Response() *httpserver.Response {
	current := s.playlist.set.channel.snapshot.Load()
	if current.playlists == nil || !current.isFresh(time.Now()) {
		return unconfirmedResponse
	}
	if current.playlists != s.playlist.set {
		newest := current.playlists.findPlaylist(s.playlist.rung)
		if newest == nil {
			return notReadyResponse
		}
		s = &newest.variants[s.variant]
	}
	s.once.Do(s.build)
	return s.response
}

func (s *playlistSource) build() {
	s.playlist.renderOnce.Do(s.playlist.render)
	body := s.playlist.text
	if s.variant&variantGzip != 0 {
		s.playlist.compressOnce.Do(s.playlist.compress)
		body = s.playlist.compressedText
	}
	s.response = playlistHeads[s.variant].NewResponse(body)
}

func (p *playlist) render() {
	if p.rung == "" {
		p.text = hls.BuildMultivariantPlaylist(p.set.last.Ladder, "").Render()
	} else {
		p.text = hls.BuildMediaPlaylist(p.set.records, p.rung).Render()
	}
}

func (p *playlist) compress() { p.compressedText = frontend.Compress(p.text) }
