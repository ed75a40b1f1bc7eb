//go:build e2e

package transcoder_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"math"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

// scene is 256x144 RGB, with a different color in each quadrant.
const scene = "-f lavfi -i color=size=256x144:rate=30,format=gbrp," +
	"geq=r='if(lt(X,128),170,50)':g='if(lt(Y,72),160,60)':b='if(lt(X,128)*lt(Y,72),40,130)'"

// sampleQuadrants returns the color components at the middle of each quadrant.
func sampleQuadrants(picture image.Image) (components []float64) {
	for _, point := range []image.Point{{1, 1}, {3, 1}, {1, 3}, {3, 3}} {
		red, green, blue, _ := picture.At(point.X*picture.Bounds().Dx()/4, point.Y*picture.Bounds().Dy()/4).RGBA()
		components = append(components, float64(red>>8), float64(green>>8), float64(blue>>8))
	}
	return components
}

func TestRungsAndThumbnailLookLikeTheSource(t *testing.T) {
	t.Parallel()
	const rotationInSEI = " -bsf:v h264_metadata=display_orientation=insert:rotate="
	// zscale puts the scene's white at HDR's reference white.
	const hdrOptions = "zscale=tin=709:pin=709:min=gbr:t=linear:p=2020,format=gbrpf32le,exposure=-2.3," +
		"zscale=tin=linear:pin=2020:t=%s:m=2020_ncl:r=limited:npl=1000,format=yuv420p10le" +
		" -c:v libx265 -preset ultrafast -tune zerolatency -x265-params log-level=0:pools=1"
	reference, err := png.Decode(bytes.NewReader(runFFmpeg(t, nil, scene+" -frames 1 -f apng")))
	require.NoError(t, err)
	for name, filters := range map[string]string{
		"wide pixels":              "scale=192:144,setsar=4/3,format=yuv420p" + x264Options,
		"quarter turn":             "transpose=clock,format=yuv420p" + x264Options + rotationInSEI + "90",
		"half turn":                "hflip,vflip,format=yuv420p" + x264Options + rotationInSEI + "180",
		"turn in container":        "transpose=cclock,format=yuv420p" + x264Options + mp4Options,
		"full range":               "scale=out_range=full:out_color_matrix=bt709,format=yuvj420p,setparams=colorspace=bt709" + x264Options,
		"BT.709 in 4:2:2":          "scale=out_color_matrix=bt709,format=yuv422p10,setparams=colorspace=bt709" + x264Options,
		"interlaced":               "format=yuv420p,setfield=tff" + x264Options + " -flags +ildct",
		"HLG":                      fmt.Sprintf(hdrOptions, "arib-std-b67"),
		"HLG in SEI":               fmt.Sprintf(hdrOptions, "arib-std-b67") + ":atc-sei=18 -color_trc bt2020-10",
		"SDR in BT.2020":           "zscale=tin=709:pin=709:min=gbr:t=2020_10:p=2020:m=2020_ncl:r=limited,format=yuv420p10" + x264Options,
		"Display P3":               "zscale=tin=709:pin=709:min=gbr:t=709:p=smpte432:m=709:r=limited,format=yuv420p" + x264Options,
		"wide pixels in container": "scale=192:144,setsar=4/3,format=yuv420p" + x264Options + " -x264-params sar=1/1" + mp4Options,
		"PQ":                       fmt.Sprintf(hdrOptions, "smpte2084"),
	} {
		stream := runFFmpeg(t, nil, scene+" -frames 10 -f mpegts -vf "+filters)
		if offset := bytes.Index(stream, []byte("tkhd")); name == "turn in container" {
			// This is the matrix of a phone that records upright: a clockwise quarter turn.
			_, err := binary.Encode(stream[offset+44:], binary.BigEndian, []int32{0, 1 << 16, 0, -1 << 16, 0})
			require.NoError(t, err)
		}
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			outputs := transcode(t, executable, demultiplex(t, stream))
			thumbnail, err := jpeg.Decode(bytes.NewReader(outputs.thumbnail))
			require.NoError(t, err)
			require.Len(t, outputs.pictures[0].Frames, len(ladder))
			for _, picture := range []image.Image{thumbnail, decodeLastPicture(t, outputs, 0), decodeLastPicture(t, outputs, 1)} {
				assert.InDelta(t, 16./9, float64(picture.Bounds().Dx())/float64(picture.Bounds().Dy()), 0.01)
				assert.InDeltaSlice(t, sampleQuadrants(reference), sampleQuadrants(picture), 7, "%T %v", picture, sampleQuadrants(picture))
			}
		})
	}
}

func TestColorsSurviveAChangeOfTheirDescription(t *testing.T) {
	t.Parallel()
	reference, err := png.Decode(bytes.NewReader(runFFmpeg(t, nil, scene+" -frames 1 -f apng")))
	require.NoError(t, err)
	for name, clips := range map[string][]string{
		"matrix": {"format=yuv420p", "scale=out_color_matrix=bt709,format=yuv420p,setparams=colorspace=bt709"}, "range": {"format=yuvj420p", "format=yuv420p"},
	} {
		var input []inputFrame
		for index, filters := range clips {
			options := fmt.Sprintf(" -frames 15 -output_ts_offset %dms -f mpegts -vf ", 500*index)
			input = append(input, demultiplex(t, runFFmpeg(t, nil, scene+options+filters+x264Options))...)
		}
		runWithEachFFmpeg(t, name, func(t *testing.T, executable string) {
			outputs := transcode(t, executable, input)
			outputs.pictures = outputs.pictures[15:]
			assert.InDeltaSlice(t, sampleQuadrants(reference), sampleQuadrants(decodeLastPicture(t, outputs, 1)), 7)
		})
	}
}

// decodeLastPicture also checks that the rung is 8-bit SDR of limited range, with square pixels.
func decodeLastPicture(t *testing.T, outputs result, rungIndex int) image.Image {
	track := outputs.pictures[0].Format.Video[rungIndex]
	var sps h264.SPS
	require.NoError(t, sps.Unmarshal(track.SPS))
	format, _ := bitstream.ParsePictureFormat(media.VideoH264, track.SPS)
	require.True(t, format.PixelAspectRatio == 1 && format.Transfer < bitstream.TransferPQ && !sps.VUI.VideoFullRangeFlag && sps.BitDepthLumaMinus8 == 0, "%+v", sps.VUI)
	units := h264.AnnexB{track.SPS, track.PPS}
	for _, output := range outputs.pictures {
		units = append(units, avc.SplitUnits(output.Frames[rungIndex].Data, avc.LengthSize)...)
	}
	stream, err := units.Marshal()
	require.NoError(t, err)
	picture, err := png.Decode(bytes.NewReader(runFFmpeg(t, stream, "-threads 1 -f h264 -i - -vf reverse -frames 1 -f apng")))
	require.NoError(t, err)
	return picture
}

func TestFrameRateHoldsWhileAudioStops(t *testing.T) {
	t.Parallel()
	for _, divisor := range []int{1, 2} {
		stream := runFFmpeg(t, nil, fmt.Sprint("-f lavfi -i sine=duration=1 -f lavfi -i testsrc2=size=256x144:duration=6:rate=", 30*divisor, x264Options, " -c:a aac -f mpegts"))
		runWithEachFFmpeg(t, fmt.Sprint(30*divisor), func(t *testing.T, executable string) {
			assert.InDelta(t, 180, len(transcode(t, executable, demultiplex(t, stream)).pictures), 1)
		})
	}
}

func TestLadderFollowsASourceThatAdapts(t *testing.T) {
	t.Parallel()
	const fileHeaderSize, frameHeaderSize = 32, 12
	audio := demultiplex(t, runFFmpeg(t, nil, "-f lavfi -i sine=duration=5 -c:a libopus -f mpegts"))
	format, input, decodeTime := audio[0].format, audio, audio[0].DecodeTime
	format.Video = []media.VideoTrack{{Codec: media.VideoVP8}}
	// The fourth clip outlasts the delay after which the ladder shrinks.
	for _, clip := range []string{"128x72:duration=1", "256x144:duration=1", "192x108:duration=1", "128x72:duration=28", "128x72:duration=1", "72x128:duration=1"} {
		frames := runFFmpeg(t, nil, "-f lavfi -i testsrc2=rate=30:size="+clip+" -c:v libvpx -deadline realtime -threads 1 -g 9999 -f ivf")[fileHeaderSize:]
		for len(frames) > 0 {
			end := frameHeaderSize + binary.LittleEndian.Uint32(frames)
			input, frames = append(input, inputFrame{Frame: media.Frame{DecodeTime: decodeTime, Data: frames[frameHeaderSize:end]}}), frames[end:]
			decodeTime += int64(7000 + 4000*math.Sin(float64(len(input))))
		}
	}
	slices.SortStableFunc(input, func(a, b inputFrame) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	for index := range input {
		input[index].format = format
	}
	runWithEachFFmpeg(t, "VP8 and Opus", func(t *testing.T, executable string) {
		var topSizes []string
		outputs := transcode(t, executable, input)
		for _, output := range outputs.pictures {
			top, _ := bitstream.ParsePictureFormat(media.VideoH264, output.Format.Video[len(output.Frames)-1].SPS)
			topSizes = append(topSizes, fmt.Sprint(top.Width, "x", top.Height))
		}
		assert.Equal(t, []string{"128x72", "256x144", "128x72", "72x128"}, slices.Compact(topSizes))
		assert.InDelta(t, 5*48000/1024, len(outputs.audio), 6)
	})
}

func TestUntaggedHighDefinitionSourceKeepsItsColors(t *testing.T) {
	t.Parallel()
	reference, err := png.Decode(bytes.NewReader(runFFmpeg(t, nil, scene+" -frames 1 -f apng")))
	require.NoError(t, err)
	stream := runFFmpeg(t, nil, scene+" -frames 10 -vf scale=1280:720:out_color_matrix=bt709,format=yuv420p,setparams=colorspace=unknown"+x264Options+mp4Options)
	runWithEachFFmpeg(t, "720p", func(t *testing.T, executable string) {
		outputs := transcode(t, executable, demultiplex(t, stream))
		thumbnail, err := jpeg.Decode(bytes.NewReader(outputs.thumbnail))
		require.NoError(t, err)
		for _, picture := range []image.Image{thumbnail, decodeLastPicture(t, outputs, 0)} {
			assert.InDeltaSlice(t, sampleQuadrants(reference), sampleQuadrants(picture), 7, "%T", picture)
		}
	})
}
