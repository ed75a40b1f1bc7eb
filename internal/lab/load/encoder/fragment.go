package encoder

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// This file reads movie fragments (ISO/IEC 14496-12 section 8.8). It shares no code with the packager, so that a
// misreading of the format on one side is not repeated on the other.

const boxHeaderSize = 8

// Flags of the tfhd and trun boxes, and of a sample.
const (
	headerHasBaseOffset       = 0x000001
	headerHasDescriptionIndex = 0x000002
	headerHasDuration         = 0x000008
	headerHasSize             = 0x000010
	headerHasFlags            = 0x000020

	runHasDataOffset        = 0x000001
	runHasFirstSampleFlags  = 0x000004
	runHasDuration          = 0x000100
	runHasSize              = 0x000200
	runHasFlags             = 0x000400
	runHasCompositionOffset = 0x000800

	sampleIsNotSync = 0x010000
)

type sample struct {
	// audio holds the fragment's audio frames, in its last video sample.
	audio      []byte
	data       []byte
	decodeTime int64
	duration   uint32
	isSync     bool
}

// fieldReader reads the big-endian fields of a full box, and records whether it ran past the end.
type fieldReader struct {
	remaining   []byte
	flags       uint32
	isTruncated bool
}

func newFieldReader(body []byte) fieldReader {
	reader := fieldReader{remaining: body}
	reader.flags = reader.readUint32()
	return reader
}

func (r *fieldReader) readUint32() uint32 {
	if len(r.remaining) < 4 {
		r.isTruncated = true
		return 0
	}
	value := binary.BigEndian.Uint32(r.remaining)
	r.remaining = r.remaining[4:]
	return value
}

// readOptional reads a field if the box has flag, and returns defaultValue otherwise.
func (r *fieldReader) readOptional(flag, defaultValue uint32) uint32 {
	if r.flags&flag == 0 {
		return defaultValue
	}
	return r.readUint32()
}

// cutBox splits data after its first box, which must have the given type.
func cutBox(data []byte, boxType string) (body, rest []byte, err error) {
	if len(data) < boxHeaderSize {
		return nil, nil, fmt.Errorf("%d bytes remain, expected a %s box", len(data), boxType)
	}
	if string(data[4:boxHeaderSize]) != boxType {
		return nil, nil, fmt.Errorf("found box %q, expected %s", data[4:boxHeaderSize], boxType)
	}
	size := int(binary.BigEndian.Uint32(data))
	if size < boxHeaderSize || size > len(data) {
		return nil, nil, fmt.Errorf("%s box has size %d, and %d bytes remain", boxType, size, len(data))
	}
	return data[boxHeaderSize:size], data[size:], nil
}

// cutBoxes stores the bodies of consecutive boxes of the given types, and returns what follows them.
func cutBoxes(data []byte, bodies [][]byte, boxTypes ...string) (rest []byte, err error) {
	for index, boxType := range boxTypes {
		if bodies[index], data, err = cutBox(data, boxType); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// visitSamples calls visit for each video sample of a sequence of fragments. A second track must be the synthetic audio.
func visitSamples(data []byte, visit func(sample) error) error {
	for len(data) > 0 {
		var fragment, movie [2][]byte
		var track [3][]byte
		var err error
		if len(data) >= boxHeaderSize && string(data[4:boxHeaderSize]) == "emsg" { // A caption.
			if _, data, err = cutBox(data, "emsg"); err != nil {
				return err
			}
			continue
		}
		if data, err = cutBoxes(data, fragment[:], "moof", "mdat"); err != nil {
			return err
		}
		audioTrack, err := cutBoxes(fragment[0], movie[:], "mfhd", "traf")
		if err != nil {
			return err
		}
		if _, err = cutBoxes(movie[1], track[:], "tfhd", "tfdt", "trun"); err != nil {
			return err
		}
		if err = visitRun(track, len(fragment[0])+2*boxHeaderSize, fragment[1], len(audioTrack) > 0, visit); err != nil {
			return err
		}
	}
	return nil
}

// visitRun reads the tfhd, tfdt and trun bodies in track. mediaData starts dataOffset bytes after the moof box.
func visitRun(track [3][]byte, dataOffset int, mediaData []byte, hasAudio bool, visit func(sample) error) error {
	header, timing, run := newFieldReader(track[0]), newFieldReader(track[1]), newFieldReader(track[2])
	if header.flags&headerHasBaseOffset != 0 {
		return errors.New("tfhd box has a base data offset, which HLS forbids")
	}
	header.readUint32() // track ID
	header.readOptional(headerHasDescriptionIndex, 0)
	defaultDuration := header.readOptional(headerHasDuration, 0)
	defaultSize := header.readOptional(headerHasSize, 0)
	defaultFlags := header.readOptional(headerHasFlags, 0)

	decodeTime := int64(timing.readUint32())
	if version := timing.flags >> 24; version == 1 {
		decodeTime = decodeTime<<32 | int64(timing.readUint32())
	}

	sampleCount := run.readUint32()
	if offset := int(run.readOptional(runHasDataOffset, 0)); offset != dataOffset {
		return fmt.Errorf("trun box has data offset %d, expected %d", offset, dataOffset)
	}
	flags := run.readOptional(runHasFirstSampleFlags, defaultFlags)
	for index := range sampleCount {
		duration := run.readOptional(runHasDuration, defaultDuration)
		size := int(run.readOptional(runHasSize, defaultSize))
		flags = run.readOptional(runHasFlags, flags)
		if offset := run.readOptional(runHasCompositionOffset, 0); offset != 0 {
			return fmt.Errorf("sample has composition offset %d, expected 0", offset)
		}
		if header.isTruncated || timing.isTruncated || run.isTruncated || size > len(mediaData) {
			return fmt.Errorf("fragment of %d samples is truncated", sampleCount)
		}
		current := sample{data: mediaData[:size], decodeTime: decodeTime, duration: duration, isSync: flags&sampleIsNotSync == 0}
		if index == sampleCount-1 {
			current.audio = mediaData[size:]
		}
		if err := visit(current); err != nil {
			return err
		}
		mediaData, decodeTime, flags = mediaData[size:], decodeTime+int64(duration), defaultFlags
	}
	if (len(mediaData) > 0) != hasAudio || sampleCount == 0 {
		return fmt.Errorf("mdat box has %d bytes after its %d samples", len(mediaData), sampleCount)
	}
	return verifyAudio(mediaData)
}
