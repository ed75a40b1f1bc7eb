//go:build e2e

package ingest

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/ingest/muxer"
	"vaselka/internal/ingest/normalizer"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

var pictureChecksumPattern = regexp.MustCompile(`(?m)0x[0-9a-f]{8}$`)

func listPictureChecksums(t *testing.T, movie []byte) []string {
	const arguments = "-xerror -err_detect +explode+careful+compliant+aggressive -i - -fps_mode passthrough -enc_time_base 1/90000 -f framecrc -"
	return pictureChecksumPattern.FindAllString(string(harness.PipeThroughFFmpeg(t, arguments, movie)), -1)
}

// normalizeMovie passes the video of a fragmented MP4 stream through a normalizer and a muxer, without its durations as RTMP would.
func normalizeMovie(t *testing.T, movie []byte, isTranscoded bool) (normalized []byte) {
	reader, err := fmp4.NewReader(bytes.NewReader(movie))
	require.NoError(t, err)
	input, n, startTime := new(normalizer.Normalizer), new(muxer.Muxer), time.Now()
	for frames, err := reader.ReadFrames(); err == nil; frames, err = reader.ReadFrames() {
		for _, frame := range frames {
			frame.Duration = 0
			now := startTime.Add(media.TicksToDuration(frame.DecodeTime))
			dated, err := input.Add(new(reader.Format()), []media.Frame{frame}, 0, now)
			require.NoError(t, err)
			format := reader.Format()
			if isTranscoded {
				format.KeyframeInterval = time.Second
			}
			require.NoError(t, n.Add(format, dated, now))
		}
	}
	require.NoError(t, n.Flush())
	outputs := n.TakeOutputs()
	initSection, err := fmp4.BuildInitSection(&outputs[0].Format.Video[0], nil)
	require.NoError(t, err)
	var fragment fmp4.Fragment
	for _, output := range outputs[1:] {
		fragment.Video = append(fragment.Video, output.Frames...)
	}
	pieces, _ := fragment.AppendSlices([][]byte{initSection})
	return slices.Concat(pieces...)
}

// A decoder must accept the skip pictures, and output the encoder's pictures unchanged and in order between them.
func TestSkipPicturesChangeNoOtherPicture(t *testing.T) {
	t.Parallel()
	// The pauses fall on every position of a group of B-frames.
	const source = `-f lavfi -i testsrc2=size=160x96:rate=30:duration=12 -vf select=lt(mod(n\,25)\,13) -fps_mode vfr -c:v libx264 -g 60 `
	for _, options := range []string{
		"-profile:v baseline",
		"-tune zerolatency -refs 4 -slices 3",
		"-bf 3 -b_strategy 0",
		"-bf 2 -b_strategy 0 -coder cavlc -preset veryfast",
		"-bf 1 -b_strategy 0 -flags +ildct -weightp 0",
		"-bf 0 -s 1920x1080 -t 3 -preset superfast",
		"-refs 1 -preset veryfast -tune zerolatency -slices 3",
		"-refs 1 -profile:v baseline",
	} {
		t.Run(options, func(t *testing.T) {
			movie := harness.PipeThroughFFmpeg(t, source+options+" -f mp4 -movflags empty_moov+frag_keyframe -", nil)
			normalized := normalizeMovie(t, movie, strings.Contains(options, "-refs 1"))
			expected, actual := listPictureChecksums(t, movie), listPictureChecksums(t, normalized)
			require.Greater(t, len(actual), len(expected)*11/10)
			require.Equal(t, expected, slices.Compact(actual))
			require.Equal(t, len(actual), harness.CountPrimaryPictures(t, normalized))
			if strings.Contains(options, "-refs 1") {
				require.Regexp(t, `Slice Header\n.*\n.*nal_ref_idc +00`, harness.TraceHeaders(t, normalizeMovie(t, movie, false)), "a host's own pictures are renumbered")
				// Order counts follow from frame numbers here, and so are distinct if every picture is a reference.
				require.NotRegexp(t, `Slice Header\n.*\n.*nal_ref_idc +00`, harness.TraceHeaders(t, normalized))
			}
		})
	}
}

// Each run of equal decoded pictures must be the encoder's next one.
func TestHeldPicturesKeepTheOrderOfBFrames(t *testing.T) {
	t.Parallel()
	for _, selection := range []string{`not(mod(n\,15)) -g 4`, `not(mod(n\,8)) -g 9`, `lt(mod(n\,25)\,12) -g 13`} {
		for _, options := range []string{"-bf 2 -b-pyramid none", "-bf 3", "-preset veryfast -b-pyramid strict", "-bf 6 -coder cavlc -slices 2", "-bf 3 -b-pyramid none -flags +ildct -weightp 0"} {
			movie := harness.PipeThroughFFmpeg(t, `-f lavfi -i testsrc2=size=160x96:rate=30:duration=12 -fps_mode vfr -vf select=lt(n\,50)+`+selection+
				" -c:v libx264 -threads 1 -b_strategy 0 -sc_threshold 0 "+options+" -f mp4 -movflags empty_moov+frag_keyframe -", nil)
			require.Equal(t, listPictureChecksums(t, movie), slices.Compact(listPictureChecksums(t, normalizeMovie(t, movie, false))), "%s %s", selection, options)
		}
	}
}

func TestHeldPicturesCopyNoRemovedReference(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-preset veryfast", "-preset veryfast -b-pyramid strict", "-refs 6 -weightp 2"} {
		movie := harness.PipeThroughFFmpeg(t, `-f lavfi -i testsrc2=size=160x96:rate=30:duration=20 -fps_mode vfr -vf fade=in:0:300,select=lt(sin(t*4+t*t/9)\,0.5)*gt(n\,20)`+
			" -c:v libx264 -threads 1 -b_strategy 0 -sc_threshold 0 -g 30 "+options+" -f mp4 -movflags empty_moov+default_base_moof -frag_duration 200000 -", nil)
		require.Subset(t, listPictureChecksums(t, normalizeMovie(t, movie, false)), listPictureChecksums(t, harness.PipeThroughFFmpeg(t, "-v error -i - -c copy -f h264 -", movie)), options)
	}
}
