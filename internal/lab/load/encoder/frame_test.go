package encoder

import (
	"bytes"
	"compress/flate"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	productfmp4 "vaselka/internal/media/fmp4"
)

func newTestSession() Session {
	session := NewSession("demo-1", 7, time.Date(2026, 5, 1, 12, 34, 56, 0, time.UTC))
	session.AnnouncementInterval = 100
	return session
}

// buildPart packages frames with a third-party fMP4 writer.
func buildPart(t testing.TB, session Session, rungIndex, firstIndex, frameCount int) []byte {
	track := &fmp4.PartTrack{ID: 1, BaseTime: uint64(firstIndex * session.FrameDuration)}
	for index := firstIndex; index < firstIndex+frameCount; index++ {
		frame := session.BuildFrame(rungIndex, index)
		track.Samples = append(track.Samples,
			&fmp4.Sample{Duration: frame.Duration, IsNonSyncSample: !frame.IsKeyframe, Payload: frame.Data})
	}
	var buffer seekablebuffer.Buffer
	require.NoError(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{track}}).Marshal(&buffer))
	return buffer.Bytes()
}

func TestFramesHaveNominalBitrate(t *testing.T) {
	for _, frameRate := range []float64{15, 29.97, 30, 60} {
		session := newTestSession()
		session.SetFrameRate(frameRate)
		frameCount := 60 * session.KeyframeInterval
		for rungIndex, rung := range GetLadder() {
			var data []byte
			byteCount := 0
			for index := range frameCount {
				data = session.AppendFrameData(data[:0], rungIndex, index)
				require.GreaterOrEqual(t, len(data), session.FrameSize(rungIndex, index)-1)
				byteCount += len(data)
			}
			bitrate := float64(8*byteCount) / session.mediaTime(frameCount).Seconds()
			require.InEpsilon(t, rung.Bitrate, bitrate, 0.04, "%s at %g frames/s", rung.Name, frameRate)
		}
	}
}

func TestLadderKbpsSetsDeclaredAndActualBitrates(t *testing.T) {
	session := newTestSession()
	session.LadderKbps = [RungCount]int{MinRungKbps, 200, 0, 900, MaxRungKbps}
	for rungIndex, expectedKbps := range []int{MinRungKbps, 200, 1400, 900, MaxRungKbps} {
		require.Equal(t, 1000*expectedKbps, session.Format().Video[rungIndex].Rung.Bitrate)
		const seconds = 60
		byteCount := 0
		for index := range seconds * DefaultFrameRate {
			data := session.AppendFrameData(nil, rungIndex, index)
			_, err := VerifyFrame(data)
			require.NoError(t, err)
			byteCount += len(data)
		}
		if kbps := 8 * byteCount / seconds / 1000; expectedKbps == MinRungKbps {
			require.Less(t, kbps, 60, "only the picture and the identity remain")
		} else {
			require.InEpsilon(t, expectedKbps, kbps, 0.04)
		}
	}
}

func TestInitSectionOfGapsIsDescribedAsAPlaceholder(t *testing.T) {
	describe := func(format media.Format, rungName string) *history.Media {
		section, err := productfmp4.BuildInitSection(&format.Video[1], nil)
		require.NoError(t, err)
		return DescribeInitSection(section, rungName)
	}
	placeholder := describe(avc.BuildPlaceholderFormat(GetLadder()), "360p")
	require.Empty(t, placeholder.Error)
	require.True(t, placeholder.IsPlaceholder)
	require.NotEmpty(t, describe(avc.BuildPlaceholderFormat(GetLadder()), "240p").Error)
	require.False(t, describe(new(newTestSession()).Format(), "360p").IsPlaceholder)
}

func TestPartsAreIncompressible(t *testing.T) {
	part := buildPart(t, newTestSession(), 2, 6, 6)
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(part)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.Greater(t, compressed.Len(), len(part)*9/10)
}

func TestSPSDescribesRung(t *testing.T) {
	session := newTestSession()
	for _, track := range session.Format().Video {
		var sps h264.SPS
		require.NoError(t, sps.Unmarshal(track.SPS))
		require.Equal(t, [2]int{track.Rung.Width, track.Rung.Height}, [2]int{sps.Width(), sps.Height()})
	}
}

func TestVerifyMediaReturnsIdentities(t *testing.T) {
	session := newTestSession()
	session.DriftPPM, session.OmittedKeyframe = -500, 120
	segment := append(buildPart(t, session, 3, 90, 20), buildPart(t, session, 3, 110, 20)...)

	frames, err := VerifyMedia(segment, nil)
	require.NoError(t, err)
	require.Len(t, frames, 40)
	for offset, frame := range frames {
		index := 90 + offset
		require.Equal(t, FrameInfo{
			Channel: HashChannel("demo-1"), SessionID: 7, Rung: 3, Index: index,
			CaptureTime: session.CaptureTime(index), IsKeyframe: index == 90, IsAnnouncement: index == 100,
			DecodeTime: int64(index * 3000), Duration: 3000,
		}, frame)
	}
}

func TestVerifyMediaDetectsEveryChangedSampleByte(t *testing.T) {
	part := buildPart(t, newTestSession(), 0, 29, 2)
	for offset := bytes.Index(part, []byte("mdat")) - 4; offset < len(part); offset++ {
		part[offset] ^= 1
		_, err := VerifyMedia(part, nil)
		require.Error(t, err, "offset %d", offset)
		part[offset] ^= 1
	}
	for size := range len(part) {
		_, err := VerifyMedia(part[:size], nil)
		require.Error(t, err, "size %d", size)
	}
}

func FuzzVerifyMedia(f *testing.F) {
	f.Add(buildPart(f, newTestSession(), 0, 1, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frames, err := VerifyMedia(data, nil); err == nil {
			require.NotEmpty(t, frames)
		}
	})
}

func BenchmarkAppendFrameData(b *testing.B) {
	session := newTestSession()
	var data []byte
	byteCount := 0
	for index := 0; b.Loop(); index++ {
		for rungIndex := range RungCount {
			data = session.AppendFrameData(data[:0], rungIndex, index)
			byteCount += len(data)
		}
	}
	b.SetBytes(int64(byteCount / b.N))
}

// BenchmarkCopyPadding is the limit for BenchmarkAppendFrameData: the same sizes, with nothing but the copy.
func BenchmarkCopyPadding(b *testing.B) {
	session, pool := newTestSession(), getPaddingPool()
	var data []byte
	byteCount := 0
	for index := 0; b.Loop(); index++ {
		for rungIndex := range RungCount {
			offset := mixBits(uint64(index*RungCount+rungIndex)) % paddingOffsetCount
			data = append(data[:0], pool[offset:][:session.FrameSize(rungIndex, index)]...)
			byteCount += len(data)
		}
	}
	b.SetBytes(int64(byteCount / b.N))
}

func BenchmarkVerifyMedia(b *testing.B) {
	segment := buildPart(b, newTestSession(), 2, 0, DefaultFrameRate)
	b.SetBytes(int64(len(segment)))
	for b.Loop() {
		_, err := VerifyMedia(segment, nil)
		require.NoError(b, err)
	}
}
