package fmp4

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"vaselka/internal/media"
)

const (
	maxMediaDataSize = media.MaxPayloadSize
	// maxMetadataSize bounds every other box.
	maxMetadataSize = 1 << 20
	// maxSampleCount is over ten seconds of the largest ladder at 60 frames/s.
	maxSampleCount = 8192
)

// Reader reads the frames of a live stream: a moov box, and then pairs of moof and mdat boxes. Another moov box
// changes the format.
type Reader struct {
	// OnFragmentHeader, unless it is nil, is called between reading a fragment's moof box and reading its media data.
	OnFragmentHeader func()

	source io.Reader
	// offset is the number of bytes read.
	offset int64
	format media.Format
	tracks map[uint64]*inputTrack
	// clockOrigin is the capture time of decode time 0, if the stream declares one.
	clockOrigin time.Time
}

// topLevelBox is a box and its offsets in the stream.
type topLevelBox struct {
	boxType    string
	body       []byte
	offset     int64
	bodyOffset int64
}

// NewReader reads source up to the end of its moov box.
func NewReader(source io.Reader) (*Reader, error) {
	r := &Reader{source: source}
	if _, err := r.readMediaBox("moov"); err != nil {
		return nil, err
	}
	return r, nil
}

// Format returns the tracks in the stream's order. Of each rung it sets only the bitrate, if that is declared.
func (r *Reader) Format() media.Format { return r.format }

// ReadFrames returns the frames of the next fragment, track by track, with edit lists applied. It returns io.EOF if
// the stream ends between two fragments.
func (r *Reader) ReadFrames() ([]media.Frame, error) {
	movieFragment, err := r.readMediaBox("moof")
	if err != nil {
		return nil, err
	}
	if r.OnFragmentHeader != nil {
		r.OnFragmentHeader()
	}
	mediaData, err := r.readMediaBox("mdat")
	if errors.Is(err, io.EOF) {
		return nil, r.newTruncationError("before the mdat box")
	} else if err != nil {
		return nil, err
	}
	fragment := inputFragment{offset: movieFragment.offset, dataOffset: movieFragment.offset, mediaData: mediaData}
	root := newParser("moof", movieFragment.body)
	for box := range root.listChildren() {
		if box.boxType == "traf" {
			fragment.parseTrackFragment(box, r.tracks)
		}
	}
	for index := 0; index < len(fragment.frames) && !r.clockOrigin.IsZero(); index++ {
		fragment.frames[index].CaptureTime = r.clockOrigin.Add(media.TicksToDuration(fragment.frames[index].DecodeTime))
	}
	return fragment.frames, *root.err
}

// readMediaBox skips boxes such as ftyp and sidx, applies moov boxes, and returns the next box of expectedType.
func (r *Reader) readMediaBox(expectedType string) (topLevelBox, error) {
	for {
		box, err := r.readBox()
		if err == nil && box.boxType == "moov" {
			r.format, r.tracks, err = parseMovie(box.body)
		} else if box.boxType == "prft" {
			r.clockOrigin = parseReferenceTime(box.body, r.tracks)
		}
		switch {
		case err != nil || box.boxType == expectedType:
			return box, err
		case box.boxType == "moof" || box.boxType == "mdat":
			return box, fmt.Errorf("found box %q at offset %d, expected %q of a fragmented MP4 stream",
				box.boxType, box.offset, expectedType)
		}
	}
}

func (r *Reader) readBox() (topLevelBox, error) {
	const largeSizeMarker = 1
	var header boxHeader
	if _, err := io.ReadFull(r.source, header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return topLevelBox{}, r.newTruncationError("at the box header")
	} else if err != nil {
		return topLevelBox{}, err
	}
	box := topLevelBox{boxType: header.boxType(), offset: r.offset}
	size, headerSize := uint64(header.size()), uint64(boxHeaderSize)
	if size == largeSizeMarker {
		if err := r.readRemainder(box.boxType, header[:]); err != nil {
			return box, err
		}
		size, headerSize = binary.BigEndian.Uint64(header[:]), 2*boxHeaderSize
	}
	limit := uint64(maxMetadataSize)
	if box.boxType == "mdat" {
		limit = maxMediaDataSize
	}
	if size < headerSize || size > limit {
		return box, fmt.Errorf("box %q at offset %d has size %d, expected %d to %d in a fragmented MP4 stream",
			box.boxType, box.offset, size, headerSize, limit)
	}
	box.body, box.bodyOffset = make([]byte, size-headerSize), r.offset+int64(headerSize)
	err := r.readRemainder(box.boxType, box.body)
	r.offset += int64(size)
	return box, err
}

// readRemainder fills buffer with the continuation of a box.
func (r *Reader) readRemainder(boxType string, buffer []byte) error {
	size, err := io.ReadFull(r.source, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return r.newTruncationError(fmt.Sprintf("%d bytes before the end of the %q box", len(buffer)-size, boxType))
	}
	return err
}

func (r *Reader) newTruncationError(location string) error {
	return fmt.Errorf("the MP4 stream is truncated %s at offset %d", location, r.offset)
}

// inputFragment is the state of reading one moof box.
type inputFragment struct {
	offset    int64
	mediaData topLevelBox
	// dataOffset follows the last sample read.
	dataOffset  int64
	sampleCount uint64
	dataSize    int
	frames      []media.Frame
}

func (f *inputFragment) parseTrackFragment(box *parser, tracks map[uint64]*inputTrack) {
	header := box.requireChild("tfhd")
	_, flags := header.readVersion()
	id := header.readUint(4)
	track := tracks[id]
	if track == nil {
		header.fail("track ID %d is not in the moov box", id)
		return
	}
	if flags&headerHasBaseOffset != 0 {
		f.dataOffset = int64(header.readUint(8))
	} else if flags&headerBaseIsFragment != 0 {
		f.dataOffset = f.offset
	}
	baseOffset := f.dataOffset
	header.readOptional(flags, headerHasDescriptionIndex, 0)
	defaults := sampleFields{
		duration: header.readOptional(flags, headerHasDuration, track.defaults.duration),
		size:     header.readOptional(flags, headerHasSize, track.defaults.size),
		flags:    header.readOptional(flags, headerHasFlags, track.defaults.flags),
	}
	if timing := box.findChild("tfdt"); timing != nil {
		timeSize, _ := timing.readVersion()
		track.nextTime = int64(timing.readUint(timeSize))
	}
	for run := range box.listChildren() {
		if run.boxType == "trun" {
			f.parseRun(run, track, defaults, baseOffset)
		}
	}
}

func (f *inputFragment) parseRun(run *parser, track *inputTrack, defaults sampleFields, baseOffset int64) {
	_, flags := run.readVersion()
	count := run.readUint(4)
	if f.sampleCount += count; f.sampleCount > maxSampleCount {
		run.fail("fragment has at least %d samples, limit %d", f.sampleCount, maxSampleCount)
	}
	if flags&runHasDataOffset != 0 {
		f.dataOffset = baseOffset + int64(int32(run.readUint(4)))
	}
	sampleFlags := run.readOptional(flags, runHasFirstSampleFlags, defaults.flags)
	for ; count > 0 && *run.err == nil; count-- {
		duration := int64(run.readOptional(flags, runHasDuration, defaults.duration))
		size := int64(run.readOptional(flags, runHasSize, defaults.size))
		sampleFlags = run.readOptional(flags, runHasFlags, sampleFlags)
		compositionOffset := int64(int32(run.readOptional(flags, runHasCompositionOffset, 0)))

		startTime := convertToTicks(track.nextTime, track.timescale)
		// ffmpeg gives duration 0 to a last frame whose duration it does not know.
		endTime := convertToTicks(track.nextTime+duration, track.timescale)
		frame := media.Frame{
			Track:             track.index,
			DecodeTime:        startTime + track.timeOffset,
			CompositionOffset: int32(convertToTicks(track.nextTime+compositionOffset, track.timescale) - startTime),
			Duration:          uint32(min(max(endTime-startTime, 1), math.MaxInt32)),
			IsKeyframe:        sampleFlags&sampleIsNotSync == 0,
			Data:              f.takeSample(run, size),
		}
		if !track.isIgnored {
			frame.Data = track.configuration.ConvertSample(frame.Data, frame.IsKeyframe)
			f.frames = append(f.frames, frame)
		}
		track.nextTime += duration
		sampleFlags = defaults.flags
	}
}

func (f *inputFragment) takeSample(run *parser, size int64) []byte {
	body := f.mediaData.body
	start := f.dataOffset - f.mediaData.bodyOffset
	// The sum is checked too, because runs that overlap would multiply the input.
	if f.dataSize += int(size); start < 0 || start > int64(len(body))-size || f.dataSize > len(body) {
		run.fail("sample of %d bytes at offset %d is not within the %d bytes of the mdat box", size, start, len(body))
		return nil
	}
	f.dataOffset += size
	return body[start : start+size : start+size]
}
