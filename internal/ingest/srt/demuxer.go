package srt

import (
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// maxIncompleteSize bounds the bytes from one frame to the next, which the library holds in memory.
const maxIncompleteSize = media.MaxFrameSize + 1<<20

// Demuxer reads the frames of an MPEG transport stream: of every video track, and of the first audio track.
type Demuxer struct {
	limiter io.LimitedReader
	reader  mpegts.Reader
	format  media.Format
	frames  []media.Frame
}

// NewDemuxer reads stream until its tracks are known.
func NewDemuxer(stream io.Reader) (*Demuxer, error) {
	d := &Demuxer{limiter: io.LimitedReader{R: stream, N: maxIncompleteSize}}
	d.reader.R = &d.limiter
	if err := d.reader.Initialize(); err != nil {
		return nil, fmt.Errorf("the SRT stream has no MPEG-TS program: %w", err)
	}
	for _, track := range d.reader.Tracks() {
		if err := d.addTrack(track); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func (d *Demuxer) addTrack(track *mpegts.Track) (err error) {
	switch codec := track.Codec.(type) {
	case *codecs.H264:
		d.reader.OnDataH264(track, d.addVideoTrack(media.VideoTrack{}, h264.IsRandomAccess))
	case *codecs.H265:
		d.reader.OnDataH265(track, d.addVideoTrack(media.VideoTrack{Codec: media.VideoH265}, h265.IsRandomAccess))
	case *codecs.MPEG4Audio:
		if d.format.AudioConfig == nil {
			d.format.AudioConfig, err = codec.Marshal()
			d.reader.OnDataMPEG4Audio(track, d.newAudioHandler(int64(max(codec.SampleRate, 1))))
		}
	case *codecs.Unsupported, *codecs.KLV, *codecs.DVBSubtitle:
	default:
		if d.format.AudioConfig == nil || len(d.format.Video) == 0 {
			return media.NewCodecError(reflect.TypeOf(codec).Elem().Name())
		}
	}
	return err
}

func (d *Demuxer) addVideoTrack(track media.VideoTrack, isKeyframe func([][]byte) bool) func(int64, int64, [][]byte) error {
	index := len(d.format.Video)
	d.format.Video = append(d.format.Video, track)
	return func(presentationTime, decodeTime int64, units [][]byte) error {
		d.frames = append(d.frames, media.Frame{
			Track: index, DecodeTime: decodeTime, IsKeyframe: isKeyframe(units), Data: avc.AppendUnits(nil, units...),
			// The conversion also cancels a wrap of the 33-bit clock between the two times.
			CompositionOffset: int32(presentationTime - decodeTime),
		})
		return nil
	}
}

func (d *Demuxer) newAudioHandler(sampleRate int64) func(int64, [][]byte) error {
	return func(startTime int64, accessUnits [][]byte) error {
		for index, data := range accessUnits {
			decodeTime := startTime + int64(index)*mpeg4audio.SamplesPerAccessUnit*media.Timescale/sampleRate
			d.frames = append(d.frames, media.Frame{Track: media.AudioTrack, DecodeTime: decodeTime, IsKeyframe: true, Data: data})
		}
		return nil
	}
}

// Format returns the tracks. Their parameter sets are in band.
func (d *Demuxer) Format() media.Format { return d.format }

// ReadFrames returns the frames of the next PES packet, or io.EOF.
func (d *Demuxer) ReadFrames() ([]media.Frame, error) {
	for d.frames, d.limiter.N = nil, maxIncompleteSize; len(d.frames) == 0; {
		switch err := d.reader.Read(); {
		case d.limiter.N <= 0:
			return nil, fmt.Errorf("the MPEG-TS stream has no frame in %d bytes", maxIncompleteSize)
		case errors.Is(err, astits.ErrNoMorePackets):
			return nil, io.EOF
		case err != nil:
			return nil, err
		}
	}
	return d.frames, nil
}
