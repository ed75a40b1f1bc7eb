package replay

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
)

func readBoxField(file, boxType string, offset int) int {
	return int(binary.BigEndian.Uint32([]byte(file[strings.Index(file, boxType)+len(boxType)+offset:])))
}

func listAudioFrames(t *testing.T, file string) (frames []media.Frame) {
	fragments, err := fmp4.ReadFragments(nil, []byte(file))
	require.NoError(t, err)
	for _, fragment := range fragments {
		frames = append(frames, fragment.Audio...)
	}
	return frames
}

func TestEachSubsegmentOfAClipIsOneFragmentFromAKeyframe(t *testing.T) {
	log := newTestLog(t)
	log.paddingSize = maxRetainedSize / 8 // The second group exceeds what a download retains.
	segmentCounts := []int{1, 7, 2}
	for _, count := range segmentCounts {
		log.appendSegments(1, true)
		log.appendSegments(count-1, false)
	}
	log.appendEnd()
	f := startFixture(t, "", log)
	file := f.fetchBody("clip.mp4")
	require.Equal(t, len(segmentCounts), readBoxField(file, "sidx", 20))
	assert.Equal(t, 10*readBoxField(file, "mvhd", 12), readBoxField(file, "mehd", 8), "the duration")
	headSize := strings.Index(file, "moof") - 4
	offset, sequence := headSize, 100
	for index, count := range segmentCounts {
		size := readBoxField(file, "sidx", 24+12*index)
		assert.Equal(t, count*media.Timescale, readBoxField(file, "sidx", 28+12*index))
		fragments, err := fmp4.ReadFragments([]byte(file[:headSize]), []byte(file[offset:offset+size]))
		require.NoError(t, err)
		require.Len(t, fragments, 1)
		require.Len(t, fragments[0].Video, 2*count)
		require.Len(t, fragments[0].Audio, 2*count)
		for frameIndex, frame := range fragments[0].Video {
			assert.Equal(t, frameIndex == 0, frame.IsKeyframe)
			assert.Equal(t, fmt.Sprintf("144p/%d.%d", sequence+frameIndex/2, frameIndex%2), strings.TrimSpace(string(frame.Data)))
		}
		offset, sequence = offset+size, sequence+count
	}
	assert.Len(t, file, offset)
	start := len(file) * 7 / 10
	assert.True(t, file[start:] == f.fetchRange("clip.mp4", fmt.Sprintf("bytes=%d-", start)).body, "a range from within a group")
}

func TestClipHasNoAudioFromBeforeItsStart(t *testing.T) {
	log := newTestLog(t)
	log.audioDelay = media.Timescale * 3 / 10
	log.appendSegments(3, true)
	log.appendEnd()
	var times []int64
	for _, frame := range listAudioFrames(t, startFixture(t, "", log).fetchBody("clip.mp4?start_date="+formatOffsetDate(1))) {
		times = append(times, frame.DecodeTime*1000/media.Timescale)
	}
	assert.Equal(t, []int64{200, 700, 1200}, times)
}

// newIntermittentAudioLog has a segment for each element of hasAudio.
func newIntermittentAudioLog(t *testing.T, hasAudio ...bool) *testLog {
	log := newTestLog(t)
	for _, isAudible := range hasAudio {
		format := avc.BuildPlaceholderFormat(firstLadder)
		if format.AudioConfig = []byte{0x11, 0x88}; !isAudible {
			format.AudioConfig = nil
			for index := range format.Video {
				format.Video[index].Rung.Codecs = "avc1.42c033"
			}
		}
		log.setFormat(format)
		log.appendSegments(1, true)
	}
	return log
}

func assertContinuousAudio(t *testing.T, file string, seconds float64) {
	const tolerance = media.Timescale / 40
	frames := listAudioFrames(t, file)
	require.NotEmpty(t, frames)
	endTime := frames[0].DecodeTime
	for _, frame := range frames {
		if string(frame.Data) != "sound" {
			assert.LessOrEqual(t, int(frame.Duration), 2*tolerance)
		}
		assert.InDelta(t, endTime, frame.DecodeTime, tolerance)
		endTime = frame.DecodeTime + int64(frame.Duration)
	}
	assert.InDelta(t, seconds*media.Timescale, endTime-frames[0].DecodeTime, 2*tolerance)
}

func TestClipHasSilenceWhereTheHostSentNoAudio(t *testing.T) {
	log := newIntermittentAudioLog(t, false, true, false)
	log.appendEnd()
	assertContinuousAudio(t, startFixture(t, "", log).fetchBody("clip.mp4"), 3)
}

// A resumed download joins the bytes of two nodes, which may run different releases.
func TestClipBytesChangeOnlyWithTheLayoutVersion(t *testing.T) {
	log := newVariedLog(t)
	log.appendEnd()
	file := startFixture(t, "", log).fetchBody("clip.mp4")
	assert.Equal(t, "version 2: 43de8332", fmt.Sprintf("version %d: %08x", layoutVersion, media.Checksum([]byte(file))))
}
