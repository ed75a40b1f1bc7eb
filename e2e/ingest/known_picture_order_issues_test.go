//go:build e2e

package ingest

import (
	"regexp"
	"slices"
	"strconv"
	"testing"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
)

func TestKnownIssueDisconnectionOmitsBFramesBeforeItsMark(t *testing.T) {
	t.Parallel()
	times := muxBFrames(t, func(frame media.Frame) int64 {
		if frame.DecodeTime > betweenBFrames+3000 { // Only the first of two B-frames arrives.
			return -1
		}
		return frame.DecodeTime
	})
	omittedCount := int((times[len(times)-1]-times[0])/3000) + 1 - len(times)
	harness.ExpectKnownIssue(t, "MEDIA-6", harness.DescribeViolation(omittedCount > 0, "%d pictures are missing before the last one", omittedCount))
}

func TestKnownIssuePauseOfALadderWithBFramesListsAGap(t *testing.T) {
	t.Parallel()
	// The video has 10 frames/s. Only the recorded rung has B-frames.
	current, _ := publishRecording(t, `:duration=30,select=lt(mod(n\,71)\,24+floor(n/71))*not(mod(n\,3)) -f lavfi -i sine=duration=30 -map 0 -map 0 -map 1`+
		" -c:a aac -c:v libx264 -g 10 -sc_threshold 0 -b_strategy 0 -s:v:0 64x36 -bf:v:0 0 -bf:v:1 8", "srt", true)
	hasGap := slices.ContainsFunc(current.WaitForParts(t, 50), func(part harness.RecordedPart) bool { return part.IsGap })
	harness.ExpectKnownIssue(t, "MEDIA-180", harness.DescribeViolation(hasGap, "a part of one rung is a gap"))
}

func TestKnownIssueHeldPictureIsTheNextKeyframe(t *testing.T) {
	t.Parallel()
	movie := harness.PipeThroughFFmpeg(t, "-f lavfi -i testsrc2=size=160x96:rate=1:duration=12 -c:v libx264 -g 4 -b_strategy 0 -f mp4 -movflags empty_moov+frag_keyframe -", nil)
	report := harness.PipeThroughFFmpeg(t, "-v fatal -i - -vf metadata=add:key=name:value=1,metadata=print:file=- -f null -", normalizeMovie(t, movie, false))
	var times []int
	for _, match := range regexp.MustCompile(`pts:(\d+)`).FindAllSubmatch(report, -1) {
		value, _ := strconv.Atoi(string(match[1]))
		times = append(times, value)
	}
	harness.ExpectKnownIssue(t, "MEDIA-230", harness.DescribeViolation(!slices.IsSorted(times), "a copy of a keyframe is presented before an earlier picture"))
}

func TestKnownIssueEarlyPictureOfAnUploadLosesTranscodedVideo(t *testing.T) {
	t.Parallel()
	current, _ := publishRecording(t, `:duration=30,select=lt(mod(n\,29)\,19) -f lavfi -i sine=duration=30 -c:a aac -c:v libx264 -b_strategy 0`, "mp4", false)
	harness.ExpectKnownError(t, "MEDIA-232", harness.FindLoss(current.WaitForParts(t, 25)), "frames and discontinuity sequence 1")
}
