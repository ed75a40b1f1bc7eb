package replay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

const (
	// maxThumbnailSide bounds the width and the height, in pixels, unless the request names a rung.
	maxThumbnailSide = 480
	// A node runs at most maxDecoderCount processes, for which up to maxWaitingCount thumbnails wait.
	maxDecoderCount = 2
	maxWaitingCount = 32
	// decoderNiceness gives a process a tenth of a busy core. At 19, a thumbnail would take ten seconds there.
	decoderNiceness = 10
)

var (
	errTooManyThumbnails = refusal{frontend.NewRetryLater(frontend.ReasonOverloaded, "this edge has too many thumbnails to decode")}
	errNoDecoder         = newRefusal(http.StatusNotImplemented, "this edge cannot decode thumbnails, because it has no ffmpeg on its PATH")
)

// thumbnailKey names a picture by its presentation time.
type thumbnailKey struct {
	mediaKey
	presentationTime int64
	isScaled         bool
}

// findSegmentAt returns the segment that has media at the request's date, and the rung to decode.
func (s *Service) findSegmentAt(ctx context.Context, recording *archive.Recording, request *request) (*archive.Recording, *archive.Segment, media.Rung, error) {
	rung, err := findRung(recording, cmp.Or(request.rung, recording.Ladder[0].Name))
	if err == nil {
		recording, err = s.waitForDate(ctx, recording, request, request.date.Add(time.Microsecond))
	}
	if err != nil {
		return nil, nil, rung, err
	}
	// Dates are published to the millisecond, and have jitter, so a date can fall just outside of its segment.
	const dateTolerance = 50 * time.Millisecond
	firstNumber, endNumber, err := recording.FindNumbers(ctx, request.date.Add(-dateTolerance), request.date.Add(dateTolerance))
	if err != nil || firstNumber == endNumber {
		return nil, nil, rung, cmp.Or(err, describeEmptyRange(ctx, recording))
	}
	var found *archive.Segment
	for segment, err := range recording.Segments(ctx, firstNumber, endNumber) {
		if err != nil {
			return nil, nil, rung, err
		}
		isNear := segment.Date.Before(request.date.Add(dateTolerance)) && segment.GetEndDate().After(request.date.Add(-dateTolerance))
		if isNear && hasMedia(segment) && (found == nil || !segment.Date.Truncate(time.Millisecond).After(request.date)) {
			found = segment
		}
	}
	if found == nil {
		err = newRefusal(http.StatusNotFound, "date is %s, at which the recording has a gap", formatDate(request.date))
	}
	return recording, found, rung, err
}

func (s *Service) loadThumbnail(ctx context.Context, recording *archive.Recording, request *request) (*httpserver.Response, error) {
	recording, segment, rung, err := s.findSegmentAt(ctx, recording, request)
	if err != nil {
		return nil, err
	}
	selected := selectSource(segment, rung)
	times, isReordered, err := s.listPresentationTimes(ctx, recording, segment, selected)
	if err != nil {
		return nil, err
	}
	// A segment's date is that of the picture whose rank in display order is that of its first picture in decode order. Reordered
	// pictures cross the boundaries of segments that have no keyframe there.
	firstIndex, lastSegment := 0, segment
	if isReordered {
		if recording, err = s.waitForDate(ctx, recording, request, segment.GetEndDate().Add(time.Microsecond)); err != nil {
			return nil, err
		}
		for neighbor, err := range recording.Segments(ctx, max(segment.Number, 1)-1, segment.Number+2) {
			if err != nil {
				return nil, err
			}
			source := source{selected.rung, selected.initSection, neighbor.FindExtent(selected.rung)}
			isPrevious := neighbor.Number < segment.Number && !selected.extent.IsIndependent && !segment.FollowsDiscontinuity(neighbor)
			isNext := neighbor.Number > segment.Number && !source.extent.IsIndependent && !neighbor.FollowsDiscontinuity(segment)
			if source.extent.Size == 0 || !isPrevious && !isNext {
				continue
			}
			neighborTimes, _, err := s.listPresentationTimes(ctx, recording, neighbor, source)
			if err != nil {
				return nil, err
			}
			if times = append(times, neighborTimes...); isPrevious {
				firstIndex = len(neighborTimes)
			} else {
				lastSegment = neighbor
			}
		}
	}
	slices.Sort(times)
	offsetTicks := media.DurationToTicks(request.date.Sub(segment.Date) + time.Millisecond)
	dueCount, _ := slices.BinarySearch(times, times[firstIndex]+offsetTicks+1)
	segmentKey := mediaKey{id: recording.ID, rung: selected.rung, segmentName: getSegmentName(segment), object: selected.extent.Object}
	key := thumbnailKey{segmentKey, times[max(dueCount-1, 0)], request.rung == ""}
	return s.loadResponse(ctx, key, func(ctx context.Context) ([]httpserver.Field, []byte, error) {
		image, err := s.thumbnails.decodePicture(ctx, request.Client, key.presentationTime, key.isScaled, func() ([]byte, error) {
			return s.readFromKeyframe(ctx, recording, segment.Number, lastSegment.Number+1, selected)
		})
		return buildFields("image/jpeg", mediaLifetime), image, err
	})
}

// listPresentationTimes returns those of a segment's pictures in decode order, and whether any has a composition offset. There is at least one.
func (s *Service) listPresentationTimes(
	ctx context.Context, recording *archive.Recording, segment *archive.Segment, selected source,
) (times []int64, isReordered bool, _ error) {
	data, err := s.readSegment(ctx, recording.ID, segment, selected)
	if err != nil {
		return nil, false, err
	}
	fragments, err := fmp4.ReadFragments(selected.initSection, data)
	for _, fragment := range fragments {
		for _, frame := range fragment.Video {
			times, isReordered = append(times, frame.DecodeTime+int64(frame.CompositionOffset)), isReordered || frame.CompositionOffset != 0
		}
	}
	if len(times) == 0 {
		return nil, false, finalError{cmp.Or(err, errors.New("the segment has no picture"))}
	}
	return times, isReordered, nil
}

// readFromKeyframe returns an MP4 file that starts at the keyframe for the segment at number, and ends before endNumber.
func (s *Service) readFromKeyframe(ctx context.Context, recording *archive.Recording, number, endNumber uint64, selected source) ([]byte, error) {
	firstNumber, err := findKeyframeSegment(ctx, recording, number)
	if err != nil {
		return nil, err
	}
	file := slices.Clone(selected.initSection)
	for segment, err := range recording.Segments(ctx, firstNumber, endNumber) {
		if err != nil {
			return nil, err
		}
		if selected.extent = segment.FindExtent(selected.rung); selected.extent.Size == 0 {
			continue
		}
		data, err := s.readSegment(ctx, recording.ID, segment, selected)
		if err != nil {
			return nil, err
		}
		file = append(file, data...)
	}
	return file, nil
}

// thumbnailDecoder runs ffmpeg.
type thumbnailDecoder struct{ processes *clientshare.Semaphore }

func newThumbnailDecoder() *thumbnailDecoder {
	return &thumbnailDecoder{clientshare.NewSemaphore(maxDecoderCount, maxWaitingCount)}
}

// decodePicture returns as a JPEG image the picture with the given presentation time, of the file that readFile returns.
func (d *thumbnailDecoder) decodePicture(
	ctx context.Context, client clientshare.Client, presentationTime int64, isScaled bool, readFile func() ([]byte, error),
) ([]byte, error) {
	if !d.processes.Acquire(ctx, client) {
		return nil, errTooManyThumbnails
	}
	defer d.processes.Release()
	file, err := readFile()
	if err != nil {
		return nil, err
	}
	factor := "1"
	if isScaled {
		factor = fmt.Sprintf("min(1,%d/max(iw*sar,ih))", maxThumbnailSide)
	}
	filters := fmt.Sprintf("select='gte(pts,%d)',scale=w='round(iw*sar*%s)':h='round(ih*%[2]s)':out_color_matrix=bt601,setsar=1", presentationTime, factor)
	// The host wrote the input, so ffmpeg may open no other, and use no other demuxer or decoder.
	const input = "-v error -protocol_whitelist pipe -codec_whitelist h264,aac -probesize 32 -threads 1 -filter_threads 1 -copyts -f mp4 -i pipe:0"
	const output = "-an -frames:v 1 -pix_fmt yuvj420p -c:v mjpeg -q:v 5 -threads 1 -f image2pipe pipe:1"
	command := exec.CommandContext(ctx, "ffmpeg", strings.Fields(input+" -vf "+filters+" "+output)...)
	var image, messages bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(file), &image, &messages
	if err := command.Start(); errors.Is(err, exec.ErrNotFound) {
		return nil, errNoDecoder
	} else if err != nil {
		return nil, err
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, command.Process.Pid, decoderNiceness) // It fails only if the process has ended.
	if err := command.Wait(); err != nil || image.Len() == 0 {
		return nil, finalError{fmt.Errorf("ffmpeg decoded no thumbnail (%s): %.300s", command.ProcessState, &messages)}
	}
	return bytes.Clone(image.Bytes()), nil
}
