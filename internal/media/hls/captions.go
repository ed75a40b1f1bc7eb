package hls

import (
	"fmt"
	"slices"
	"strings"

	"vaselka/internal/media"
)

const (
	// CaptionsName takes the place of a rung's name in the resources of the WebVTT rendition. A rung's name starts with a digit.
	CaptionsName = "captions"
	// CaptionsSuffix ends the names of its segments and parts.
	CaptionsSuffix = ".vtt"
	// CaptionsContentType is their media type.
	CaptionsContentType = "text/vtt; charset=utf-8"

	// timestampPeriod is the number of ticks after which the times of X-TIMESTAMP-MAP wrap around.
	timestampPeriod = 1 << 33
)

var cueTextEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// RenderCaptions returns the WebVTT file of a segment or part that starts at mediaTime. A caption has the same lines in every file
// that it overlaps, by which players recognize it.
func RenderCaptions(captions []media.Caption, mediaTime int64) []byte {
	// The map is the identity. With MPEGTS:0, hls.js misplaces the cues behind a discontinuity whose video it has not loaded yet.
	text, periodStart := []byte("WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:90000,LOCAL:00:00:01.000\n\n"), mediaTime-mediaTime%timestampPeriod
	formatTime := func(ticks int64) string {
		milliseconds := max(ticks-periodStart, 0) / (media.Timescale / 1000)
		return fmt.Sprintf("%02d:%02d:%02d.%03d", milliseconds/3_600_000, milliseconds/60_000%60, milliseconds/1000%60, milliseconds%1000)
	}
	for _, caption := range captions {
		text = fmt.Appendf(text, "%x-%x\n%s --> %s\n%s\n\n",
			caption.MediaTime, caption.ID, formatTime(caption.MediaTime), formatTime(caption.GetEndTime()), cueTextEscaper.Replace(caption.Text))
	}
	return text
}

// buildCaptionsPlaylist lists a WebVTT file for each segment and part of the lowest rung, and for each of its gaps.
func buildCaptionsPlaylist(records []*media.Record, isCompact bool) *MediaPlaylist {
	if len(records) == 0 || records[len(records)-1].Ladder.GetCaptionLanguage() == "" {
		return nil
	}
	last := records[len(records)-1]
	playlist := buildMediaPlaylist(records, last.Ladder[0].Name, isCompact)
	playlist.MarksOldestPart = true
	var names nameBuffer
	convertName := func(name string) string {
		resource, isValid := ParseResource(name)
		if resource.Rung, resource.IsGap = CaptionsName, false; !isValid {
			return ""
		}
		return names.format(resource)
	}
	for index := range playlist.Segments {
		segment := &playlist.Segments[index]
		segment.URI, segment.MapURI, segment.IsGap, segment.OtherInitID, segment.IsOtherDependent = convertName(segment.URI), "", false, 0, false
		for partIndex, part := range segment.Parts {
			segment.Parts[partIndex] = Part{URI: convertName(part.URI), Duration: part.Duration}
		}
	}
	if playlist.PreloadHint, playlist.Cues = convertName(playlist.PreloadHint), nil; !playlist.IsEnded {
		playlist.RenditionReports = buildRenditionReports(&last.Header, CaptionsName)
	}
	return playlist
}

// formatCaptionsURI returns the URI of the WebVTT playlist on the variant's server, with the variant's query.
func (v *Variant) formatCaptionsURI() string {
	path, _, _ := strings.Cut(v.URI, "?")
	return strings.TrimSuffix(path, v.Rung.Name+playlistSuffix) + CaptionsName + playlistSuffix + v.URI[len(path):]
}

// appendSubtitleGroups declares one group for each server, so that captions fail over with the video. It returns each variant's
// group, or nil without captions. No rendition is a default, because each viewer who loads it makes twice the requests.
func (p *MultivariantPlaylist) appendSubtitleGroups(text []byte) (_ []byte, groupIDs []string) {
	if p.OmitsSubtitles || len(p.Variants) == 0 || p.Variants[0].Rung.CaptionLanguage == "" {
		return text, nil
	}
	var uris []string
	for _, variant := range p.Variants {
		uri := variant.formatCaptionsURI()
		if !slices.Contains(uris, uri) {
			uris = append(uris, uri)
			// hls.js empties its text track when it changes the group, as at a gap, and reloads the cues only if the ID changes too.
			renditionID := fmt.Sprint(CaptionsName, "-", len(uris))
			if p.SteeringURI != "" {
				renditionID = CaptionsName // The key of PathwayClone's RenditionURIs.
			}
			text = fmt.Appendf(text, `#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles-%d",NAME="Subtitles",LANGUAGE="%s",AUTOSELECT=YES,STABLE-RENDITION-ID="%s",URI="%s"`+"\n",
				len(uris), variant.Rung.CaptionLanguage, renditionID, uri)
		}
		groupIDs = append(groupIDs, fmt.Sprint("subtitles-", slices.Index(uris, uri)+1))
	}
	return text, groupIDs
}

// ListCaptionURIs returns PathwayClone's RenditionURIs for a variant of that pathway.
func (v *Variant) ListCaptionURIs() map[string]string {
	if v.Rung.CaptionLanguage == "" {
		return nil
	}
	return map[string]string{CaptionsName: v.formatCaptionsURI()}
}
