package srt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"vaselka/internal/media"
	"vaselka/internal/media/audio"
	"vaselka/internal/media/avc"
)

const (
	// maxIncompleteSize bounds the PES packets that are partly received, and the bytes before the first program map.
	maxIncompleteSize = media.MaxFrameSize + 1<<20
	// For each packet of a table, astits reads all earlier ones. maxTablePacketCount bounds that.
	maxTablePacketCount = 16
	// Stuffing ends a PES packet once minStuffedEndCount of them have had it only at their end.
	minStuffedEndCount = 3
	// A PES packet without a length has also ended when maxPESPause of audio has followed its last bytes.
	maxPESPause = media.Timescale / 2
	// A PES packet of minSplitSize may be only the start of its picture, because its length has 16 bits.
	minSplitSize = 32 << 10
	// maxAudioWait is how long the first video waits for audio that the program declares. ffmpeg holds audio for 0.7 s.
	maxAudioWait = media.Timescale
	// serviceTablePID carries the service description table of DVB.
	serviceTablePID = 0x11
)

var errNoTablePacket = errors.New("no packet of a table is waiting")

// Demuxer reads the frames of an MPEG transport stream's first program that has video: of every video stream, and of the first
// audio stream. Any table may change at any time. It returns no frame that lost data, and reports each loss of video.
type Demuxer struct {
	packets packetReader
	// parser reads the packets, and tableParser only those of tables.
	parser, tableParser *astits.Demuxer
	tablePacket         tablePacketReader
	// program is the selected one of programs.
	program        astits.PATProgram
	programs       []astits.PATProgram
	programMapPIDs map[uint16]bool
	// hasProgramVideo reports that the selected program has ever listed video. Until then, mapCounts counts each program's maps.
	hasProgramVideo bool
	mapCounts       map[uint16]int
	// streams and tables are keyed by PID.
	streams map[uint16]*stream
	tables  map[uint16]table

	encoderName               string
	format                    media.Format
	declaresAudio, hasStarted bool
	frames                    []media.Frame
}

// table describes the transport packets of a table.
type table struct {
	// packetCount counts those since the table's start. parsedCounter is the continuity counter that astits got.
	packetCount                      int
	continuityCounter, parsedCounter uint8
}

// tablePacketReader returns its transport packet once.
type tablePacketReader []byte

func (r *tablePacketReader) Read(packet []byte) (int, error) {
	size := copy(packet, *r)
	if *r = nil; size == 0 {
		return 0, errNoTablePacket
	}
	return size, nil
}

type stream struct {
	declaration
	// isIntact reports that a PES packet has started since the newest loss. unit holds the current one, and is nil between two.
	hasStarted, isIntact bool
	unit                 []byte
	continuityCounter    uint8
	// endsWithStuffing describes the newest transport packet, and hasInnerStuffing reports that a PES packet has ever continued
	// after such a one. stuffedEndCount counts those that did not.
	endsWithStuffing, hasInnerStuffing bool
	stuffedEndCount                    int
	// audioDuration is that of the audio since the newest transport packet.
	audioDuration int64
	// mayHaveRestarted reports a jump of the program list's continuity counter since the newest picture.
	mayHaveRestarted bool
	audioParser      audio.Parser
	// picture has the times of the newest video frame, and its Annex B data until it is known to be complete.
	picture media.Frame
}

// hasEnded reports whether the current PES packet is complete, if stuffing ends one after minEndCount earlier cases.
func (s *stream) hasEnded(minEndCount int) bool {
	if length := readPESLength(s.unit); length > 0 || len(s.unit) < pesPrefixSize {
		return len(s.unit) >= pesPrefixSize+length
	}
	return s.endsWithStuffing && !s.hasInnerStuffing && s.stuffedEndCount >= minEndCount || s.audioDuration > maxPESPause
}

// NewDemuxer returns a Demuxer that has no tracks yet.
func NewDemuxer(source PayloadReader) *Demuxer {
	d := &Demuxer{streams: map[uint16]*stream{}, tables: map[uint16]table{}}
	d.packets = packetReader{source: source, onLoss: func() {
		d.checkLimits()
		for _, current := range d.streams {
			d.markLoss(current)
		}
	}}
	packetSize := astits.DemuxerOptPacketSize(astits.MpegTsPacketSize)
	d.parser = astits.NewDemuxer(context.Background(), &d.packets, packetSize)
	d.tableParser = astits.NewDemuxer(context.Background(), &d.tablePacket, packetSize)
	return d
}

// Format returns the video tracks that were declared, and the audio that has arrived. Parameter sets are in band.
func (d *Demuxer) Format() media.Format { return d.format }

// EncoderName returns the service provider that the stream has declared, which is where OBS names itself.
func (d *Demuxer) EncoderName() string { return d.encoderName }

// ReadFrames returns the frames of the next PES packet, or io.EOF. A video frame without Data reports a loss.
func (d *Demuxer) ReadFrames() ([]media.Frame, error) {
	for d.frames = nil; len(d.frames) == 0 || d.isWaitingForAudio(); {
		switch packet, err := d.parser.NextPacket(); {
		case err == nil:
			d.packets.err = cmp.Or(d.handlePacket(packet, d.packets.previous), d.completeEndedUnits(minStuffedEndCount))
			d.checkLimits()
		case d.packets.err == nil:
			d.packets.onLoss()
		case errors.Is(d.packets.err, io.EOF) && d.completeEndedUnits(0) == nil && len(d.frames) > 0:
			d.hasStarted = true
		default:
			return nil, d.packets.err
		}
	}
	d.hasStarted = true
	return d.frames, nil
}

// isWaitingForAudio spares a stream whose audio is only multiplexed late a change of format.
func (d *Demuxer) isWaitingForAudio() bool {
	waited := d.frames[len(d.frames)-1].DecodeTime - d.frames[0].DecodeTime
	return !d.hasStarted && d.declaresAudio && !d.format.HasAudio() && waited >= 0 && waited < maxAudioWait && d.packets.size < maxIncompleteSize
}

func (d *Demuxer) handlePacket(packet *astits.Packet, raw []byte) (err error) {
	header, current := &packet.Header, d.streams[packet.Header.PID]
	if header.HasPayload && (header.PID == astits.PIDPAT || d.programMapPIDs[header.PID]) {
		return d.handleTablePacket(header, raw)
	} else if !header.HasPayload || current == nil {
		if header.PID == serviceTablePID && d.encoderName == "" {
			d.encoderName = readServiceProvider(raw)
		}
		return nil
	}
	// The discontinuity indicator says that another stream follows, as after the restart of an encoder behind a relay.
	if header.ContinuityCounter != (current.continuityCounter+1)%16 || header.HasAdaptationField && packet.AdaptationField.DiscontinuityIndicator {
		d.markLoss(current)
	}
	if header.PayloadUnitStartIndicator {
		if current.endsWithStuffing {
			current.stuffedEndCount++
		}
		err = d.completeUnit(current)
		if !header.TransportErrorIndicator || !current.hasStarted {
			current.unit, current.isIntact, current.hasStarted = []byte{}, true, true
		}
	} else if current.isIntact && current.endsWithStuffing {
		current.hasInnerStuffing = true
	}
	current.continuityCounter, current.endsWithStuffing, current.audioDuration = header.ContinuityCounter, hasStuffing(packet, raw), 0
	if current.unit == nil || header.TransportErrorIndicator {
		d.markLoss(current)
	} else {
		current.unit = append(current.unit, packet.Payload...)
	}
	return err
}

// readServiceProvider has its own parser, because astits completes this table only at the next one or at the end of its input.
func readServiceProvider(packet []byte) string {
	data, err := astits.NewDemuxer(context.Background(), bytes.NewReader(packet), astits.DemuxerOptPacketSize(astits.MpegTsPacketSize)).NextData()
	if err != nil || data.SDT == nil {
		return ""
	}
	for _, service := range data.SDT.Services {
		for _, descriptor := range service.Descriptors {
			if descriptor.Service != nil {
				return string(descriptor.Service.Provider)
			}
		}
	}
	return ""
}

func (d *Demuxer) handleTablePacket(header *astits.PacketHeader, raw []byte) error {
	current, isKnown := d.tables[header.PID]
	if isKnown && header.PID == astits.PIDPAT && header.ContinuityCounter != (current.continuityCounter+1)%16 && header.ContinuityCounter != current.continuityCounter {
		for _, declared := range d.streams {
			declared.mayHaveRestarted = true
		}
	}
	if header.PayloadUnitStartIndicator {
		current.packetCount = 0
	}
	// With consecutive counters, astits takes no packet for a duplicate.
	current = table{current.packetCount + 1, header.ContinuityCounter, (current.parsedCounter + 1) % 16}
	if d.tables[header.PID] = current; current.packetCount > maxTablePacketCount {
		return nil
	}
	d.tablePacket = bytes.Clone(raw)
	d.tablePacket[3] = raw[3]&0xf0 | current.parsedCounter
	for data, err := d.tableParser.NextData(); err == nil; data, err = d.tableParser.NextData() {
		if err := d.handleData(data); err != nil {
			return err
		}
	}
	return nil
}

func (d *Demuxer) checkLimits() {
	size := 0
	for _, current := range d.streams {
		size += len(current.unit)
	}
	if len(d.format.Video) == 0 && d.packets.size > maxIncompleteSize {
		d.packets.err = fmt.Errorf("the SRT stream has no MPEG-TS program with video in its first %d bytes", maxIncompleteSize)
	} else if size > maxIncompleteSize {
		d.packets.err = fmt.Errorf("the MPEG-TS stream has over %d bytes of incomplete frames", maxIncompleteSize)
	}
}

// markLoss discards the incomplete PES packet of a stream.
func (d *Demuxer) markLoss(current *stream) {
	if !current.isIntact {
		return
	}
	current.isIntact, current.mayHaveRestarted, current.unit, current.picture.Data = false, false, nil, nil
	current.audioParser.DiscardRemainder()
	if current.track != media.AudioTrack && !d.endsWithLoss(current.track) {
		d.frames = append(d.frames, media.Frame{Track: current.track, FollowsLoss: true})
	}
}

// endsWithLoss reports whether the newest pending frame of track reports a loss. Further reports would accumulate without
// limit, because a packetReader does not return until it has found a packet.
func (d *Demuxer) endsWithLoss(track int) bool {
	for _, frame := range slices.Backward(d.frames) {
		if frame.Track == track {
			return frame.FollowsLoss
		}
	}
	return false
}

func (d *Demuxer) handleData(data *astits.DemuxerData) error {
	switch {
	case data.PAT != nil:
		d.applyProgramList(data.PAT)
	case data.PMT != nil && d.selectProgram(data.PMT):
		return d.applyProgramMap(data.PMT)
	}
	return nil
}

// completeEndedUnits completes audio first, because its duration can end a PES packet of video.
func (d *Demuxer) completeEndedUnits(minEndCount int) (err error) {
	for _, isAudio := range []bool{true, false} {
		for _, current := range d.streams {
			if (current.track == media.AudioTrack) == isAudio && current.hasEnded(minEndCount) {
				err = cmp.Or(err, d.completeUnit(current))
			}
		}
	}
	return err
}

func (d *Demuxer) completeUnit(current *stream) error {
	if current.unit == nil {
		return nil
	}
	packet, isValid := parsePESPacket(current.unit)
	switch current.unit = nil; {
	case !isValid:
		d.markLoss(current)
	case current.track == media.AudioTrack:
		d.addAudio(current, packet)
	default:
		return d.addVideo(current, packet)
	}
	return nil
}

func (d *Demuxer) addAudio(current *stream, packet pesPacket) {
	if !packet.hasTime {
		packet.presentationTime = current.audioParser.NextTime()
	}
	d.frames = append(d.frames, current.audioParser.Parse(current.audioSyntax, packet.data, packet.presentationTime, &d.format)...)
	for _, other := range d.streams {
		// One long PES packet of audio may lie within one of video.
		other.audioDuration += min(max(current.audioParser.NextTime()-packet.presentationTime, 0), maxPESPause)
	}
}

// addVideo treats a PES packet without a timestamp as the rest of the previous picture.
func (d *Demuxer) addVideo(current *stream, packet pesPacket) error {
	if packet.hasTime {
		d.completePicture(current)
		// The video's continuity counter hides one restart in 16.
		if step := int32(packet.decodeTime - current.picture.DecodeTime); current.mayHaveRestarted && (step < 0 || step > media.Timescale) {
			d.frames = append(d.frames, media.Frame{Track: current.track, FollowsLoss: true})
		}
		// The conversion also cancels a wrap of the 33-bit clock between the two times.
		current.picture = media.Frame{Track: current.track, DecodeTime: packet.decodeTime, CompositionOffset: int32(packet.presentationTime - packet.decodeTime)}
		current.mayHaveRestarted = false
	}
	if current.picture.Data == nil && !bytes.HasPrefix(packet.data, []byte{0, 0}) {
		d.frames = append(d.frames, media.Frame{Track: current.track, FollowsLoss: true})
		return nil
	}
	if current.picture.Data = append(current.picture.Data, packet.data...); len(current.picture.Data) > media.MaxFrameSize {
		return fmt.Errorf("an MPEG-TS video frame has over %d bytes", media.MaxFrameSize)
	}
	if packet.length < minSplitSize {
		d.completePicture(current)
	}
	return nil
}

func (d *Demuxer) completePicture(current *stream) {
	frame, units := current.picture, avc.SplitAtStartCodes(current.picture.Data)
	if current.picture.Data = nil; len(units) == 0 {
		return
	}
	if frame.Data, frame.IsKeyframe = avc.AppendUnits(nil, units...), h264.IsRandomAccess(units); current.videoCodec == media.VideoH265 {
		frame.IsKeyframe = h265.IsRandomAccess(units)
	}
	d.frames = append(d.frames, frame)
}
