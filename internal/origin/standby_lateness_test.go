package origin_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
)

// slowUplink describes a host whose queue grows by a fifth of the media time from startTime on, up to maxQueueDelay.
type slowUplink struct{ sourceDelay, startTime, maxQueueDelay time.Duration }

// startHostOnUplink publishes as an ingest node does that detects the queue, and so gives each frame its true date.
func (c *channel) startHostOnUplink(isBackup bool, showStartTime time.Time, uplink slowUplink) *liveHost {
	h := c.connectDatedHost(isBackup, showStartTime, uplink.sourceDelay)
	metadatatest.RunInBackground(c.t, func(ctx context.Context) {
		for ; ; h.nextIndex++ {
			frame := h.session.BuildFrame(0, h.nextIndex)
			frame.CaptureTime = h.session.CaptureTime(h.nextIndex)
			delay := uplink.sourceDelay + min(max(frame.CaptureTime.Sub(showStartTime)-uplink.startTime, 0)/5, uplink.maxQueueDelay)
			if !wait.Sleep(ctx, time.Until(frame.CaptureTime.Add(delay))) {
				return
			}
			h.SetSourceDelay(media.SourceDelay{Duration: delay})
			h.AddSignature(native.Signature{SourceDelay: media.SourceDelay{Duration: uplink.sourceDelay}})
			if h.WriteFrames(frame) != nil {
				return
			}
		}
	})
	return h
}

func TestStandbyReplacesAStreamThatIsSecondsLater(t *testing.T) {
	const delay, second = media.AssumedSourceDelay, time.Second
	for name, test := range map[string]struct {
		primary, backup slowUplink
		switchCount     int
	}{
		"late primary":                {slowUplink{delay, 5 * second, 6 * second}, slowUplink{sourceDelay: delay}, 1},
		"primary that is 2.5 s late":  {slowUplink{delay, 5 * second, 2500 * time.Millisecond}, slowUplink{sourceDelay: delay}, 0},
		"shared uplink":               {slowUplink{delay, 5 * second, 6 * second}, slowUplink{delay, 5 * second, 5 * second}, 0},
		"source delay without queue":  {slowUplink{sourceDelay: 4 * second}, slowUplink{sourceDelay: delay}, 0},
		"backup that gets late later": {slowUplink{delay, 5 * second, 4 * second}, slowUplink{delay, 25 * second, 5 * second}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				channel, startTime := startCluster(t).createChannel(t), time.Now()
				primary := channel.startHostOnUplink(false, startTime, test.primary)
				backup := channel.startHostOnUplink(true, startTime, test.backup)
				// A window holds fewer records than the show has.
				sessionIDs := []uint64{primary.session.ID}
				for range 11 {
					time.Sleep(5 * second)
					for _, id := range channel.listPublishedSessions() {
						if !slices.Contains(sessionIDs, id) {
							sessionIDs = append(sessionIDs, id)
						}
					}
				}
				require.Equal(t, []uint64{primary.session.ID, backup.session.ID}[:test.switchCount+1], sessionIDs)
				require.Equal(t, test.switchCount == 1, primary.Statistics().IsStandby)
				require.Equal(t, test.switchCount == 0, backup.Statistics().IsStandby)
			})
		})
	}
}
