package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"time"

	"vaselka/internal/media"
)

const (
	// Some encoders send local time, and every time zone's offset is a multiple of timeZoneStep.
	timeZoneStep = 15 * time.Minute
	// maxSEIOffset bounds the search for SEI messages, which precede a frame's slices.
	maxSEIOffset = 2048
)

// meter measures the first video track as the host sends it, in any codec. It has no I/O and no clock.
type meter struct {
	hasPicture bool
	// These are in ticks. frameInterval is a moving average.
	decodeTime, presentationTime, frameInterval int64
	keyframeAge, previousKeyframeInterval       int64
	hasReordering                               bool
	// lookaheadFrameCount is the number of frames that the encoder holds, if it declares that.
	lookaheadFrameCount int
}

// addFrames also sets the first track's capture times to the encoder's clock in UTC, and clears those of the others.
func (m *meter) addFrames(frames []media.Frame, now time.Time) {
	for index := range frames {
		frame := &frames[index]
		if frame.Track == 0 {
			m.addPicture(frame)
			m.readEncoderData(frame, now)
		} else {
			frame.CaptureTime = time.Time{}
		}
	}
}

func (m *meter) addPicture(frame *media.Frame) {
	interval, presentationTime := frame.DecodeTime-m.decodeTime, frame.DecodeTime+int64(frame.CompositionOffset)
	if !m.hasPicture || interval < 0 || media.TicksToDuration(interval) > adapterSilenceTimeout {
		m.hasPicture, interval = true, 0
	}
	if interval > 0 {
		m.frameInterval = (15*cmp.Or(m.frameInterval, interval) + interval) / 16
		m.hasReordering = m.hasReordering || presentationTime < m.presentationTime
	}
	if m.keyframeAge += interval; frame.IsKeyframe && m.keyframeAge > 0 {
		m.previousKeyframeInterval, m.keyframeAge = m.keyframeAge, 0
	}
	m.decodeTime, m.presentationTime = frame.DecodeTime, presentationTime
}

func (m *meter) readEncoderData(frame *media.Frame, now time.Time) {
	messages := frame.Data[:min(len(frame.Data), maxSEIOffset)]
	if presentationDate := findPrecisionTimestamp(messages); !presentationDate.IsZero() {
		frame.CaptureTime = presentationDate.Add(-media.TicksToDuration(int64(frame.CompositionOffset)))
	}
	if !frame.CaptureTime.IsZero() {
		frame.CaptureTime = frame.CaptureTime.Add(now.Sub(frame.CaptureTime).Round(timeZoneStep))
	}
	if _, options, isX264 := bytes.Cut(messages, []byte("x264 - core")); isX264 {
		m.lookaheadFrameCount = countX264Lookahead(options)
	}
}

func (m *meter) keyframeInterval() time.Duration {
	return media.TicksToDuration(max(m.previousKeyframeInterval, m.keyframeAge))
}

// lookahead is rounded, so that the jitter of timestamps does not move the dates.
func (m *meter) lookahead() time.Duration {
	return media.TicksToDuration(int64(m.lookaheadFrameCount) * m.frameInterval).Round(media.PartTarget / 2)
}

// findPrecisionTimestamp reads the capture time of MISB ST 0604: after an identifier and a status byte, microseconds in
// four pairs of bytes, which 0xff separates. It returns the zero time if there is none.
func findPrecisionTimestamp(messages []byte) time.Time {
	_, fields, _ := bytes.Cut(messages, []byte("MISPmicrosectime"))
	if len(fields) < 12 {
		return time.Time{}
	}
	return time.UnixMicro(int64(binary.BigEndian.Uint64(slices.Concat(fields[1:3], fields[4:6], fields[7:9], fields[10:12]))))
}

var x264OptionPattern = regexp.MustCompile(` (threads|sliced_threads|bframes|rc_lookahead)=(\d{1,3})\b`)

// countX264Lookahead returns the number of frames that x264 holds, given the options that it writes into its first frame.
func countX264Lookahead(text []byte) int {
	options := map[string]int{}
	for _, match := range x264OptionPattern.FindAllSubmatch(text, -1) {
		options[string(match[1])], _ = strconv.Atoi(string(match[2]))
	}
	count := max(options["bframes"], options["rc_lookahead"])
	if options["threads"] > 1 && options["sliced_threads"] == 0 {
		// Each frame thread but one holds a frame, and the lookahead thread's queue holds bframes + 1.
		count += options["threads"] + options["bframes"]
	}
	return count
}
