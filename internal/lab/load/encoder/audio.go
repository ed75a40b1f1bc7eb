package encoder

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"vaselka/internal/media"
)

// The audio is mono AAC-LC (ISO/IEC 14496-3): a tone of about 670 Hz that starts each second and decays.
const (
	audioSampleRate    = 48000
	audioFrameDuration = 1024 * media.Timescale / audioSampleRate
	audioFrameSize     = 7
	// The gains are in steps of 1.5 dB. peakGain gives about -24 dBFS.
	peakGain, gainDecayPerFrame = 184, 2
)

var (
	audioConfig = []byte{0x11, 0x88}
	// silentFrame has no scale factor band. A server puts it in place of audio that it has not received.
	silentFrame = []byte{0, 0, 0, 7}
)

// addAudioTrack adds the AudioSpecificConfig and the codec name to format.
func addAudioTrack(format *media.Format) {
	format.AudioConfig = audioConfig
	for index := range format.Video {
		format.Video[index].Rung.Codecs += ",mp4a.40.2"
	}
}

// buildAudioFrames returns the audio frames that start during the video frame with the given index.
func (s *Session) buildAudioFrames(index int) (frames []media.Frame) {
	startTime := int64(index) * int64(s.FrameDuration)
	decodeTime := (startTime + audioFrameDuration - 1) / audioFrameDuration * audioFrameDuration
	for ; decodeTime < startTime+int64(s.FrameDuration); decodeTime += audioFrameDuration {
		gain := peakGain - gainDecayPerFrame*(decodeTime%media.Timescale/audioFrameDuration)
		frames = append(frames, media.Frame{
			Track: media.AudioTrack, DecodeTime: decodeTime, Duration: audioFrameDuration, IsKeyframe: true,
			Data: encodeTone(uint8(gain)),
		})
	}
	return frames
}

// encodeTone returns a raw data block whose only non-zero spectral coefficient is the first of scale factor band 7.
func encodeTone(gain uint8) []byte {
	var block uint64
	for _, field := range [...]struct{ value, bitCount uint64 }{
		{0, 7},            // single_channel_element and its tag
		{uint64(gain), 8}, // global_gain
		{8 << 1, 11},      // ics_info: a long window of 8 bands, without prediction
		{7, 9},            // 7 bands of codebook 0, which are zero
		{1<<5 | 1, 9},     // 1 band of codebook 1
		{0, 4},            // its scale factor equals global_gain; no pulses, TNS or gain control
		{0b10000, 5},      // the coefficients 1, 0, 0, 0
		{7, 3},            // ID_END
	} {
		block = block<<field.bitCount | field.value
	}
	return binary.BigEndian.AppendUint64(nil, block)[8-audioFrameSize:]
}

// verifyAudio checks that data is a sequence of tone frames and silence. It does not check their gains.
func verifyAudio(data []byte) error {
	for len(data) > 0 {
		if bytes.HasPrefix(data, silentFrame) {
			data = data[len(silentFrame):]
			continue
		}
		frame := data[:min(len(data), audioFrameSize)]
		data = data[len(frame):]
		if len(frame) < audioFrameSize || !bytes.Equal(frame, encodeTone(frame[0]<<7|frame[1]>>1)) {
			return fmt.Errorf("audio frame %x is not one of the synthetic encoder", frame)
		}
	}
	return nil
}

// hasSilentFrame reports whether a sequence of tone frames and silence has any of the latter.
func hasSilentFrame(data []byte) bool {
	for frame := range slices.Chunk(data, audioFrameSize) {
		if bytes.HasPrefix(frame, silentFrame) {
			return true
		}
	}
	return false
}
