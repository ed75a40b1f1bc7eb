package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/transport/httpserver"
)

// A clip is a fragmented MP4 file: one init section, a segment index, and the recorded fragments on one time line from 0.
// The recording's index gives the size of every piece, so the file has a length and byte ranges before any media is read.

const (
	// maxCheckpointCount bounds a clip's memory, and its segment index.
	maxCheckpointCount = 2048
	// maxTimeError, in ticks, is the largest step between two segments that a clip keeps, such as that after a padded segment.
	maxTimeError = media.Timescale / 10
	// A chunk of the body ends at chunkSize bytes or after maxChunkSegmentCount reads.
	chunkSize            = 512 << 10
	maxChunkSegmentCount = 4
	// sequenceNumberStep exceeds the number of fragments in a segment.
	sequenceNumberStep = 1 << 10
)

// clip is the layout of one file.
type clip struct {
	service   *Service
	recording *archive.Recording
	segmentRange
	rung media.Rung
	// initSection is the file's. With hasSeveralFormats, each keyframe that starts a segment carries its parameter sets.
	initSection       []byte
	hasSeveralFormats bool
	// placeholder is nil if gaps have no picture.
	placeholder *fmp4.Placeholder
	dates       dateSpan
	// head precedes the first fragment.
	head []byte
	// checkpoints are the starts of the subsegments, and then the end of the file.
	checkpoints []clipCursor

	// parameterSets belongs to parsedSection, the init section that was used last.
	parsedSection, parameterSets []byte
}

// clipCursor is a position between two segments of a clip.
type clipCursor struct {
	number uint64
	// offset counts bytes from the end of the head.
	offset int
	// time is the clip's time there, and timeOffset that minus the media time of the previous segment's end. Both are in ticks.
	time, timeOffset int64
}

// clipPiece is one segment of a clip.
type clipPiece struct {
	source
	// gapChunks is the placeholder of a gap.
	gapChunks [][]byte
	splice    fmp4.Splice
	size      int
}

// selectClipRange returns the segments of a clip, once all of them are recorded.
func (s *Service) selectClipRange(ctx context.Context, recording *archive.Recording, request *request) (*archive.Recording, segmentRange, error) {
	recording, startDate, endDate, err := s.waitForSelection(ctx, recording, request, true)
	if err == nil && endDate.IsZero() && !recording.IsEnded {
		err = newRefusal(http.StatusConflict, "end_date is missing, and the broadcast has not ended: the recording ends at %s so far", formatDate(recording.EndDate))
	}
	if err != nil {
		return nil, segmentRange{}, err
	}
	selected, err := findRange(ctx, recording, startDate, endDate)
	if err == nil && endDate.IsZero() {
		selected.endNumber, err = trimFinalGaps(ctx, recording, selected.firstNumber, selected.endNumber)
	}
	if err != nil {
		return nil, segmentRange{}, err
	}
	first, err := recording.FindSegment(ctx, selected.firstNumber)
	if err != nil {
		return nil, segmentRange{}, err
	}
	// The limit allows for the extension to whole segments.
	if duration := cmp.Or(endDate, recording.EndDate).Sub(first.Date); min(duration, recording.EndDate.Sub(first.Date)) > maxClipDuration+time.Minute {
		err = newRefusal(http.StatusBadRequest, "the clip would last %v, expected at most %.0f hours: set start_date and end_date", duration.Round(time.Second), maxClipDuration.Hours())
	}
	return recording, selected, err
}

func (s *Service) startClip(ctx context.Context, recording *archive.Recording, request *request) (reply, error) {
	rung, err := findRung(recording, cmp.Or(request.rung, recording.Ladder[len(recording.Ladder)-1].Name))
	if err != nil {
		return reply{}, err
	}
	file := &clip{service: s, rung: rung}
	if file.recording, file.segmentRange, err = s.selectClipRange(ctx, recording, request); err != nil {
		return reply{}, err
	}
	if err := file.selectFormat(ctx); err != nil {
		return reply{}, err
	}
	if err := file.planLayout(ctx); err != nil {
		return reply{}, err
	}
	return file.buildReply(request), nil
}

// selectFormat takes the first init section that has audio, or else the first one. Only the video's parameter sets can change within a file.
func (c *clip) selectFormat(ctx context.Context) error {
	var selected media.Format
	var previousSection []byte
	for segment, err := range c.recording.Segments(ctx, c.firstNumber, c.endNumber) {
		if err != nil {
			return err
		}
		c.dates.addSegment(segment)
		current := selectSource(segment, c.rung)
		if current.extent.Size == 0 || bytes.Equal(current.initSection, previousSection) {
			continue
		}
		format, err := fmp4.ReadFormat(current.initSection)
		if err != nil {
			return err
		}
		if c.hasSeveralFormats = previousSection != nil; c.hasSeveralFormats && !canShareFile(selected, format) {
			return newRefusal(http.StatusConflict, "the audio format or the rotation changes at %s, which one MP4 file cannot hold: "+
				"request a clip on each side of that date, or index.m3u8", formatDate(segment.Date))
		}
		if previousSection == nil || format.HasAudio() && !selected.HasAudio() {
			selected, c.initSection = format, current.initSection
		}
		previousSection = current.initSection
	}
	if c.initSection == nil {
		return newRefusal(http.StatusNotFound, "the recording has only a gap from %s to %s", formatDate(c.dates.startDate), formatDate(c.dates.endDate))
	}
	c.placeholder, _ = c.service.loadPlaceholder(ctx, c.initSection) // Without one, a gap keeps the previous picture.
	return ctx.Err()
}

func canShareFile(a, b media.Format) bool {
	return a.Video[0].QuarterTurnCount == b.Video[0].QuarterTurnCount && (!a.HasAudio() || !b.HasAudio() || bytes.Equal(a.AudioConfig, b.AudioConfig))
}

// planLayout sets head and checkpoints.
func (c *clip) planLayout(ctx context.Context) error {
	cursor, interval := clipCursor{number: c.firstNumber}, (c.endNumber-c.firstNumber)/maxCheckpointCount+1
	for segment, err := range c.recording.Segments(ctx, c.firstNumber, c.endNumber) {
		if err != nil {
			return err
		}
		start := cursor
		piece, err := c.advanceCursor(&cursor, segment)
		if err != nil {
			return err
		}
		startsWithKeyframe := piece.extent.IsIndependent || piece.gapChunks != nil
		if count := len(c.checkpoints); count == 0 || startsWithKeyframe && start.number >= c.checkpoints[count-1].number+interval && start.offset > 0 {
			c.checkpoints = append(c.checkpoints, start)
		}
	}
	subsegments := make([]fmp4.Subsegment, len(c.checkpoints))
	c.checkpoints = append(c.checkpoints, cursor)
	for index := range subsegments {
		start, end := c.checkpoints[index], c.checkpoints[index+1]
		subsegments[index] = fmp4.Subsegment{Size: end.offset - start.offset, Duration: end.time - start.time}
	}
	c.head = fmp4.AppendSegmentIndex(slices.Clone(c.initSection), subsegments)
	return nil
}

// advanceCursor returns the piece for the segment at cursor, and moves the cursor behind it.
func (c *clip) advanceCursor(cursor *clipCursor, segment *archive.Segment) (clipPiece, error) {
	if step := segment.MediaTime + cursor.timeOffset - cursor.time; max(step, -step) > maxTimeError || cursor.number == c.firstNumber {
		cursor.timeOffset = cursor.time - segment.MediaTime
	}
	piece := clipPiece{
		source: selectSource(segment, c.rung),
		splice: fmp4.Splice{TimeOffset: cursor.timeOffset, FirstSequenceNumber: 1 + uint32(segment.Number-c.firstNumber)*sequenceNumberStep},
	}
	if piece.size = piece.extent.Size; piece.size == 0 && c.placeholder != nil {
		piece.initSection, piece.gapChunks = c.initSection, listGapChunks(c.placeholder, segment)
		for _, chunk := range piece.gapChunks {
			piece.size += len(chunk)
		}
	}
	if c.hasSeveralFormats && (piece.extent.IsIndependent || piece.gapChunks != nil) {
		if !bytes.Equal(piece.initSection, c.parsedSection) {
			format, err := fmp4.ReadFormat(piece.initSection)
			if err != nil {
				return clipPiece{}, err
			}
			c.parsedSection, c.parameterSets = piece.initSection, fmp4.ReadParameterSets(format)
		}
		piece.splice.ParameterSets, piece.size = c.parameterSets, piece.size+len(c.parameterSets)
	}
	cursor.number, cursor.offset, cursor.time = segment.Number+1, cursor.offset+piece.size, segment.MediaTime+segment.Duration+cursor.timeOffset
	return piece, nil
}

func (c *clip) buildReply(request *request) reply {
	size := len(c.head) + c.checkpoints[len(c.checkpoints)-1].offset
	status, fields := http.StatusOK, buildFields(mediaType, finalLifetime,
		httpserver.Field{Name: "Accept-Ranges", Value: "bytes"},
		httpserver.Field{Name: "ETag", Value: fmt.Sprintf(`"%x-%x-%08x"`, c.firstNumber, size, media.Checksum(c.head))},
		httpserver.Field{Name: "Vaselka-Start-Date", Value: formatDate(c.dates.startDate)},
		httpserver.Field{Name: "Access-Control-Expose-Headers", Value: "Vaselka-Start-Date"})
	start, end, isRange := httpserver.ParseRange(request.Range, size)
	switch {
	case !isRange:
		start, end = 0, size
	case start >= end:
		return reply{response: frontend.NewError(http.StatusRequestedRangeNotSatisfiable,
			fmt.Sprintf("Range is %.40q, expected a start below %d", request.Range, size), httpserver.Field{Name: "Content-Range", Value: fmt.Sprint("bytes */", size)})}
	default:
		status, fields = http.StatusPartialContent, append(fields, httpserver.Field{Name: "Content-Range", Value: fmt.Sprintf("bytes %d-%d/%d", start, end-1, size)})
	}
	head := httpserver.NewHead(status, fields)
	if request.IsHead {
		return reply{response: head.NewBodilessResponse(end - start)}
	}
	reader := &clipReader{clip: c, start: start - len(c.head), end: end - len(c.head)}
	nextIndex := sort.Search(len(c.checkpoints), func(index int) bool { return c.checkpoints[index].offset > reader.start })
	reader.cursor = c.checkpoints[max(nextIndex-1, 0)]
	return reply{head.NewLongResponse(end - start), reader.readChunk}
}

// clipReader produces the bytes of a clip from start to end, which count as clipCursor.offset does.
type clipReader struct {
	*clip
	cursor     clipCursor
	start, end int
}

func (r *clipReader) readChunk(ctx context.Context) (chunk []byte, isLast bool, _ error) {
	if r.start < 0 {
		chunk = r.takeRange(r.head, -len(r.head))
	}
	for readCount := 0; r.start < r.end && len(chunk) < chunkSize && readCount < maxChunkSegmentCount; {
		segment, err := r.recording.FindSegment(ctx, r.cursor.number)
		if err != nil {
			return nil, false, err
		}
		offset := r.cursor.offset
		piece, err := r.advanceCursor(&r.cursor, segment)
		if err != nil {
			return nil, false, err
		}
		if r.cursor.offset <= r.start {
			continue
		}
		data, err := r.buildPiece(ctx, segment, piece)
		if err != nil {
			return nil, false, err
		}
		if data, readCount = r.takeRange(data, offset), readCount+1; piece.extent.Size > 0 {
			r.service.usage.addSegment(r.recording.ID.ChannelID, segment, len(data), piece.size, time.Now())
		}
		if chunk == nil {
			chunk = data
		} else {
			chunk = append(chunk, data...)
		}
	}
	return chunk, r.start == r.end, nil
}

// takeRange returns the part of data, which is at offset, that is still to be sent.
func (r *clipReader) takeRange(data []byte, offset int) []byte {
	data = slices.Clip(data[r.start-offset : min(r.end-offset, len(data))])
	r.start += len(data)
	return data
}

func (c *clip) buildPiece(ctx context.Context, segment *archive.Segment, piece clipPiece) (data []byte, err error) {
	if data = slices.Concat(piece.gapChunks...); piece.extent.Size > 0 {
		data, err = c.readSegment(ctx, segment, piece.source)
	}
	if err != nil {
		return nil, err
	}
	return piece.splice.RewriteSegment(data)
}

// readSegment bypasses the cache for a clip of over a quarter of its size, which would fill it and evict what other viewers play.
func (c *clip) readSegment(ctx context.Context, segment *archive.Segment, selected source) ([]byte, error) {
	if size := c.checkpoints[len(c.checkpoints)-1].offset; size > c.service.responses.maxSize/4 {
		return c.service.archive.ReadMedia(ctx, c.recording.ID, selected.extent)
	}
	return c.service.readSegment(ctx, c.recording.ID, segment, selected)
}
