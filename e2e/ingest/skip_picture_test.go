//go:build e2e

package ingest

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

var pictureChecksumPattern = regexp.MustCompile(`(?m)0x[0-9a-f]{8}$`)

func listPictureChecksums(t *testing.T, movie []byte) []string {
	const arguments = "-xerror -err_detect +explode+careful+compliant+aggressive -i - -fps_mode passthrough -enc_time_base 1/90000 -f framecrc -"
	return pictureChecksumPattern.FindAllString(string(harness.PipeThroughFFmpeg(t, arguments, movie)), -1)
}

// passMovieThrough returns the video of a fragmented MP4 stream as the muxer outputs it, if it arrives as RTMP would.
func passMovieThrough(t *testing.T, movie []byte) (passed []byte, repairCause string) {
	format, frames, repairCause := multiplexMovie(t, movie, func(frame media.Frame) int64 { return frame.DecodeTime })
	initSection, err := fmp4.BuildInitSection(&format.Video[0], nil)
	require.NoError(t, err)
	pieces := [][]byte{initSection}
	for index := range frames {
		pieces, _ = (&fmp4.Fragment{Video: frames[index : index+1]}).AppendSlices(pieces)
	}
	return slices.Concat(pieces...), repairCause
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
			passed, repairCause := passMovieThrough(t, movie)
			require.Empty(t, repairCause)
			expected, actual := listPictureChecksums(t, movie), listPictureChecksums(t, passed)
			require.Greater(t, len(actual), len(expected)*11/10)
			require.Equal(t, expected, slices.Compact(actual))
			require.Equal(t, len(actual), harness.CountPrimaryPictures(t, passed))
		})
	}
}

// Each run of equal decoded pictures must be a later one of the encoder's. None is missing, unless a group lasts too long.
func TestHeldPicturesKeepTheOrderOfBFrames(t *testing.T) {
	t.Parallel()
	const maxGroupSpan, regularPictureCount = 39, 40 // 1.3 s, and the pictures before the first slow group
	for selection, pictureInterval := range map[string]int{`not(mod(n\,30)) -g 4`: 30, `not(mod(n\,15)) -g 4`: 15, `not(mod(n\,8)) -g 9`: 8, `lt(mod(n\,25)\,12) -g 13`: 1} {
		for options, bFrameCount := range map[string]int{
			"-bf 2 -b-pyramid none": 2, "-bf 3": 3, "-preset veryfast -b-pyramid strict": 3, "-bf 6 -coder cavlc -slices 2": 6, "-bf 3 -b-pyramid none -flags +ildct -weightp 0": 3,
		} {
			movie := harness.PipeThroughFFmpeg(t, `-f lavfi -i testsrc2=size=160x96:rate=30:duration=12 -fps_mode vfr -vf select=lt(n\,50)+`+selection+
				" -c:v libx264 -threads 1 -b_strategy 0 -sc_threshold 0 "+options+" -f mp4 -movflags empty_moov+frag_keyframe -", nil)
			passed, repairCause := passMovieThrough(t, movie)
			expected, actual := listPictureChecksums(t, movie), slices.Compact(listPictureChecksums(t, passed))
			if repairCause != "" && bFrameCount*pictureInterval > maxGroupSpan {
				slowPictures := slices.DeleteFunc(expected[regularPictureCount:], func(checksum string) bool { return !slices.Contains(actual, checksum) })
				expected = expected[:regularPictureCount+len(slowPictures)]
			}
			require.Equal(t, expected, actual, "%s %s: %s", selection, options, repairCause)
		}
	}
}

func TestHeldPicturesCopyNoRemovedReference(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-preset veryfast", "-preset veryfast -b-pyramid strict", "-refs 6 -weightp 2"} {
		movie := harness.PipeThroughFFmpeg(t, `-f lavfi -i testsrc2=size=160x96:rate=30:duration=20 -fps_mode vfr -vf fade=in:0:300,select=lt(sin(t*4+t*t/9)\,0.5)*gt(n\,20)`+
			" -c:v libx264 -threads 1 -b_strategy 0 -sc_threshold 0 -g 30 "+options+" -f mp4 -movflags empty_moov+default_base_moof -frag_duration 200000 -", nil)
		passed, _ := passMovieThrough(t, movie)
		require.Equal(t, listPictureChecksums(t, harness.PipeThroughFFmpeg(t, "-v error -i - -c copy -f h264 -", movie)), slices.Compact(listPictureChecksums(t, passed)), options)
	}
}
