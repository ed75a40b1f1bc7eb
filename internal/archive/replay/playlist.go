package replay

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

const (
	// minTargetDuration, in seconds, is the interval at which players reload a playlist that grows. They reload all of it.
	minTargetDuration = 4
	// maxDateError is the most by which a date that players derive from the durations may differ from the capture date.
	maxDateError = 5 * time.Millisecond
	// maxDiscontinuityStep bounds the tags between two segments. Only the numbers of a restored cluster differ by more.
	maxDiscontinuityStep = 64
	// minListedTicks is the duration that a playlist gives a spare, since players take a segment without any for a missing EXTINF.
	minListedTicks = media.Timescale / 1000
)

// selectPlaylistRange returns the segments that a request's playlists list.
func (s *Service) selectPlaylistRange(ctx context.Context, recording *archive.Recording, request *request) (*archive.Recording, segmentRange, error) {
	recording, startDate, endDate, err := s.waitForSelection(ctx, recording, request, false)
	if err != nil {
		return nil, segmentRange{}, err
	}
	listed, err := findRange(ctx, recording, startDate, endDate)
	return recording, listed, err
}

// buildMultivariant lists every recorded rung under each base URL in turn.
func (s *Service) buildMultivariant(ctx context.Context, recording *archive.Recording, request *request, baseURLs []string) (*httpserver.Response, error) {
	recording, listed, err := s.selectPlaylistRange(ctx, recording, request)
	if err != nil {
		return nil, err
	}
	audio, isSilence, err := findPlaylistAudio(ctx, recording, listed)
	if err != nil {
		return nil, err
	}
	if isSilence {
		request.silence = audio
	}
	// A playlist must grow while the host is away. A browser's player that reaches its end in marked gaps skips media or stops.
	request.playsGaps = !listed.isFinal && (strings.HasPrefix(request.UserAgent, "Mozilla/") || strings.HasPrefix(request.UserAgent, "AppleCoreMedia/"))
	request.keepsNumbers = !listed.isFinal && !request.playsGaps
	ladder := declareAudio(recording.Ladder, audio)
	if !listed.isFinal {
		ladder = declareCaptions(ladder)
	}
	playlist, query := hls.BuildMultivariantPlaylist(ladder, baseURLs...), request.formatQuery()
	playlist.OmitsSubtitles = frontend.IsFFmpeg(request.UserAgent)
	for index := range playlist.Variants {
		playlist.Variants[index].URI += query
	}
	fields := []httpserver.Field{{Name: "Content-Type", Value: hls.ContentType}, frontend.NoStoreField, frontend.AllowOriginField}
	fields, body := encodeText(fields, playlist.Render(), request.AcceptsGzip)
	return httpserver.NewResponse(http.StatusOK, fields, body), nil
}

// encodeText returns the fields and the body for a text.
func encodeText(fields []httpserver.Field, text []byte, acceptsGzip bool) ([]httpserver.Field, []byte) {
	if fields = append(fields, frontend.VaryField); acceptsGzip {
		return append(fields, frontend.GzipField), bytes.Clone(frontend.Compress(text))
	}
	return fields, text
}

type playlistKey struct {
	stateKey
	segmentRange
	rung                                           string
	silence                                        audioConfig
	isInBand, playsGaps, keepsNumbers, acceptsGzip bool
}

func (s *Service) loadPlaylist(ctx context.Context, recording *archive.Recording, request *request) (*httpserver.Response, error) {
	rung, err := findRendition(recording, request.rung)
	if err != nil {
		return nil, err
	}
	recording, listed, err := s.selectPlaylistRange(ctx, recording, request)
	if err != nil {
		return nil, err
	}
	// For a player that has seen the playlist grow, each number keeps its position, which is its media sequence number.
	isRenumbered := listed.isFinal && !request.playsGaps && !request.keepsNumbers
	key := playlistKey{getStateKey(recording), listed, rung.Name, request.silence, request.isInBand, request.playsGaps, request.keepsNumbers, request.AcceptsGzip}
	return s.loadResponse(ctx, key, func(ctx context.Context) ([]httpserver.Field, []byte, error) {
		firstPlayedNumber := listed.endNumber // The host's absences from this number on are gray media.
		if request.playsGaps {
			firstPlayedNumber = listed.firstNumber
		} else if isRenumbered {
			mediaEnd, err := trimFinalGaps(ctx, recording, listed.firstNumber, listed.endNumber)
			endNumber := mediaEnd
			if err == nil && !request.isInBand { // ffmpeg gets no captions.
				endNumber, err = s.findCaptionEnd(ctx, recording, mediaEnd, listed.endNumber)
			}
			if err == nil {
				listed.firstNumber, err = trimLeadingGaps(ctx, recording, listed.firstNumber, mediaEnd)
			}
			if err != nil {
				return nil, nil, err
			}
			firstPlayedNumber, listed.endNumber = mediaEnd, endNumber
		}
		// The segments before a change need their parameter sets too, or a decoder keeps the later ones after a backward seek.
		writer := playlistWriter{rung: rung, isInBand: request.isInBand && rung.Name != hls.CaptionsName, audio: request.silence}
		if writer.isInBand && listed.isFinal && !request.keepsNumbers {
			var err error
			if writer.isInBand, err = hasSeveralInitSections(ctx, recording, listed, rung); err != nil {
				return nil, nil, err
			}
		}
		writer.keepsNames = !isRenumbered
		writer.isGapPlayed = func(segment *archive.Segment, initSection []byte) bool {
			if segment.Number < firstPlayedNumber || segment.IsMissing || segment.IsSpare() {
				return false
			}
			_, err := s.loadPlaceholder(ctx, initSection)
			return err == nil
		}
		for segment, err := range recording.Segments(ctx, listed.firstNumber, listed.endNumber) {
			if err != nil {
				return nil, nil, err
			}
			if isRenumbered && segment.IsSpare() {
				continue
			}
			if writer.previous == nil {
				writer.appendHead(recording, segment, listed.isFinal)
			} else if isRenumbered && (segment.FollowsOmission || recording.SkipsTimeline(writer.previous, segment)) {
				mark := *writer.previous
				mark.Date, mark.Extents = mark.GetEndDate(), nil
				writer.appendSegment(&mark)
			}
			writer.appendSegment(segment)
		}
		var cues []media.Cue
		if rung.Name != hls.CaptionsName {
			var err error
			if cues, err = recording.SelectCues(ctx, writer.dates.startDate, writer.dates.endDate, isListedInPlaylist); err != nil {
				return nil, nil, err
			}
		}
		writer.appendTail(cues, listed.isFinal)
		fields, body := encodeText(buildFields(hls.ContentType, selectLifetime(listed.isFinal)), writer.text, request.AcceptsGzip)
		return fields, body, nil
	})
}

// playlistWriter renders the media playlist of one rung, or of the captions.
type playlistWriter struct {
	rung     media.Rung
	isInBand bool
	// keepsNames gives each number one URI, whatever replaces its segment.
	keepsNames bool
	// isGapPlayed reports that a gap gets no mark.
	isGapPlayed func(segment *archive.Segment, initSection []byte) bool
	// audio is the last audio format so far. silence is that of the audio that is added to initSection, or empty.
	audio, silence audioConfig
	text           []byte
	previous       *archive.Segment
	initSection    []byte
	// impliedDate is the date that a player derives for the next segment.
	impliedDate time.Time
	dates       dateSpan
}

// dateSpan is the smallest interval that has some segments, whose dates need not ascend.
type dateSpan struct{ startDate, endDate time.Time }

func (s *dateSpan) addSegment(segment *archive.Segment) {
	if s.startDate.IsZero() || segment.Date.Before(s.startDate) {
		s.startDate = segment.Date
	}
	if endDate := segment.GetEndDate(); endDate.After(s.endDate) {
		s.endDate = endDate
	}
}

func (w *playlistWriter) appendHead(recording *archive.Recording, first *archive.Segment, isFinal bool) {
	w.text = fmt.Appendf(w.text, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		max(recording.TargetDuration, minTargetDuration), first.Number, first.DiscontinuityCount)
	// A playlist that grows is no EVENT: retention can make it slide, and Shaka stalls where an EVENT once ended.
	// Players start at its beginning, as they do afterwards, unless that is expiring. Shaka ignores an offset of 0.
	if isFinal {
		w.text = append(w.text, "#EXT-X-PLAYLIST-TYPE:VOD\n"...)
	} else if recording.FirstNumber == 0 {
		w.text = append(w.text, "#EXT-X-START:TIME-OFFSET=0.001\n"...)
	}
}

func (w *playlistWriter) appendSegment(segment *archive.Segment) {
	isDiscontinuous := w.previous != nil && segment.FollowsDiscontinuity(w.previous)
	if isDiscontinuous {
		// Each segment keeps its live discontinuity sequence number, so that it is the same in a playlist that has slid.
		step := segment.DiscontinuityCount - w.previous.DiscontinuityCount
		if step == 0 || step > maxDiscontinuityStep {
			step = 1
		}
		w.text = append(w.text, slices.Repeat([]byte("#EXT-X-DISCONTINUITY\n"), int(step))...)
	}
	selected, isCaptions := source{rung: w.rung.Name}, w.rung.Name == hls.CaptionsName
	if !isCaptions {
		selected = selectSource(segment, w.rung)
	}
	name, isCurrentName := getSegmentName(segment), w.keepsNames && mayChangeName(segment)
	if isCurrentName {
		name.duration = media.Timescale
	}
	if !isCaptions && (w.previous == nil || !bytes.Equal(selected.initSection, w.initSection)) {
		if config := readAudioConfig(selected.initSection); config != "" {
			w.audio, w.silence = config, ""
		} else {
			w.silence = w.audio.selectSilence()
		}
		w.text = append(appendMediaName(append(w.text, `#EXT-X-MAP:URI="`...), kindInit, selected.rung, w.silence, name), "\"\n"...)
		w.initSection = selected.initSection
	}
	if isDiscontinuous || segment.Date.Sub(w.impliedDate).Abs() > maxDateError {
		w.impliedDate = segment.Date.Truncate(time.Millisecond)
		w.text = hls.AppendDateTag(w.text, w.impliedDate)
	}
	kind, currentKind, ticks := selectMediaKind(selected, w.isInBand), kindCurrentSegment, max(segment.Duration, minListedTicks)
	if isCaptions {
		kind, currentKind = kindCaptions, kindCurrentCaptions
	} else if selected.extent.Size == 0 && !w.isGapPlayed(segment, selected.initSection) {
		w.text = append(w.text, "#EXT-X-GAP\n"...)
	}
	if w.isInBand {
		currentKind = kindCurrentInBand
	}
	if isCurrentName {
		kind, selected.rung = currentKind, w.rung.Name
	}
	w.text = append(appendMediaName(hls.AppendDurationTag(w.text, ticks), kind, selected.rung, w.silence, name), '\n')
	w.previous, w.impliedDate = segment, w.impliedDate.Add(media.TicksToDuration(ticks))
	w.dates.addSegment(segment)
}

// isListedInPlaylist keeps one revision a second of a cue that has had many, such as an auction. The history has them all.
func isListedInPlaylist(cue *media.Cue) bool {
	const maxUnthinnedRevision = 100
	// No cue has media.RevisionReserve revisions within minReserveDuration, so until then a higher number follows a new timeline.
	const minReserveDuration = 6 * time.Minute
	revisionCount := cue.Revision
	if revisionCount > media.RevisionReserve && cue.StartDate.Sub(cue.FirstStartDate()) < minReserveDuration {
		revisionCount %= media.RevisionReserve
	}
	return !cue.IsSuperseded() || revisionCount <= maxUnthinnedRevision || cue.StartDate.Unix() != cue.EndDate.Unix()
}

func (w *playlistWriter) appendTail(cues []media.Cue, isFinal bool) {
	for _, cue := range cues {
		w.text = hls.AppendCueTag(w.text, cue)
	}
	if isFinal {
		w.text = append(w.text, "#EXT-X-ENDLIST\n"...)
	}
}
