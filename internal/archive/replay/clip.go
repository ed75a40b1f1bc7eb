package replay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"net/http"
	"strings"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/transport/httpserver"
)

// A clip is a fragmented MP4 file: one init section, a segment index, and one fragment for each group of pictures, on one time line
// from 0. A fragment is padded to a size that the recording's index gives, so the file has a length, a version and byte ranges
// before any media is read.

const (
	// layoutVersion must change whenever the same segments give other bytes.
	layoutVersion = 2
	// maxCheckpointCount bounds a clip's memory, and its segment index.
	maxCheckpointCount = 16384
	// maxFragmentSegmentCount ends a fragment although no segment starts with a keyframe.
	maxFragmentSegmentCount = 2 * maxKeyframeDistance
	// maxTimeError, in ticks, is the largest step between two segments that a clip keeps, such as that after a padded segment.
	maxTimeError = media.Timescale / 10
	// sampleFieldRate, in bytes per second, is reserved for the fields of samples that parts omit. A picture gains at most
	// 8 bytes, and each joined part frees at least 100.
	sampleFieldRate = 512
)

var digestTable = crc64.MakeTable(crc64.ECMA)

// clip is the layout of one file. It is immutable once planClip has returned it.
type clip struct {
	segmentRange
	rung media.Rung
	// initSection is the file's. With hasSeveralFormats, each keyframe that starts a segment carries its parameter sets.
	initSection       []byte
	hasSeveralFormats bool
	// formats has the init sections of the segments as keys.
	formats map[string]media.Format
	// placeholder is nil if gaps have no picture. silentFrame is zero if the file has no audio, or a format without silence.
	placeholder *fmp4.Placeholder
	silentFrame media.Frame
	// startDate is that of the first segment. A later one can have an earlier date.
	startDate time.Time
	// head precedes the first fragment.
	head []byte
	// checkpoints are the starts of the fragments, and then the end of the file.
	checkpoints []clipCursor
}

// clipCursor is a position between two segments of a clip.
type clipCursor struct {
	number uint64
	// offset counts bytes from the end of the head.
	offset int
	// time is the clip's time there, and timeOffset that minus the media time of the previous segment's end. Both are in ticks.
	time, timeOffset int64
	// audioStartTime is that of the last cut, or the end of the last silence. A segment can have audio from before it.
	audioStartTime int64
	// digest identifies the content of the preceding segments, wherever the store has it.
	digest uint64
}

// clipPiece is one segment of a clip.
type clipPiece struct {
	source
	segment *archive.Segment
	// gapChunks is the placeholder of a gap, and silentFrames the audio of a segment that has none.
	gapChunks    [][]byte
	silentFrames []media.Frame
	// parameterSets precedes the first picture.
	parameterSets              []byte
	timeOffset, audioStartTime int64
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

type clipKey struct {
	stateKey
	segmentRange
	rung string
}

// planClip returns the layout of the requested file, and the state of the recording that it is from.
func (s *Service) planClip(ctx context.Context, recording *archive.Recording, request *request) (*archive.Recording, *clip, error) {
	rung, err := findRung(recording, cmp.Or(request.rung, recording.Ladder[len(recording.Ladder)-1].Name))
	if err != nil {
		return nil, nil, err
	}
	recording, selected, err := s.selectClipRange(ctx, recording, request)
	if err != nil {
		return nil, nil, err
	}
	file, err := loadCached(ctx, s.states, clipKey{getStateKey(recording), selected, rung.Name}, func(ctx context.Context) (*clip, int, error) {
		const checkpointSize = 64
		file := &clip{segmentRange: selected, rung: rung, formats: map[string]media.Format{}}
		if err := file.selectFormat(ctx, recording); err != nil {
			return nil, 0, err
		}
		if file.placeholder, _ = s.loadPlaceholder(ctx, file.initSection); ctx.Err() != nil { // Without one, a gap keeps the previous picture.
			return nil, 0, ctx.Err()
		}
		err := file.planLayout(ctx, recording)
		return file, len(file.head) + checkpointSize*len(file.checkpoints), err
	})
	return recording, file, err
}

func (s *Service) startClip(ctx context.Context, recording *archive.Recording, request *request) (reply, error) {
	recording, file, err := s.planClip(ctx, recording, request)
	if err == nil && !file.isExpectedBy(request) {
		// The client's version can be from a newer state than this node's.
		s.states.expireEntry(recording.ID, pollInterval)
		if recording, err = s.readRecording(ctx, recording.ID); err == nil {
			recording, file, err = s.planClip(ctx, recording, request)
		}
	}
	if err != nil {
		return reply{}, err
	}
	response, start, end := file.buildResponse(request)
	if start == end {
		return reply{response: response}, nil
	}
	reader := &clipReader{clip: file, service: s, recording: recording, start: start - len(file.head), end: end - len(file.head)}
	return reply{response, reader.readChunk}, nil
}

// selectFormat takes the first init section that has audio, or else the first one. Only the video's parameter sets can change within a file.
func (c *clip) selectFormat(ctx context.Context, recording *archive.Recording) error {
	var selected media.Format
	var dates dateSpan
	for segment, err := range recording.Segments(ctx, c.firstNumber, c.endNumber) {
		if err != nil {
			return err
		}
		if dates.addSegment(segment); segment.Number == c.firstNumber {
			c.startDate = segment.Date
		}
		current := selectSource(segment, c.rung)
		if _, isKnown := c.formats[string(current.initSection)]; isKnown || current.extent.Size == 0 {
			continue
		}
		format, err := fmp4.ReadFormat(current.initSection)
		if err != nil {
			return err
		}
		if c.hasSeveralFormats = c.initSection != nil; c.hasSeveralFormats && !canShareFile(selected, format) {
			return newRefusal(http.StatusConflict, "the audio format or the rotation changes at %s, which one MP4 file cannot hold: "+
				"request a clip on each side of that date, or index.m3u8", formatDate(segment.Date))
		}
		if c.initSection == nil || format.HasAudio() && !selected.HasAudio() {
			selected, c.initSection = format, current.initSection
		}
		c.formats[string(current.initSection)] = format
	}
	if c.initSection == nil {
		return newRefusal(http.StatusNotFound, "the recording has only a gap from %s to %s", formatDate(dates.startDate), formatDate(dates.endDate))
	}
	c.silentFrame = aac.BuildSilentFrame(selected.AudioConfig)
	return nil
}

func canShareFile(a, b media.Format) bool {
	return a.Video[0].QuarterTurnCount == b.Video[0].QuarterTurnCount && (!a.HasAudio() || !b.HasAudio() || bytes.Equal(a.AudioConfig, b.AudioConfig))
}

// planLayout sets head and checkpoints.
func (c *clip) planLayout(ctx context.Context, recording *archive.Recording) error {
	cursor, interval := clipCursor{number: c.firstNumber, digest: layoutVersion}, (c.endNumber-c.firstNumber)/maxCheckpointCount+1
	c.checkpoints = []clipCursor{cursor}
	// A subsegment starts with its first picture, which can be up to maxTimeError from the previous segment's end.
	startTimes := []int64{0}
	for segment, err := range recording.Segments(ctx, c.firstNumber, c.endNumber) {
		if err != nil {
			return err
		}
		start := cursor
		piece := c.advanceCursor(&cursor, segment)
		distance, startTime := start.number-c.checkpoints[len(c.checkpoints)-1].number, segment.MediaTime+piece.timeOffset
		isDue := piece.startsWithKeyframe() && distance >= interval || distance >= maxFragmentSegmentCount
		if isDue && start.offset > 0 && cursor.offset > start.offset && startTime > startTimes[len(startTimes)-1] {
			c.checkpoints, startTimes = append(c.checkpoints, start), append(startTimes, startTime)
		}
	}
	subsegments := make([]fmp4.Subsegment, len(c.checkpoints))
	c.checkpoints, startTimes = append(c.checkpoints, cursor), append(startTimes, max(cursor.time, startTimes[len(startTimes)-1]))
	for index := range subsegments {
		subsegments[index] = fmp4.Subsegment{Size: c.checkpoints[index+1].offset - c.checkpoints[index].offset, Duration: startTimes[index+1] - startTimes[index]}
	}
	c.head = fmp4.AppendSegmentIndex(fmp4.DeclareDuration(c.initSection, cursor.time), subsegments)
	return nil
}

func (p *clipPiece) startsWithKeyframe() bool { return p.extent.IsIndependent || p.gapChunks != nil }

// advanceCursor returns the piece for the segment at cursor, and moves the cursor behind it.
func (c *clip) advanceCursor(cursor *clipCursor, segment *archive.Segment) clipPiece {
	if step := segment.MediaTime + cursor.timeOffset - cursor.time; max(step, -step) > maxTimeError || cursor.number == c.firstNumber {
		cursor.timeOffset, cursor.audioStartTime = cursor.time-segment.MediaTime, cursor.time
	}
	piece := clipPiece{source: selectSource(segment, c.rung), segment: segment, timeOffset: cursor.timeOffset, audioStartTime: cursor.audioStartTime}
	size, endTime := piece.extent.Size, segment.MediaTime+segment.Duration
	if size == 0 {
		if piece.initSection = c.initSection; c.placeholder != nil {
			piece.gapChunks = listGapChunks(c.placeholder, segment)
		}
		for _, chunk := range piece.gapChunks {
			size += len(chunk)
		}
	}
	format, isKnown := c.formats[string(piece.initSection)]
	if c.hasSeveralFormats && isKnown && piece.startsWithKeyframe() {
		piece.parameterSets = fmp4.ReadParameterSets(format)
	}
	if !format.HasAudio() {
		piece.silentFrames = fmp4.ListSilentFrames(c.silentFrame, segment.MediaTime, endTime)
	}
	if piece.silentFrames != nil {
		silence := fmp4.Fragment{Audio: piece.silentFrames}
		_, silenceSize := silence.AppendSlices(nil)
		size += silenceSize
	}
	if size > 0 {
		size += len(piece.parameterSets) + int(sampleFieldRate*segment.Duration/media.Timescale)
	}
	cursor.number, cursor.offset, cursor.time = segment.Number+1, cursor.offset+size, endTime+cursor.timeOffset
	if piece.gapChunks != nil || piece.silentFrames != nil {
		cursor.audioStartTime = cursor.time
	}
	var identity []byte
	for _, field := range []int64{int64(segment.Number), segment.MediaTime, segment.Duration, int64(size), int64(piece.extent.Checksum), int64(media.Checksum(piece.initSection))} {
		identity = binary.BigEndian.AppendUint64(identity, uint64(field))
	}
	cursor.digest = crc64.Update(cursor.digest, digestTable, identity)
	return piece
}

func (c *clip) getEnd() clipCursor { return c.checkpoints[len(c.checkpoints)-1] }

// formatVersion returns what identifies the file's bytes, in its ETag and in the URL that a router redirects to.
func (c *clip) formatVersion() string { return fmt.Sprintf("%016x", c.getEnd().digest) }

func (c *clip) formatEntityTag() string { return `"` + c.formatVersion() + `"` }

// isExpectedBy reports whether the request's range can refer to this file. If-Range (RFC 9110 section 13.1.5) takes precedence
// over the URL, under which a client may have received a newer file.
func (c *clip) isExpectedBy(request *request) bool {
	if request.IfRange != "" {
		return request.IfRange == c.formatEntityTag()
	}
	return request.version == "" || request.version == c.formatVersion()
}

// buildResponse returns the response without its body, which is the bytes of the file from start to end.
func (c *clip) buildResponse(request *request) (_ *httpserver.Response, start, end int) {
	size := len(c.head) + c.getEnd().offset
	status, fields := http.StatusOK, buildFields(mediaType, finalLifetime,
		httpserver.Field{Name: "Accept-Ranges", Value: "bytes"},
		httpserver.Field{Name: "ETag", Value: c.formatEntityTag()},
		httpserver.Field{Name: "Vaselka-Start-Date", Value: formatDate(c.startDate)},
		httpserver.Field{Name: "Access-Control-Expose-Headers", Value: "Vaselka-Start-Date"})
	start, end, isRange := httpserver.ParseRange(request.Range, size)
	switch {
	case isRange && start > 0 && !c.isExpectedBy(request) && (request.IsMediaLibrary || strings.HasPrefix(request.UserAgent, "Wget/")):
		// Given a whole file, Wget would append its remainder to the other version, and libavformat would take its start for the range.
		return frontend.NewError(http.StatusPreconditionFailed, fmt.Sprintf("Range is %.40q, but may refer to another version of the clip: download it from its start", request.Range)), 0, 0
	case !isRange || !c.isExpectedBy(request):
		start, end = 0, size
	case start >= end:
		return frontend.NewError(http.StatusRequestedRangeNotSatisfiable, fmt.Sprintf("Range is %.40q, expected a start below %d", request.Range, size),
			httpserver.Field{Name: "Content-Range", Value: fmt.Sprint("bytes */", size)}), 0, 0
	default:
		status, fields = http.StatusPartialContent, append(fields, httpserver.Field{Name: "Content-Range", Value: fmt.Sprintf("bytes %d-%d/%d", start, end-1, size)})
	}
	head := httpserver.NewHead(status, fields)
	if request.IsHead {
		return head.NewBodilessResponse(end - start), 0, 0
	}
	return head.NewLongResponse(end - start), start, end
}
