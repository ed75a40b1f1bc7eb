package control

import (
	"testing"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/origin"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestIDsOfEncodersCuesAreRecorded(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		metadatatest.RunInBackground(t, f.ReclaimCueIDs)
		f.writeState(t, partlog.State{Broadcast: partlog.Broadcast{Phase: partlog.PhaseLive, ID: 7, RecentCueIDs: []string{"old", "new"}}})
		for _, id := range []string{"new", "old"} {
			waitUntil(t, func() bool { return f.UsedCueIDs.Cached(origin.FormatCueKey("shop", 7, id)).Exists() })
		}
	})
}
