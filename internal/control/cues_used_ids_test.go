package control

import (
	"testing"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestIDsOfEncodersCuesAreRecorded(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		metadatatest.RunInBackground(t, f.ReclaimCueIDs)
		f.writeState(t, partlog.State{Timeline: 7, Members: []partlog.Member{{Name: "origin-1"}}, Summary: partlog.Summary{
			RecentCueIDs: []string{"new"}, Events: []media.Event{{BroadcastID: 7, Cue: media.Cue{ID: "old"}}},
		}})
		for _, id := range []string{"new", "old"} {
			waitUntil(t, func() bool { return f.UsedCueIDs.Cached(origin.FormatCueKey("shop", 7, id)).Exists() })
		}
	})
}
