package replayaudit

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/check/m3u8"
	"vaselka/internal/node/launcher"
)

// finalCaption is the cue of a replay's last WebVTT segment that starts last.
type finalCaption struct {
	// firstSequence and lastSequence are the numbers of the first and the last segment that has the cue.
	firstSequence, lastSequence uint64
	startTime, endTime          time.Duration
}

// fetchCaptions returns the first line of each WebVTT cue of a replay. A cue that spans segments is in each of them, and counts once.
// final is nil unless the last segment has one.
func fetchCaptions(ctx context.Context, baseURL string) (texts []string, final *finalCaption, err error) {
	location, err := url.Parse(baseURL + "index.m3u8")
	if err != nil {
		return nil, nil, err
	}
	playlist, err := fetchPlaylist(ctx, location)
	if err != nil || playlist.SubtitlesURI == "" {
		return nil, nil, err
	}
	if location, err = location.Parse(playlist.SubtitlesURI); err != nil {
		return nil, nil, err
	}
	if playlist, err = fetchPlaylist(ctx, location); err != nil {
		return nil, nil, err
	}
	var previous []string
	firstSequences := map[string]uint64{} // By the line with a cue's times.
	for _, segment := range playlist.Segments {
		segmentURL, err := location.Parse(segment.URI)
		if err != nil {
			return nil, nil, err
		}
		data, err := launcher.FetchBody(ctx, http.DefaultClient, segmentURL.String())
		if err != nil {
			return nil, nil, err
		}
		var current []string
		final = nil
		for lines, index := strings.Split(string(data), "\n"), 1; index < len(lines); index++ {
			if !strings.Contains(lines[index-1], "-->") {
				continue
			}
			if text := lines[index]; slices.Contains(current, text) || !slices.Contains(previous, text) {
				texts = append(texts, text)
			}
			current = append(current, lines[index])
			timing := lines[index-1]
			if _, isKnown := firstSequences[timing]; !isKnown {
				firstSequences[timing] = segment.Sequence
			}
			startTime, endTime, err := parseCueTiming(timing)
			if err != nil {
				return nil, nil, fmt.Errorf("%v: %w", segmentURL, err)
			} else if final == nil || startTime > final.startTime {
				final = &finalCaption{firstSequences[timing], segment.Sequence, startTime, endTime}
			}
		}
		previous = current
	}
	return texts, final, nil
}

func parseCueTiming(line string) (startTime, endTime time.Duration, _ error) {
	var fields [2]struct{ hours, minutes, seconds, milliseconds time.Duration }
	start, end := &fields[0], &fields[1]
	if _, err := fmt.Sscanf(line, "%d:%d:%d.%d --> %d:%d:%d.%d",
		&start.hours, &start.minutes, &start.seconds, &start.milliseconds, &end.hours, &end.minutes, &end.seconds, &end.milliseconds); err != nil {
		return 0, 0, fmt.Errorf("a cue has the timing %q, expected HH:MM:SS.mmm --> HH:MM:SS.mmm", line)
	}
	var times [2]time.Duration
	for index, field := range fields {
		times[index] = field.hours*time.Hour + field.minutes*time.Minute + field.seconds*time.Second + field.milliseconds*time.Millisecond
	}
	return times[0], times[1], nil
}

// trimCaptionBackground returns segments without their final unmarked gaps, if those are needed for caption: it has started in the final
// gaps, and lasts into the last one. That gray picture is neither media nor a mark. Any other unmarked gap is audited as media.
func trimCaptionBackground(segments []m3u8.Segment, caption *finalCaption) []m3u8.Segment {
	isGapName := func(segment m3u8.Segment) bool { return strings.Contains(path.Base(segment.URI), "gap-") }
	if caption == nil || len(segments) == 0 || segments[len(segments)-1].Sequence != caption.lastSequence {
		return segments
	}
	var coveredDuration time.Duration
	for _, segment := range segments {
		if segment.Sequence >= caption.firstSequence && !segment.IsGap && !isGapName(segment) {
			return segments
		} else if segment.Sequence > caption.firstSequence && segment.Sequence < caption.lastSequence {
			coveredDuration += segment.Duration
		}
	}
	// WebVTT truncates times to milliseconds.
	if coveredDuration > caption.endTime-caption.startTime+time.Millisecond {
		return segments
	}
	for len(segments) > 0 && !segments[len(segments)-1].IsGap && isGapName(segments[len(segments)-1]) {
		segments = segments[:len(segments)-1]
	}
	return segments
}
