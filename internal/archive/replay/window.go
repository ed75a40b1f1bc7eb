package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

// The browser player and the watch page read these two resources in place of a playlist, whose size grows with the show.
// Dates are in Unix milliseconds. web/player/replay/recording.ts has the same types.

const (
	// A window ends at a multiple of windowLength, so that caches share the later windows of all viewers.
	windowLength = 60
	// soldOutMargin covers the time for which a player displays a cue after its end.
	soldOutMargin = 5 * time.Second
)

// overview is recording.json, which has what a seek bar shows.
type overview struct {
	StartDate int64 `json:"startDate"`
	EndDate   int64 `json:"endDate"`
	IsEnded   bool  `json:"isEnded"`
	// Markers has the first revision of each cue.
	Markers []marker `json:"markers"`
}

type marker struct {
	Date  int64  `json:"date"`
	Title string `json:"title"`
}

// window is segments.json, which has what a player needs for about a minute of media.
type window struct {
	// Segments includes gaps, which have no media on any rung.
	Segments []windowSegment `json:"segments"`
	Formats  [][]windowRung  `json:"formats"`
	Cues     []windowCue     `json:"cues"`
	// NextNumber starts the next window. IsLast reports that the broadcast has ended before it.
	NextNumber uint64 `json:"nextNumber"`
	IsLast     bool   `json:"isLast"`
}

type windowSegment struct {
	Number               uint64  `json:"number"`
	Name                 string  `json:"name"`
	Date                 int64   `json:"date"`
	DurationMs           float64 `json:"durationMs"`
	FollowsDiscontinuity bool    `json:"followsDiscontinuity,omitempty"`
	IsDependent          bool    `json:"isDependent,omitempty"`
	// Sizes is parallel to the element of window.Formats at FormatIndex.
	FormatIndex int   `json:"formatIndex"`
	Sizes       []int `json:"sizes"`
}

type windowRung struct {
	Name    string `json:"name"`
	Bitrate int    `json:"bitrate"`
	Codecs  string `json:"codecs"`
	// InitSection saves a seek one request.
	InitSection []byte `json:"initSection"`
}

func (r windowRung) isEqual(other windowRung) bool {
	return r.Name == other.Name && r.Bitrate == other.Bitrate && bytes.Equal(r.InitSection, other.InitSection)
}

type windowCue struct {
	ID             string            `json:"id"`
	FirstStartDate int64             `json:"firstStartDate"`
	StartDate      int64             `json:"startDate"`
	PlannedEndDate int64             `json:"plannedEndDate"`
	EndDate        int64             `json:"endDate"`
	EndReason      string            `json:"endReason"`
	Attributes     map[string]string `json:"attributes"`
}

type documentKey struct {
	stateKey
	kind        resourceKind
	firstNumber uint64
	acceptsGzip bool
}

func encodeDocument(document any, isFinal, acceptsGzip bool) ([]httpserver.Field, []byte, error) {
	text, err := json.Marshal(document)
	fields := buildFields("application/json", selectLifetime(isFinal), httpserver.Field{Name: "X-Content-Type-Options", Value: "nosniff"})
	fields, body := encodeText(fields, text, acceptsGzip)
	return fields, body, err
}

func (s *Service) loadOverview(ctx context.Context, recording *archive.Recording, request *request) (*httpserver.Response, error) {
	return s.loadResponse(ctx, documentKey{getStateKey(recording), kindOverview, 0, request.AcceptsGzip}, func(ctx context.Context) ([]httpserver.Field, []byte, error) {
		first, err := recording.FindSegment(ctx, recording.FirstNumber)
		if err != nil {
			return nil, nil, err
		}
		cues, err := s.listCues(ctx, recording)
		if err != nil {
			return nil, nil, err
		}
		endDate, err := findPlayableEnd(ctx, recording)
		if err != nil {
			return nil, nil, err
		}
		document := overview{first.Date.UnixMilli(), endDate.UnixMilli(), recording.IsEnded, []marker{}}
		for _, cue := range cues {
			if cue.Revision <= 1 && cue.StartDate.UnixMilli() >= document.StartDate && cue.StartDate.Before(endDate) {
				title := cue.ID
				if index := slices.IndexFunc(cue.Attributes, func(attribute media.CueAttribute) bool { return attribute.Name == "TITLE" }); index >= 0 {
					title = cue.Attributes[index].Value
				}
				document.Markers = append(document.Markers, marker{cue.StartDate.UnixMilli(), title})
			}
		}
		return encodeDocument(document, recording.IsEnded, request.AcceptsGzip)
	})
}

func findPlayableEnd(ctx context.Context, recording *archive.Recording) (time.Time, error) {
	if !recording.IsEnded {
		return recording.EndDate, nil
	}
	return findMediaEnd(ctx, recording, recording.FirstNumber, recording.GetEndNumber())
}

// findWindowStart returns the number of a window's first segment, which is the end of the recording for a later date.
func findWindowStart(ctx context.Context, recording *archive.Recording, request *request) (uint64, error) {
	if request.date.IsZero() {
		return min(max(request.number, recording.FirstNumber), recording.GetEndNumber()), nil
	}
	firstNumber, endNumber, err := recording.FindNumbers(ctx, request.date, time.Time{})
	if err != nil || firstNumber == endNumber {
		return recording.GetEndNumber(), err
	}
	return findKeyframeSegment(ctx, recording, firstNumber)
}

func (s *Service) loadWindow(ctx context.Context, recording *archive.Recording, request *request) (*httpserver.Response, error) {
	firstNumber, err := findWindowStart(ctx, recording, request)
	if err != nil {
		return nil, err
	}
	if !recording.IsEnded && request.number > recording.GetEndNumber() {
		return nil, errNotRecordedYet
	}
	return s.loadResponse(ctx, documentKey{getStateKey(recording), kindWindow, firstNumber, request.AcceptsGzip}, func(ctx context.Context) ([]httpserver.Field, []byte, error) {
		endNumber := min((firstNumber+windowLength*3/2)/windowLength*windowLength, recording.GetEndNumber())
		document, dates, err := buildWindow(ctx, recording, firstNumber, endNumber)
		if err != nil {
			return nil, nil, err
		}
		hasFrames := func(cue *media.Cue) bool { return !cue.IsSuperseded() || cue.EndDate.After(cue.StartDate) }
		cues, err := recording.SelectCues(ctx, dates.startDate.Add(-soldOutMargin), dates.endDate, hasFrames)
		if err != nil {
			return nil, nil, err
		}
		for _, cue := range cues {
			document.Cues = append(document.Cues, convertCue(cue))
		}
		return encodeDocument(document, recording.IsEnded || endNumber < recording.GetEndNumber(), request.AcceptsGzip)
	})
}

func buildWindow(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64) (document window, dates dateSpan, _ error) {
	document = window{[]windowSegment{}, [][]windowRung{}, []windowCue{}, endNumber, recording.IsEnded && endNumber == recording.GetEndNumber()}
	var previous *archive.Segment
	for segment, err := range recording.Segments(ctx, max(firstNumber, recording.FirstNumber+1)-1, endNumber) {
		if err != nil {
			return window{}, dateSpan{}, err
		}
		if segment.Number >= firstNumber {
			document.addSegment(segment, previous)
			dates.addSegment(segment)
		}
		previous = segment
	}
	return document, dates, nil
}

// addSegment takes nil as the previous segment of the recording's first.
func (w *window) addSegment(segment, previous *archive.Segment) {
	ladder := segment.Format.Ladder
	rungs, sizes := make([]windowRung, len(ladder)), make([]int, len(ladder))
	for index, rung := range ladder {
		rungs[index], sizes[index] = windowRung{rung.Name, rung.Bitrate, rung.Codecs, segment.FindInitSection(rung.Name)}, segment.FindExtent(rung.Name).Size
	}
	formatIndex := slices.IndexFunc(w.Formats, func(known []windowRung) bool { return slices.EqualFunc(known, rungs, windowRung.isEqual) })
	if formatIndex < 0 {
		formatIndex, w.Formats = len(w.Formats), append(w.Formats, rungs)
	}
	w.Segments = append(w.Segments, windowSegment{
		Number: segment.Number, Name: string(getSegmentName(segment).appendText(nil)), Date: segment.Date.UnixMilli(), DurationMs: float64(media.TicksToDuration(segment.Duration).Microseconds()) / 1000,
		FollowsDiscontinuity: previous != nil && segment.FollowsDiscontinuity(previous), IsDependent: !isAccessPoint(segment),
		FormatIndex: formatIndex, Sizes: sizes,
	})
}

func convertCue(cue media.Cue) windowCue {
	attributes := map[string]string{}
	for _, attribute := range cue.Attributes {
		attributes[strings.ToLower(attribute.Name)] = attribute.Value
	}
	return windowCue{
		ID: cue.ID, FirstStartDate: cue.FirstStartDate().UnixMilli(), StartDate: cue.StartDate.UnixMilli(), PlannedEndDate: cue.PlannedEndDate().UnixMilli(),
		EndDate: cue.EffectiveEndDate().UnixMilli(), EndReason: cue.EndReason, Attributes: attributes,
	}
}
