//go:build e2e

package ingest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
)

// The host makes each picture just before it sends it, but its timestamps count only 0.7 s a second.
func TestKnownIssueSlowTimestampsGiveOldDates(t *testing.T) {
	t.Parallel()
	current := harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil)), "shop", "144p")
	harness.StartFFmpeg(t, strings.Replace(harness.PhoneArguments, "-re ", "-readrate 0.7 ", 1)+" -g 30"+current.FormatOutput("rtmp", "origin-1"))
	part := current.WaitForParts(t, 30)[29]
	var violation error
	if age := part.ListedTime.Sub(part.Segment.Date) - time.Duration(part.Position.Part+1)*media.PartTarget; age > 2*time.Second {
		violation = fmt.Errorf("a part that has just been captured is dated %v ago", age)
	}
	harness.ExpectKnownIssue(t, "MEDIA-14", violation)
}
