package replayaudit

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"vaselka/internal/node/launcher"
)

// fetchCaptions returns the first line of each WebVTT cue of a replay. A cue that spans segments is in each of them, and counts once.
func fetchCaptions(ctx context.Context, baseURL string) (texts []string, err error) {
	location, err := url.Parse(baseURL + "index.m3u8")
	if err != nil {
		return nil, err
	}
	playlist, err := fetchPlaylist(ctx, location)
	if err != nil || playlist.SubtitlesURI == "" {
		return nil, err
	}
	if location, err = location.Parse(playlist.SubtitlesURI); err != nil {
		return nil, err
	}
	if playlist, err = fetchPlaylist(ctx, location); err != nil {
		return nil, err
	}
	var previous []string
	for _, segment := range playlist.Segments {
		segmentURL, err := location.Parse(segment.URI)
		if err != nil {
			return nil, err
		}
		data, err := launcher.FetchBody(ctx, http.DefaultClient, segmentURL.String())
		if err != nil {
			return nil, err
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
	return texts, nil
}
