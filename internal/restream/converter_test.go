package restream

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
)

// audioFrameTicks is the duration of an AAC frame at 48 kHz.
const audioFrameTicks = 1920

// conversion feeds a converter with segments of one picture.
type conversion struct {
	t         *testing.T
	converter converter
	next      media.Header
	// audioConfig is nil for a stream without audio. audioTime is that of its next frame.
	audioConfig       []byte
	audioTime         int64
	compositionOffset int32
	packets           []packet
}

func newConversion(t *testing.T) *conversion {
	const startTime = 1_000_000
	return &conversion{t: t, next: media.Header{Timeline: 1, MediaTime: startTime, Ladder: testLadder}, audioConfig: []byte(defaultAudioConfig), audioTime: startTime}
}

// addSegment lists one second, also if its media is shorter.
func (c *conversion) addSegment(kind media.Kind, duration int64) {
	section, err := fmp4.BuildInitSection(&avc.BuildPlaceholderFormat(testLadder).Video[0], c.audioConfig)
	require.NoError(c.t, err)
	record := &media.Record{Header: c.next}
	record.Kind, record.Duration, record.InitSections = kind, media.Timescale, [][]byte{section}
	fragment := fmp4.Fragment{Video: []media.Frame{
		{DecodeTime: record.MediaTime, Duration: uint32(duration), CompositionOffset: c.compositionOffset, IsKeyframe: true, Data: avc.AppendUnits(nil, []byte{0x65})},
	}}
	for c.next.MediaTime += duration; c.audioTime < c.next.MediaTime; c.audioTime += audioFrameTicks {
		if c.audioConfig != nil {
			fragment.Audio = append(fragment.Audio, media.Frame{DecodeTime: c.audioTime, Duration: audioFrameTicks, Data: []byte("sound")})
		}
	}
	chunks, size := fragment.AppendSlices(nil)
	record.Payload, record.Parts = slices.Concat(chunks...), []media.RungPart{{Size: size}}
	packets, err := c.converter.convertRecord(step{record: record})
	require.NoError(c.t, err)
	c.packets = append(c.packets, packets...)
}

// requireContinuousAudio returns the number of audio frames, which must start at 0, and have no hole that could hold another.
func (c *conversion) requireContinuousAudio(maxHole int64) (count int) {
	var endTime int64
	for _, next := range c.packets {
		if next.Track == media.AudioTrack {
			require.InDelta(c.t, endTime, next.DecodeTime, float64(maxHole), "audio frame %d", count)
			endTime, count = next.DecodeTime+int64(next.Duration), count+1
		}
	}
	return count
}

func TestPaddingOfListedDurationsAddsNoTime(t *testing.T) {
	c := newConversion(t)
	for range 25 {
		c.addSegment(media.KindPart, 45*audioFrameTicks)
	}
	require.Equal(t, 25*45, c.requireContinuousAudio(0))
}

func TestKeyframeIsPresentedAfterAllEarlierPictures(t *testing.T) {
	c := newConversion(t)
	c.compositionOffset = 2 * media.Timescale
	c.addSegment(media.KindPart, media.Timescale)
	c.addSegment(media.KindGap, media.Timescale)
	c.next.DiscontinuityCount++
	c.addSegment(media.KindPart, media.Timescale)
	c.next.DiscontinuityCount, c.compositionOffset = c.next.DiscontinuityCount+1, 0
	c.addSegment(media.KindPart, media.Timescale)
	var presentationTimes []int64
	for _, next := range c.packets {
		if next.Track != media.AudioTrack {
			presentationTimes = append(presentationTimes, next.DecodeTime+int64(next.CompositionOffset))
		}
	}
	require.IsIncreasing(t, presentationTimes)
	c.requireContinuousAudio(audioFrameTicks - 1)
}

func TestAudioFromBeforeTheFirstPictureIsDropped(t *testing.T) {
	c := newConversion(t)
	for range 2 {
		c.next.DiscontinuityCount, c.audioTime = c.next.DiscontinuityCount+1, c.audioTime-10*audioFrameTicks
		c.addSegment(media.KindPart, 45*audioFrameTicks)
	}
	require.Equal(t, 2*45, c.requireContinuousAudio(0))
}

func TestStreamWithoutAudioGetsSilenceInItsLastFormat(t *testing.T) {
	const monoConfig = "\x11\x88"
	c := newConversion(t)
	for _, test := range []struct {
		audioConfig []byte
		expected    string
	}{{nil, defaultAudioConfig}, {[]byte(monoConfig), monoConfig}, {nil, monoConfig}} {
		c.next.DiscontinuityCount, c.audioConfig = c.next.DiscontinuityCount+1, test.audioConfig
		c.addSegment(media.KindPart, 45*audioFrameTicks)
		last := c.packets[len(c.packets)-1]
		require.Equal(t, test.expected, string(last.format.audio.Config))
		require.Equal(t, test.audioConfig == nil, slices.Equal(aac.BuildSilentFrame([]byte(test.expected)).Data, last.Data))
	}
	require.Equal(t, 3*45, c.requireContinuousAudio(0))
}

func TestKnownIssueOutputRepeatsTheTimeOfAStall(t *testing.T) {
	const stallSeconds = 15
	c, startDate := newConversion(t), time.Unix(1_800_000_000, 0)
	addSecond := func(kind media.Kind, second int) {
		c.next.CaptureDate = startDate.Add(time.Duration(second) * time.Second)
		c.addSegment(kind, media.Timescale)
	}
	addSecond(media.KindPart, 0)
	for index := range stallSeconds {
		addSecond(media.KindGap, 1+index)
	}
	c.next.DiscontinuityCount++
	for index := range stallSeconds + 1 {
		addSecond(media.KindPart, 1+index)
	}
	lastSecond := c.packets[len(c.packets)-1].DecodeTime / media.Timescale
	require.InDelta(t, 2*stallSeconds+1, lastSecond, 1, "if the output's time follows the capture dates, make this test assert that")
	t.Skip("expected failure of MEDIA-606: the output has the stall's 15 s twice, as gray pictures and as the backlog")
}
