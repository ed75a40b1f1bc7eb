//go:build e2e

package e2e

import "testing"

func TestKnownIssueDisconnectionOmitsBFramesOfALongGroup(t *testing.T) {
	t.Parallel()
	omittedCount := countOmittedPictures(muxBFrames(t, 16, getArrivalTimeBeforeDisconnection))
	expectKnownIssue(t, "MEDIA-6", describeViolation(omittedCount > 0, "%d pictures are missing before the last one", omittedCount))
}
