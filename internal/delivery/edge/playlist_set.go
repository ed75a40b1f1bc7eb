package edge

import (
	"sync"
	"sync/atomic"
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
	variantDelta
	variantCompact
	variantUndated
	variantWithoutSubtitles
	// variantNextPart replaces the playlist by an hls.NextPart, which is too short to compress.
	variantNextPart
	variantCount = 1 << iota
)

// playlistKey identifies one response of a playlistSet.
type playlistKey struct {
	// rung is empty for the multivariant playlist.
	rung    string
	variant playlistVariant
	// streamID is the one that the request names, or 0.
	streamID media.StreamID
	// ceilingKbps is the highest bitrate that the viewer should play, or 0.
	ceilingKbps int
}

// playlistSet holds a channel's playlists as of one record.
type playlistSet struct {
	channel     *channel
	records     []*media.Record
	last        *media.Record
	lastPart    media.Position
	nextPart    hls.NextPart
	hasNextPart bool
	// upstreamDelay is that of the view in which last arrived.
	upstreamDelay time.Duration
	// sources is a list of the responses that have been requested, linked by playlistSource.next.
	sources atomic.Pointer[playlistSource]
}

// newestPlaylist is a response that checks its own freshness. It does not refer to a playlistSet, whose records a
// client that does not read would keep alive.
type newestPlaylist struct {
	playlistKey
	channel *channel
	// position is the newest part when the request was answered.
	position media.Position
}

// playlistSource is a playlist that is rendered when it is first written.
type playlistSource struct {
	playlistKey
	set      *playlistSet
	next     *playlistSource
	newest   *newestPlaylist
	once     sync.Once
	response *httpserver.Response
}

// newPlaylistSet returns nil if the window lacks a record that the playlists of its last one list.
func newPlaylistSet(owner *channel, view fanout.View) *playlistSet {
	records, isComplete := media.SelectListedRecords(view.Window)
	if !isComplete {
		return nil
	}
	last := view.Window.Last()
	set := &playlistSet{channel: owner, records: records, last: last, lastPart: hls.GetLastListedPart(&last.Header), upstreamDelay: view.UpstreamDelay}
	set.nextPart, set.hasNextPart = hls.BuildNextPart(records)
	return set
}

// hasPlaylist reports whether rung is in the ladder, is empty, or names the captions of a broadcast that has any.
func (s *playlistSet) hasPlaylist(rung string) bool {
	return rung == "" || s.last.Ladder.FindRung(rung) >= 0 || rung == hls.CaptionsName && s.last.Ladder.GetCaptionLanguage() != ""
}

// isInStream reports whether the playlists belong to the given stream, or that is 0.
func (s *playlistSet) isInStream(id media.StreamID) bool {
	return id == 0 || id == s.last.Timeline.GetStreamID()
}

// useSource returns the source for key, and creates it if necessary.
func (s *playlistSet) useSource(key playlistKey) *playlistSource {
	for {
		first := s.sources.Load()
		for source := first; source != nil; source = source.next {
			if source.playlistKey == key {
				return source
			}
		}
		created := &playlistSource{playlistKey: key, set: s, next: first, newest: &newestPlaylist{key, s.channel, s.last.Position}}
		if s.sources.CompareAndSwap(first, created) {
			return created
		}
	}
}

// Response runs when the response is about to be written. By then the process may have been paused, or a slow
// client's socket may have been full for seconds, so it checks freshness again and sends the newest playlist.
func (p *newestPlaylist) Response() *httpserver.Response {
	current := p.channel.snapshot.Load()
	if current.playlists == nil || !current.isFresh(time.Now()) {
		return unconfirmedResponse
	}
	if !current.playlists.hasPlaylist(p.rung) || !current.playlists.isInStream(p.streamID) {
		return notReadyResponse
	}
	if current.isShed(p.rung) {
		return shedRungResponse
	}
	key := p.playlistKey
	if !current.playlists.hasNextPart || current.playlists.last.Position != p.position {
		key.variant &^= variantNextPart
	}
	source := current.playlists.useSource(key)
	source.once.Do(source.build)
	return source.response
}

// GetExpiry implements httpserver.ExpiringSource.
func (p *newestPlaylist) GetExpiry() time.Time {
	return p.channel.snapshot.Load().ConfirmedAt.Add(httpserver.AnswerBound)
}

// GetRefusal implements httpserver.ExpiringSource.
func (*newestPlaylist) GetRefusal() *httpserver.Response { return noWindowResponse }

// build takes the body from a simpler response where there is one, so each text is rendered and compressed once.
func (s *playlistSource) build() {
	head, bodyVariant := s.set.channel.findPlaylistHead(s.variant, s.ceilingKbps, s.set.upstreamDelay), s.variant&^variantBlocking
	switch {
	case s.variant&variantNextPart != 0:
		s.response = head.NewResponse(s.set.nextPart.Render())
	case s.ceilingKbps > 0 || s.variant != bodyVariant:
		s.response = head.NewResponse(s.buildBody(bodyVariant))
	case s.variant&variantGzip != 0:
		s.response = head.NewResponse(frontend.Compress(s.buildBody(s.variant &^ variantGzip)))
	default:
		s.response = head.NewResponse(s.render())
	}
}

func (s *playlistSource) buildBody(variant playlistVariant) []byte {
	other := s.set.useSource(playlistKey{rung: s.rung, variant: variant, streamID: s.streamID})
	other.once.Do(other.build)
	return other.response.Body()[0]
}

func (s *playlistSource) render() []byte {
	if s.rung == "" {
		playlist := hls.BuildMultivariantPlaylist(s.set.last.Ladder, "")
		playlist.OmitsSubtitles = s.variant&variantWithoutSubtitles != 0
		return playlist.Render()
	}
	buildPlaylist := hls.BuildMediaPlaylist
	if s.variant&variantCompact != 0 {
		buildPlaylist = hls.BuildCompactMediaPlaylist
	}
	playlist := buildPlaylist(s.set.records, s.rung)
	for index := range playlist.RenditionReports { // Players compare these URIs with those of the multivariant playlist.
		playlist.RenditionReports[index].URI += hls.FormatStreamQuery(s.streamID)
	}
	if s.variant&variantUndated != 0 {
		playlist.OmitsDates, playlist.Cues = true, nil
	}
	if s.variant&variantDelta != 0 {
		return playlist.RenderDelta()
	}
	return playlist.Render()
}
