package fmp4

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// Splice describes what a segment needs to join a stream that has another init section.
type Splice struct {
	// ParameterSets is a result of ReadParameterSets or nil. It precedes the data of the first picture and of each keyframe.
	ParameterSets []byte
	// SilentFrame is a result of aac.BuildSilentFrame for a segment without audio, or zero.
	SilentFrame media.Frame
}

// ReadFormat returns the tracks of a result of BuildInitSection.
func ReadFormat(initSection []byte) (media.Format, error) {
	reader, err := NewReader(bytes.NewReader(initSection))
	if err != nil {
		return media.Format{}, err
	}
	if len(reader.Format().Video) == 0 {
		return media.Format{}, errors.New("the init section has no video track")
	}
	return reader.Format(), nil
}

// ReadParameterSets returns the SPS and the PPS of a format's first video track, as they are sent in band.
func ReadParameterSets(format media.Format) []byte {
	return avc.AppendUnits(nil, format.Video[0].SPS, format.Video[0].PPS)
}

// AddAudioTrack takes a result of BuildInitSection without audio.
func AddAudioTrack(initSection, audioConfig []byte) ([]byte, error) {
	format, err := ReadFormat(initSection)
	if err != nil {
		return nil, err
	} else if format.HasAudio() {
		return nil, fmt.Errorf("the init section has the AAC configuration %x, expected no audio", format.AudioConfig)
	}
	built, err := BuildInitSection(&format.Video[0], audioConfig)
	if err != nil {
		return nil, err
	}
	// A format lacks the pixel aspect ratio, so the original video track replaces the built one.
	var movie []byte
	videoTrack := newParser("", initSection).requireChild("moov", "trak")
	for box := range newParser("", built).requireChild("moov").listChildren() {
		if box.boxType == "trak" && videoTrack != nil {
			box, videoTrack = videoTrack, nil
		}
		movie = appendWholeBox(movie, box.boxType, box.remaining)
	}
	return appendWholeBox([]byte(fileTypeBox), "moov", movie), nil
}

// ReadFragments returns the fragments of a segment, which is a concatenation of results of Fragment.AppendSlices.
func ReadFragments(initSection, segment []byte) (fragments []Fragment, _ error) {
	reader, err := NewReader(io.MultiReader(bytes.NewReader(initSection), bytes.NewReader(segment)))
	if err != nil {
		return nil, err
	}
	for {
		frames, err := reader.ReadFrames()
		if errors.Is(err, io.EOF) {
			return fragments, nil
		} else if err != nil {
			return nil, err
		}
		audioIndex := slices.IndexFunc(frames, func(frame media.Frame) bool { return frame.Track == media.AudioTrack })
		if audioIndex < 0 {
			audioIndex = len(frames)
		}
		fragments = append(fragments, Fragment{Video: frames[:audioIndex], Audio: frames[audioIndex:]})
	}
}

// RewriteSegment returns a spliced copy of segment. Its sequence numbers and captions stay.
func (s Splice) RewriteSegment(initSection, segment []byte) ([]byte, error) {
	fragments, err := ReadFragments(initSection, segment)
	if err != nil {
		return nil, err
	}
	var chunks [][]byte
	root, isFirstPicture := newParser("segment", segment), true
	for box := range root.listChildren() {
		if box.boxType == "emsg" {
			chunks = append(chunks, appendWholeBox(nil, box.boxType, box.remaining))
		}
		if box.boxType != "moof" || len(fragments) == 0 {
			continue
		}
		fragment, header := fragments[0], box.requireChild("mfhd")
		header.readVersion()
		fragments, fragment.SequenceNumber = fragments[1:], uint32(header.readUint(4))
		for index := range fragment.Video {
			if frame := &fragment.Video[index]; frame.IsKeyframe || isFirstPicture {
				frame.Data, isFirstPicture = slices.Concat(s.ParameterSets, frame.Data), false
			}
		}
		if count := len(fragment.Video); count > 0 && s.SilentFrame.Data != nil {
			startTime, last := fragment.Video[0].DecodeTime, fragment.Video[count-1]
			fragment.Audio = ListSilentFrames(s.SilentFrame, startTime, min(last.DecodeTime+int64(last.Duration), startTime+maxSilenceTicks))
		}
		chunks, _ = fragment.AppendSlices(chunks)
	}
	return slices.Concat(chunks...), *root.err
}

// maxSilenceTicks bounds the silence of one fragment, whatever durations its pictures have.
const maxSilenceTicks = 60 * media.Timescale

// ListSilentFrames returns the copies of silentFrame that start in [startTime, endTime), at multiples of its duration. It returns
// none for the zero frame.
func ListSilentFrames(silentFrame media.Frame, startTime, endTime int64) (frames []media.Frame) {
	if frame, step := silentFrame, int64(silentFrame.Duration); frame.Data != nil {
		for frame.DecodeTime = (startTime + step - 1) / step * step; frame.DecodeTime < endTime; frame.DecodeTime += step {
			frames = append(frames, frame)
		}
	}
	return frames
}

// zeroData stands for the data of the pictures in a Joiner, of which only the size is needed.
var zeroData [maxMediaDataSize]byte

// Joiner makes one fragment of the frames of several. It keeps no picture's data. Each track has a single run, because ffmpeg
// inserts the samples of an earlier fragment before the last run of a later one.
type Joiner struct{ video, audio []media.Frame }

// AddVideo appends a picture, and delays it if it does not follow the previous one.
func (j *Joiner) AddVideo(frame media.Frame) {
	frame.Data, frame.DecodeTime = zeroData[:len(frame.Data)], max(frame.DecodeTime, 0)
	if count := len(j.video); count > 0 {
		frame.DecodeTime = max(frame.DecodeTime, j.video[count-1].DecodeTime+1)
	}
	j.video = append(j.video, frame)
}

// AddAudio appends a copy of an audio frame, unless it starts before time 0 or does not follow the previous one.
func (j *Joiner) AddAudio(frame media.Frame) {
	if count := len(j.audio); frame.DecodeTime >= 0 && (count == 0 || frame.DecodeTime > j.audio[count-1].DecodeTime) {
		frame.Data = bytes.Clone(frame.Data)
		j.audio = append(j.audio, frame)
	}
}

// BuildHead returns what precedes the pictures' data in a fragment of size bytes: the moof box, and the start of the mdat box
// with the audio and padding.
func (j *Joiner) BuildHead(sequenceNumber uint32, size int) ([]byte, error) {
	video, audio := newRun(videoTrackID, j.video), newRun(audioTrackID, j.audio)
	moofSize := boxHeaderSize + fragmentHeaderSize + video.getTrackBoxSize() + audio.getTrackBoxSize()
	headSize := size - sumDataSizes(j.video)
	if missingSize := moofSize + boxHeaderSize + sumDataSizes(j.audio) - headSize; missingSize > 0 {
		return nil, fmt.Errorf("a fragment of %d pictures has size %d, expected at most %d", len(j.video), size+missingSize, size)
	}
	head := appendBox(make([]byte, 0, headSize), moofSize, "moof")
	head = appendBox(head, fragmentHeaderSize, "mfhd", 0, sequenceNumber)
	head = audio.appendTrackBox(video.appendTrackBox(head, 0, headSize), 0, moofSize+boxHeaderSize)
	head = appendBox(head, size-moofSize, "mdat")
	for _, frame := range j.audio {
		head = append(head, frame.Data...)
	}
	return head[:headSize], nil
}

// DeclareDuration returns a result of BuildInitSection with an mehd box (ISO/IEC 14496-12 section 8.8.2). Firefox takes the
// duration of a fragmented file only from that.
func DeclareDuration(initSection []byte, durationTicks int64) []byte {
	var movieTimescale int64
	return rewriteBoxes(initSection, func(boxType string, body []byte) []byte {
		switch boxType {
		case "mvhd":
			header := newParser(boxType, body)
			timeSize, _ := header.readVersion()
			header.readBytes(2 * timeSize) // creation_time and modification_time
			movieTimescale = int64(header.readUint(4))
		case "mvex":
			duration := binary.BigEndian.AppendUint64(appendFields(nil, boxVersion1), uint64(durationTicks*movieTimescale/media.Timescale))
			return append(appendWholeBox(nil, "mehd", duration), body...)
		}
		return body
	})
}

// Subsegment is one fragment at which a player can start. After a seek, ffmpeg and Chromium skip any further fragment of a subsegment.
type Subsegment struct {
	Size int
	// Duration is in ticks.
	Duration int64
}

// AppendSegmentIndex appends a sidx box (ISO/IEC 14496-12 section 8.16.3) for subsegments, which directly follow it and start at time 0.
// With it, a player can seek in a file without reading every fragment.
func AppendSegmentIndex(boxes []byte, subsegments []Subsegment) []byte {
	const fixedSize, referenceSize, startsWithAccessPoint = 32, 12, 1 << 31
	boxes = appendBox(boxes, fixedSize+referenceSize*len(subsegments), "sidx", 0, videoTrackID, media.Timescale, 0, 0)
	boxes = binary.BigEndian.AppendUint32(boxes, uint32(len(subsegments)))
	for _, subsegment := range subsegments {
		boxes = appendFields(boxes, uint32(subsegment.Size), uint32(subsegment.Duration), startsWithAccessPoint)
	}
	return boxes
}
