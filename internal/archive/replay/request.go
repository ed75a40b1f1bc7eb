package replay

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

const (
	// latestName stands for the ID of the channel's newest broadcast, at a router.
	latestName = "latest"
	// maxClipDuration bounds a range of dates, and the media in an MP4 file.
	maxClipDuration = 12 * time.Hour
	dateLayout      = "2006-01-02T15:04:05.999999Z"
)

type resourceKind uint8

// The resources below /replay/{channel}/{broadcast_id}/, with their names. A file name of media can start with silence-{config}-.
const (
	kindMultivariant    resourceKind = iota // index.m3u8
	kindClip                                // clip.mp4
	kindThumbnail                           // thumbnail.jpg
	kindOverview                            // recording.json
	kindWindow                              // segments.json
	kindPlaylist                            // {rung}.m3u8
	kindSegment                             // {rung}/{segment}.m4s
	kindInit                                // {rung}/init-{segment}.mp4
	kindGap                                 // {rung}/gap-{segment}.m4s
	kindInBandSegment                       // {rung}/in-band-{segment}.m4s
	kindInBandGap                           // {rung}/in-band-gap-{segment}.m4s
	kindCaptions                            // captions/{segment}.vtt
	kindCurrentSegment                      // {rung}/current-{number}.m4s
	kindCurrentCaptions                     // captions/current-{number}.vtt
	kindCurrentInBand                       // {rung}/in-band-current-{number}.m4s
)

var fixedNames = map[string]resourceKind{
	hls.MultivariantName: kindMultivariant, frontend.ClipName: kindClip, "thumbnail.jpg": kindThumbnail, "recording.json": kindOverview, "segments.json": kindWindow,
}

// mediaNames has the text before and after the number in a file name.
var mediaNames = [...]struct{ prefix, suffix string }{
	kindSegment: {"", ".m4s"}, kindInit: {"init-", ".mp4"}, kindGap: {"gap-", ".m4s"},
	kindInBandSegment: {"in-band-", ".m4s"}, kindInBandGap: {"in-band-gap-", ".m4s"}, kindCaptions: {"", hls.CaptionsSuffix},
	kindCurrentSegment: {"current-", ".m4s"}, kindCurrentCaptions: {"current-", hls.CaptionsSuffix}, kindCurrentInBand: {"in-band-current-", ".m4s"},
}

// isCurrent reports whether the kind's name has no duration, and redirects to the present name of its number.
func (k resourceKind) isCurrent() bool { return k >= kindCurrentSegment }

var errUnknownPath = newRefusal(http.StatusNotFound, "unknown path: expected /replay/{channel}/{broadcast_id}/ and index.m3u8, clip.mp4 or thumbnail.jpg")

// request is a parsed request.
type request struct {
	frontend.ReplayRequest
	// id has the BroadcastID 0 if isLatest.
	id                   archive.RecordingID
	isLatest, isAtRouter bool
	// name is the path below the broadcast's ID.
	name string
	kind resourceKind
	// rung is empty if the request names none.
	rung string
	segmentName
	// date is that of a thumbnail or of a window's start. It is zero for a window that starts at number.
	date time.Time
	selection
	// isInBand selects playlists whose segments carry their parameter sets, if those change or still can.
	isInBand bool
	// playsGaps selects playlists that list the host's absence as gray media, also at their end.
	playsGaps bool
	// keepsNumbers selects playlists whose segments keep their media sequence numbers and URIs when the broadcast ends, as with playsGaps.
	keepsNumbers bool
	// silence is the format of the audio that is added to the media, or to a playlist's segments before its first audio.
	silence audioConfig
	// version is that of the clip to which the ranges of this URL refer, or empty.
	version string
}

// selection is the part of a recording that a request asks for. The zero value is all of it.
type selection struct {
	// A zero date is no limit. Both are in UTC.
	startDate, endDate time.Time
	cueID              string
}

// segmentName is a number, and the duration in ticks unless that is a second. An archiver can replace a segment that was
// cut short by a longer one, which then has another name.
type segmentName struct {
	number   uint64
	duration int64
}

func getSegmentName(segment *archive.Segment) segmentName {
	return segmentName{segment.Number, segment.Duration}
}

func (n segmentName) appendText(text []byte) []byte {
	if text = strconv.AppendUint(text, n.number, 10); n.duration != media.Timescale {
		return strconv.AppendInt(append(text, '-'), n.duration, 10)
	}
	return text
}

func appendMediaName(text []byte, kind resourceKind, rung string, silence audioConfig, name segmentName) []byte {
	if text = append(append(text, rung...), '/'); silence != "" {
		text = append(text, silencePrefix+silence.formatHexadecimal()+"-"...)
	}
	text = append(text, mediaNames[kind].prefix...)
	return append(name.appendText(text), mediaNames[kind].suffix...)
}

func parseRequest(original frontend.ReplayRequest) (*request, error) {
	idText, name, _ := strings.Cut(original.Resource, "/")
	parsed := &request{ReplayRequest: original, name: name, isLatest: idText == latestName}
	if !parsed.parseName() {
		return nil, errUnknownPath
	}
	id, err := strconv.ParseUint(idText, 16, 64)
	if !parsed.isLatest && (err != nil || media.TimelineID(id).String() != idText) {
		return nil, newRefusal(http.StatusNotFound, "broadcast_id is %.40q, expected 16 hexadecimal digits in lower case, or %q", idText, latestName)
	}
	parsed.id = archive.RecordingID{ChannelID: original.ChannelID, BroadcastID: media.TimelineID(id)}
	parsed.rung = strings.Clone(parsed.rung) // Keys of the cache must not keep the request's head alive.
	if parsed.kind >= kindSegment {
		return parsed, nil
	}
	return parsed, parsed.parseQuery()
}

// parseName accepts only one spelling of each name, so that a cache holds each resource under one key.
func (r *request) parseName() (isValid bool) {
	if r.kind, isValid = fixedNames[r.name]; isValid {
		return true
	}
	rung, fileName, isMedia := strings.Cut(r.name, "/")
	if !isMedia {
		r.kind = kindPlaylist
		r.rung, isValid = strings.CutSuffix(r.name, ".m3u8")
		return isValid && r.rung != ""
	}
	if remainder, hasSilence := strings.CutPrefix(fileName, silencePrefix); hasSilence && rung != hls.CaptionsName {
		var configText string
		configText, fileName, _ = strings.Cut(remainder, "-")
		if r.silence, isValid = parseSilence(configText); !isValid {
			return false
		}
	}
	for r.kind, r.rung = kindSegment, rung; int(r.kind) < len(mediaNames); r.kind++ {
		digits := strings.TrimSuffix(strings.TrimPrefix(fileName, mediaNames[r.kind].prefix), mediaNames[r.kind].suffix)
		numberText, durationText, hasDuration := strings.Cut(digits, "-")
		// A malformed number does not give the same name back.
		r.number, _ = strconv.ParseUint(numberText, 10, 63)
		if r.duration = media.Timescale; hasDuration {
			r.duration, _ = strconv.ParseInt(durationText, 10, 64)
		}
		if string(appendMediaName(nil, r.kind, rung, r.silence, r.segmentName)) == r.name {
			return rung != "" && (r.kind == kindCaptions || r.kind == kindCurrentCaptions) == (rung == hls.CaptionsName) && (!r.kind.isCurrent() || !hasDuration)
		}
	}
	return false
}

// parseQuery ignores unknown parameters, which players and CDNs add.
func (r *request) parseQuery() error {
	values, err := url.ParseQuery(r.Query)
	if err != nil {
		return newRefusal(http.StatusBadRequest, "the query is malformed: %v", err)
	}
	for _, name := range []string{"start_date", "end_date", "cue", "date", "rung", "number", "version", "silence"} {
		if texts := values[name]; len(texts) > 1 || len(texts) == 1 && texts[0] == "" {
			return newRefusal(http.StatusBadRequest, "%s is %.40q, expected one value that is not empty", name, texts[:min(len(texts), 2)])
		}
	}
	if r.kind == kindClip || r.kind == kindThumbnail {
		r.rung = strings.Clone(values.Get("rung"))
	}
	if r.kind == kindClip {
		r.version = values.Get("version")
	}
	switch {
	case r.kind == kindOverview:
		return nil
	case r.kind == kindWindow && !values.Has("date"):
		if r.number, err = strconv.ParseUint(values.Get("number"), 10, 63); err != nil {
			return newRefusal(http.StatusBadRequest, "number is %.40q, expected a decimal integer", values.Get("number"))
		}
		return nil
	case r.kind == kindWindow || r.kind == kindThumbnail:
		r.date, err = parseDate("date", values.Get("date"))
		return err
	}
	r.keepsNumbers = values.Has("keep_numbers")
	if r.isInBand, r.playsGaps = values.Has("in_band"), values.Has("play_gaps"); r.kind == kindPlaylist && values.Has("silence") {
		var isValid bool
		if r.silence, isValid = parseSilence(values.Get("silence")); !isValid {
			return newRefusal(http.StatusBadRequest, "silence is %.40q, expected the value that index.m3u8 lists", values.Get("silence"))
		}
	}
	return r.parseSelection(values)
}

func (s *selection) parseSelection(values url.Values) (err error) {
	s.cueID = values.Get("cue")
	if values.Has("start_date") {
		s.startDate, err = parseDate("start_date", values.Get("start_date"))
	}
	if values.Has("end_date") && err == nil {
		s.endDate, err = parseDate("end_date", values.Get("end_date"))
	}
	switch hasStart, hasEnd := !s.startDate.IsZero(), !s.endDate.IsZero(); {
	case err != nil:
		return err
	case s.cueID != "" && (hasStart || hasEnd):
		return newRefusal(http.StatusBadRequest, "cue is %.40q, expected either that or start_date and end_date", s.cueID)
	case hasStart && hasEnd && (!s.endDate.After(s.startDate) || s.endDate.Sub(s.startDate) > maxClipDuration):
		return newRefusal(http.StatusBadRequest, "end_date is %s, expected a date after start_date %s by at most %.0f hours",
			formatDate(s.endDate), formatDate(s.startDate), maxClipDuration.Hours())
	}
	return nil
}

func parseDate(name, text string) (time.Time, error) {
	// The plus sign of a zone that was not percent-encoded arrives as a space.
	date, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(text, " ", "+")))
	if date = date.UTC(); err != nil || date.Year() < 1970 || date.Year() > 9999 {
		return time.Time{}, newRefusal(http.StatusBadRequest, "%s is %.40q, expected a date from 1970 with a zone, such as 2027-01-07T18:50:07.122Z", name, text)
	}
	return date.Truncate(time.Microsecond), nil
}

func formatDate(date time.Time) string { return date.UTC().Format(dateLayout) }

// formatQuery returns the canonical query of the request, with its question mark. It is empty without parameters.
func (r *request) formatQuery() string {
	var parameters []string
	addParameter := func(name, value string, isSet bool) {
		if isSet {
			parameters = append(parameters, name+"="+value)
		}
	}
	addParameter("start_date", formatDate(r.startDate), !r.startDate.IsZero())
	addParameter("end_date", formatDate(r.endDate), !r.endDate.IsZero())
	addParameter("cue", url.QueryEscape(r.cueID), r.cueID != "")
	addParameter("date", formatDate(r.date), !r.date.IsZero())
	addParameter("number", strconv.FormatUint(r.number, 10), r.kind == kindWindow && r.date.IsZero())
	addParameter("rung", url.QueryEscape(r.rung), r.rung != "" && r.kind != kindPlaylist)
	addParameter("in_band", "1", r.isInBand)
	addParameter("play_gaps", "1", r.playsGaps)
	addParameter("keep_numbers", "1", r.keepsNumbers)
	addParameter("silence", r.silence.formatHexadecimal(), r.silence != "")
	addParameter("version", url.QueryEscape(r.version), r.version != "")
	if parameters == nil {
		return ""
	}
	return "?" + strings.Join(parameters, "&")
}
