package replayaudit

import (
	"context"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"vaselka/internal/lab/check/m3u8"
	"vaselka/internal/node/launcher"
)

// fetchCaptions returns the first line of each WebVTT cue of a replay. A cue that spans segments is in each of them, and counts once.
// endsWithCaption reports that the last segment has one.
func fetchCaptions(ctx context.Context, baseURL string) (texts []string, endsWithCaption bool, err error) {
	location, err := url.Parse(baseURL + "index.m3u8")
	if err != nil {
		return nil, false, err
	}
	playlist, err := fetchPlaylist(ctx, location)
	if err != nil || playlist.SubtitlesURI == "" {
		return nil, false, err
	}
	if location, err = location.Parse(playlist.SubtitlesURI); err != nil {
		return nil, false, err
	}
	if playlist, err = fetchPlaylist(ctx, location); err != nil {
		return nil, false, err
	}
	var previous []string
	for _, segment := range playlist.Segments {
		segmentURL, err := location.Parse(segment.URI)
		if err != nil {
			return nil, false, err
		}
		data, err := launcher.FetchBody(ctx, http.DefaultClient, segmentURL.String())
		if err != nil {
			return nil, false, err
		}
		var current []string
		for lines, index := strings.Split(string(data), "\n"), 1; index < len(lines); index++ {
			if !strings.Contains(lines[index-1], "-->") {
				continue
			}
			if text := lines[index]; slices.Contains(current, text) || !slices.Contains(previous, text) {
				texts = append(texts, text)
			}
			current = append(current, lines[index])
		}
		previous = current
	}
	return texts, len(previous) > 0, nil
}

// trimCaptionBackground returns segments without their final unmarked gaps, if a caption is on the last one. That gray picture is neither
// media nor a mark. Any other unmarked gap is audited as media.
func trimCaptionBackground(segments []m3u8.Segment, endsWithCaption bool) []m3u8.Segment {
	for endsWithCaption && len(segments) > 0 {
		if last := segments[len(segments)-1]; last.IsGap || !strings.Contains(path.Base(last.URI), "gap-") {
			break
		}
		segments = segments[:len(segments)-1]
	}
	return segments
}
