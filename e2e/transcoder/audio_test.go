//go:build e2e

package transcoder_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestAudioFormatsKeepTheirTone(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i testsrc2=size=128x72:rate=30:duration=2 -f lavfi -i sine=frequency=500:duration=2" + x264Options + " -f mpegts -c:a "
	for name, options := range map[string]string{
		"AAC at 8 kHz": "aac -ar 8000", "AAC Main": "aac -profile:a aac_main", "LATM": "aac -mpegts_flags latm", "MP2": "mp2", "MP3 at 22 kHz": "libmp3lame -ar 22050", "Opus": "libopus",
		"AAC with a custom layout": "aac -af aformat=channel_layouts=5.1(side)", "302M": "s302m -strict -2 -ac 2 -sample_fmt s16", "302M in 24 bits": "s302m -strict -2 -af pan=4c|c0=c0|c1=c0 -sample_fmt s32",
		"AC-3 in 5.1": "ac3 -ac 6", "E-AC-3 as in DVB": "eac3 -mpegts_flags system_b", "Opus in MP4": "libopus" + mp4Options, "MP3 in MP4": "libmp3lame" + mp4Options,
	} {
		stream := runFFmpeg(t, nil, source+options)
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			var packets mpeg4audio.ADTSPackets
			for _, output := range transcode(t, executable, demultiplex(t, stream)).audio {
				var config mpeg4audio.AudioSpecificConfig
				require.NoError(t, config.Unmarshal(output.Format.AudioConfig))
				packets = append(packets, &mpeg4audio.ADTSPacket{Type: config.Type, SampleRate: config.SampleRate, ChannelConfig: config.ChannelConfig, AU: output.Frames[0].Data})
			}
			encoded, err := packets.Marshal()
			require.NoError(t, err)
			periodCount, isPositive := 0, false
			for _, sample := range runFFmpeg(t, encoded, "-f aac -i - -ac 1 -f s8") {
				if level := int8(sample); level > 4 && !isPositive {
					periodCount, isPositive = periodCount+1, true
				} else if level < -4 {
					isPositive = false
				}
			}
			assert.InDelta(t, 1000, periodCount, 30)
		})
	}
}

// The packager marks the silence that it inserts into a hole, so the transcoder must not fill one.
func TestMissingAndUndecodableAudioStayHoles(t *testing.T) {
	t.Parallel()
	const holeStart, holeEnd, audioFrameDuration = media.Timescale, 3 * media.Timescale / 2, 1920
	isInHole := func(frame inputFrame) bool {
		return frame.Track == media.AudioTrack && frame.DecodeTime >= holeStart && frame.DecodeTime < holeEnd
	}
	damaged := addTone(t, encodeCounter(t, 30, 3, x264Options), 3)
	missing := slices.DeleteFunc(slices.Clone(damaged), isInHole)
	for index := range damaged {
		if isInHole(damaged[index]) {
			damaged[index].Data = bytes.Repeat([]byte{0x5a}, 100)
		}
	}
	for name, input := range map[string][]inputFrame{"missing": missing, "undecodable": damaged} {
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			audio, longestInterval := transcode(t, executable, input).audio, int64(0)
			for index, output := range audio[1:] {
				longestInterval = max(longestInterval, output.Frames[0].DecodeTime-audio[index].Frames[0].DecodeTime)
			}
			assert.InDelta(t, holeEnd-holeStart+audioFrameDuration, longestInterval, 2*audioFrameDuration)
			assert.InDelta(t, (3*media.Timescale-holeEnd+holeStart)/audioFrameDuration, len(audio), 3)
		})
	}
}
