package muxer_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/ingest/muxer"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/origin/packager"
)

const (
	millisecond        = media.Timescale / 1000
	second             = media.Timescale
	frameDuration      = 3000
	audioFrameDuration = 1920
	// identityMarker precedes the text that identifies a source frame, at the end of its data.
	identityMarker = "#frame "
)

var (
	epoch        = time.Date(2026, 6, 1, 12, 0, 0, 0, time.UTC)
	stereoConfig = []byte{0x11, 0x90}
)

// message is a frame that a host sends.
type message struct {
	media.Frame
	format *media.Format
	// captureTime and arrivalTime count ticks of true time. Messages with one arrival time and track are one read.
	captureTime, arrivalTime int64
}

func (m *message) isVideo() bool { return m.Track != media.AudioTrack }

func (m *message) isBetween(start, end float64) bool {
	return m.captureTime >= int64(start*second) && m.captureTime < int64(end*second)
}

// readIdentity returns nothing for a held picture, which starts with its own PPS.
func readIdentity(data []byte) string {
	if len(data) > avc.LengthSize && avc.UnitType(data[avc.LengthSize:]) == h264.NALUTypePPS {
		return ""
	}
	_, identity, _ := bytes.Cut(data, []byte(identityMarker))
	return string(identity)
}

func buildFormat(firstRung, rungCount int) *media.Format {
	session := encoder.NewSession("test", 1, epoch)
	return &media.Format{Video: session.Format().Video[firstRung : firstRung+rungCount], AudioConfig: stereoConfig}
}

// buildMessages returns a regular stream without durations, with a keyframe each second. Its slices have only headers.
func buildMessages(rungCount int, duration int64) (messages []message) {
	format := buildFormat(0, rungCount)
	add := func(frame media.Frame) {
		messages = append(messages, message{frame, format, frame.DecodeTime, frame.DecodeTime})
	}
	for decodeTime := int64(0); decodeTime < duration; decodeTime += audioFrameDuration {
		add(media.Frame{Track: media.AudioTrack, DecodeTime: decodeTime, Data: fmt.Append(nil, identityMarker, "audio ", decodeTime)})
	}
	for decodeTime := int64(0); decodeTime < duration; decodeTime += frameDuration {
		header, isKeyframe := "\x41\x9a\xff\xff", decodeTime%second == 0
		if isKeyframe {
			header = "\x65\x88\xff\xff"
		}
		for rung := range rungCount {
			unit := fmt.Append(nil, header, identityMarker, rung, decodeTime)
			add(media.Frame{Track: rung, DecodeTime: decodeTime, IsKeyframe: isKeyframe, Data: avc.AppendUnits(nil, unit)})
		}
	}
	return messages
}

// pipeline is a classifier, a muxer and a packager in virtual time.
type pipeline struct {
	t          require.TestingT
	now        time.Time
	classifier classifier.Classifier
	muxer      muxer.Muxer
	packager   *packager.Packager
	formats    []media.Format
	nextEntry  uint64
	records    []*media.Record
	// listedTimes holds the time at which each record was packaged.
	listedTimes map[*media.Record]time.Time
	// classified holds the classifier's output.
	classified []media.Frame
	// repairCause is that of the newest loss that a transcoder would have avoided.
	repairCause string
	// pictures holds the muxer's output for the first rung.
	pictures []media.Frame
	// skipPictureCount is set by readStoredFrames.
	skipPictureCount int
}

func runPipeline(t require.TestingT, messages []message) (*pipeline, error) {
	p := &pipeline{t: t, now: epoch, listedTimes: map[*media.Record]time.Time{}}
	p.packager, _ = packager.New(packager.Config{FirstSequence: 1000}, epoch)
	slices.SortStableFunc(messages, func(a, b message) int {
		return cmp.Or(cmp.Compare(a.arrivalTime, b.arrivalTime), cmp.Compare(a.Track, b.Track))
	})
	tickTime := epoch
	for len(messages) > 0 {
		first := messages[0]
		var frames []media.Frame
		for ; len(messages) > 0 && messages[0].arrivalTime == first.arrivalTime && messages[0].Track == first.Track; messages = messages[1:] {
			frames = append(frames, messages[0].Frame)
		}
		arrivalTime := epoch.Add(media.TicksToDuration(first.arrivalTime))
		for ; tickTime.Before(arrivalTime); tickTime = tickTime.Add(classifier.TickInterval) {
			p.now = tickTime
			p.classifier.Tick(p.now)
			if err := cmp.Or(p.multiplexOutputs(), p.muxer.Tick(p.now)); err != nil {
				return nil, err
			}
			p.packageOutputs()
			p.packager.Tick(p.now)
			p.takeRecords()
		}
		p.now = arrivalTime
		if err := cmp.Or(p.classifier.Add(first.format, frames, p.now), p.multiplexOutputs()); err != nil {
			return nil, err
		}
		p.packageOutputs()
	}
	p.classifier.Flush()
	err := cmp.Or(p.multiplexOutputs(), p.muxer.Flush())
	p.packageOutputs()
	p.packager.Flush(p.now)
	p.takeRecords()
	return p, err
}

func (p *pipeline) takeRecords() {
	for _, output := range p.packager.TakeOutputs() {
		p.records, p.listedTimes[output.Record] = append(p.records, output.Record), p.now
	}
}

func (p *pipeline) multiplexOutputs() error {
	for _, output := range p.classifier.TakeOutputs() {
		p.classified = append(p.classified, output.Frames...)
		if err := p.muxer.Add(output.Format, output.Frames, p.now); err != nil {
			return err
		}
	}
	if repair := p.muxer.TakeRepair(); repair.IsLost {
		p.repairCause = repair.Cause
	}
	return nil
}

func (p *pipeline) packageOutputs() {
	for _, output := range p.muxer.TakeOutputs() {
		if output.Format != nil {
			p.formats = append(p.formats, *output.Format)
			require.NoError(p.t, p.packager.StartSession(uint64(len(p.formats)), *output.Format, p.now))
			continue
		}
		p.packager.SetSourceDelay(media.SourceDelay{Duration: p.now.Sub(output.Frames[len(output.Frames)-1].CaptureTime)}, true)
		for _, frame := range output.Frames {
			require.NoError(p.t, p.formats[len(p.formats)-1].ValidateFrame(&frame))
			require.NoError(p.t, p.packager.AddFrame(p.nextEntry, &frame, 0, p.now))
			if p.nextEntry++; frame.Track == 0 {
				p.pictures = append(p.pictures, frame)
			}
		}
	}
}

// storedFrame is a frame as a viewer receives it.
type storedFrame struct {
	media.Frame
	record *media.Record
}

// captureTime returns the capture time that the playlist's dates give, in ticks of true time.
func (f storedFrame) captureTime() int64 {
	startTime := media.DurationToTicks(f.record.CaptureDate.Sub(epoch))
	return startTime + f.DecodeTime + int64(f.CompositionOffset) - f.record.MediaTime
}

// readStoredFrames returns the source's frames by identity. It checks that none is stored twice, and that tracks have
// no jump between discontinuities.
func (p *pipeline) readStoredFrames() map[string]storedFrame { return p.readStoredFramesWithin(0) }

// readStoredFramesWithin lets audio jump by up to audioTolerance, as it does after silence whose duration is rounded.
func (p *pipeline) readStoredFramesWithin(audioTolerance int64) map[string]storedFrame {
	stored, previous := map[string]storedFrame{}, map[int]storedFrame{}
	for index, record := range p.records {
		hasAudio := false
		if index > 0 && record.DiscontinuityCount != p.records[index-1].DiscontinuityCount {
			clear(previous)
		}
		for rung, part := range record.Parts {
			if part.Size == 0 {
				delete(previous, rung)
				continue
			}
			reader, err := fmp4.NewReader(bytes.NewReader(slices.Concat(p.records[index-record.Part].InitSections[rung], record.PartPayload(rung))))
			require.NoError(p.t, err)
			frames, err := reader.ReadFrames()
			require.NoError(p.t, err)
			for _, frame := range frames {
				if frame.Track != media.AudioTrack {
					frame.Track = rung
				} else if hasAudio {
					continue
				}
				if last, isFound := previous[frame.Track]; isFound {
					tolerance := map[int]int64{media.AudioTrack: audioTolerance}[frame.Track]
					require.InDelta(p.t, 0, frame.DecodeTime-last.DecodeTime-int64(last.Duration), float64(tolerance), "track %d in %v", frame.Track, record.Position)
				}
				// Silence before the encoder's first audio ends within one frame of it.
				if _, isFound := previous[frame.Track]; isFound || readIdentity(frame.Data) != "" {
					previous[frame.Track] = storedFrame{frame, record}
				}
				if identity := readIdentity(frame.Data); identity != "" {
					require.Nil(p.t, stored[identity].record, "frame %s is stored twice", identity)
					stored[identity] = storedFrame{frame, record}
				} else if frame.Track != media.AudioTrack {
					p.skipPictureCount++
				}
			}
			hasAudio = true
		}
	}
	return stored
}

func (p *pipeline) lastRecord() *media.Record { return p.records[len(p.records)-1] }
