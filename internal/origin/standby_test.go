package origin_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

// liveHost writes each frame at its capture time, unless it is stalled. It then writes them when the stall ends.
type liveHost struct {
	*host
	isStalled atomic.Bool
}

func (c *channel) startLiveHost(isBackup bool, firstNodeIndex int) *liveHost {
	c.isBackup = isBackup
	h := &liveHost{host: c.startHost(firstNodeIndex)}
	metadatatest.RunInBackground(c.t, func(ctx context.Context) {
		for ctx.Err() == nil && (h.isStalled.Load() || h.writeFrame() == nil) {
			time.Sleep(time.Until(h.session.CaptureTime(h.nextIndex)))
			if h.isStalled.Load() {
				time.Sleep(pollInterval)
			}
		}
	})
	return h
}

func (h *liveHost) stall(duration time.Duration) {
	h.isStalled.Store(true)
	time.Sleep(duration)
	h.isStalled.Store(false)
}

func (h *liveHost) waitUntilOnAir() {
	h.t.Helper()
	startTime := time.Now()
	waitUntil(h.t, func() bool { return h.Statistics().PartCommitTime.After(startTime) })
}

func (h *liveHost) waitUntilStandingBy() {
	h.t.Helper()
	waitUntil(h.t, func() bool { return h.Statistics().IsStandby })
}

// startRedundantHosts delays the backup's keyframes by keyframeOffset.
func (c *channel) startRedundantHosts(keyframeOffset time.Duration) (primary, backup *liveHost) {
	primary = c.startLiveHost(false, 0)
	time.Sleep(time.Second + keyframeOffset)
	backup = c.startLiveHost(true, 1)
	backup.waitUntilStandingBy()
	time.Sleep(2 * time.Second)
	return primary, backup
}

// listPublishedSessions returns the session of each run of frames. It requires that no gap is listed, that capture times rise, and that
// exactly the changes of session follow a discontinuity.
func (c *channel) listPublishedSessions() (sessionIDs []uint64) {
	c.t.Helper()
	var previous encoder.FrameInfo
	for _, frame := range c.listFrames() {
		require.True(c.t, frame.CaptureTime.After(previous.CaptureTime), "frame %d steps back from %v to %v", frame.Index, previous.CaptureTime, frame.CaptureTime)
		if frame.SessionID != previous.SessionID {
			require.True(c.t, frame.IsKeyframe)
			sessionIDs = append(sessionIDs, frame.SessionID)
		} else {
			require.Equal(c.t, previous.Index+1, frame.Index)
		}
		previous = frame
	}
	records := c.listRecords()
	for _, record := range records {
		require.NotEqual(c.t, media.KindGap, record.Kind)
	}
	require.EqualValues(c.t, len(sessionIDs)-1, records[len(records)-1].DiscontinuityCount-records[0].DiscontinuityCount)
	return sessionIDs
}

func (c *channel) getWriterReport() *status.Writer {
	var report status.Report
	c.cluster.findNode(c.readState().WriterName()).service.FillReport(&report)
	return report.Channels[c.name].Writer
}

func TestBackupTakesOverInTime(t *testing.T) {
	for name, injectFault := range map[string]func(*liveHost){
		"crash":   func(h *liveHost) { h.Abort() },
		"silence": func(h *liveHost) { h.isStalled.Store(true) },
		"stop":    func(h *liveHost) { require.NoError(h.t, h.Close(h.t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				cluster := startCluster(t)
				for keyframeOffset := time.Duration(0); keyframeOffset < time.Second; keyframeOffset += 170 * time.Millisecond {
					channel := cluster.createChannel(t)
					primary, backup := channel.startRedundantHosts(keyframeOffset)
					require.Equal(t, &status.Standby{NodeName: "origin-1", IsBackup: true, IsReady: true}, channel.getWriterReport().Standby)
					time.Sleep(time.Until(primary.session.StartTime.Add(5150 * time.Millisecond)))
					injectFault(primary)
					backup.waitUntilOnAir()
					require.Less(t, time.Since(primary.Statistics().PartCommitTime), 1500*time.Millisecond, "keyframe offset %v", keyframeOffset)
					require.Equal(t, []uint64{primary.session.ID, backup.session.ID}, channel.listPublishedSessions())
					require.True(t, channel.getWriterReport().Session.IsBackup)
					primary.Abort()
					backup.Abort()
				}
			})
		})
	}
}

func runRedundantShow(t *testing.T, test func(t *testing.T, channel *channel, primary, backup *liveHost)) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		primary, backup := channel.startRedundantHosts(300 * time.Millisecond)
		test(t, channel, primary, backup)
	})
}

func TestRecoveredPrimaryStandsByUntilTheBackupFails(t *testing.T) {
	runRedundantShow(t, func(t *testing.T, channel *channel, primary, backup *liveHost) {
		primary.stall(700 * time.Millisecond)
		time.Sleep(time.Second)
		require.Equal(t, []uint64{primary.session.ID}, channel.listPublishedSessions(), "a short stall causes no switch")

		primary.stall(3 * time.Second)
		time.Sleep(10 * time.Second)
		require.True(t, primary.Statistics().IsStandby)
		require.Equal(t, []uint64{primary.session.ID, backup.session.ID}, channel.listPublishedSessions())

		backup.Abort()
		primary.waitUntilOnAir()
		require.Equal(t, []uint64{primary.session.ID, backup.session.ID, primary.session.ID}, channel.listPublishedSessions())
	})
}

func TestStreamsThatArriveInBurstsDoNotAlternate(t *testing.T) {
	runRedundantShow(t, func(t *testing.T, channel *channel, primary, backup *liveHost) {
		for _, h := range []*liveHost{primary, backup} {
			metadatatest.RunInBackground(t, func(ctx context.Context) {
				for ctx.Err() == nil {
					h.stall(1150 * time.Millisecond)
					time.Sleep(2 * pollInterval)
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, len(channel.listPublishedSessions()), 2)
	})
}

func TestStalledBackupDoesNotReplaceAStalledPrimary(t *testing.T) {
	runRedundantShow(t, func(t *testing.T, channel *channel, primary, backup *liveHost) {
		backup.isStalled.Store(true)
		primary.stall(1200 * time.Millisecond)
		time.Sleep(time.Second)
		require.Equal(t, []uint64{primary.session.ID}, channel.listPublishedSessions())
		require.False(t, channel.getWriterReport().Standby.IsReady)
	})
}

func TestTakeoverOfTheWriterKeepsBothRoles(t *testing.T) {
	for _, isOnBackup := range []bool{false, true} {
		t.Run(fmt.Sprint("backup on the air: ", isOnBackup), func(t *testing.T) {
			runRedundantShow(t, func(t *testing.T, channel *channel, active, standby *liveHost) {
				if isOnBackup {
					active.stall(3 * time.Second)
					active, standby = standby, active
					standby.waitUntilStandingBy()
				}
				expected := channel.listPublishedSessions()
				channel.waitUntilReplicated()
				channel.cluster.findNode(channel.readState().WriterName()).stop()
				time.Sleep(5 * time.Second)
				require.Equal(t, expected, channel.listPublishedSessions())
				active.Abort()
				standby.waitUntilOnAir()
				require.Equal(t, append(expected, standby.session.ID), channel.listPublishedSessions())
			})
		})
	}
}

func TestThirdEncoderIsRefused(t *testing.T) {
	runRedundantShow(t, func(t *testing.T, channel *channel, primary, backup *liveHost) {
		channel.startLiveHost(true, 2).waitForRefusal(native.ReasonBusy)
		channel.startLiveHost(false, 2).waitForRefusal(native.ReasonBusy)
		require.NoError(t, backup.End(t.Context()), "a backup that stands by only leaves")
		primary.waitUntilOnAir()
		require.Nil(t, channel.getWriterReport().Standby)
		require.Equal(t, []uint64{primary.session.ID}, channel.listPublishedSessions())
	})
}

func TestStandbyWithARevokedKeyNeverTakesOver(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		primary := channel.startLiveHost(false, 0)
		primary.waitUntilOnAir()
		channel.streamKey = "backup"
		channel.update(func(value *metadata.Channel) {
			value.StreamKeys = append(value.StreamKeys, metadata.NewStreamKey(channel.streamKey))
		})
		time.Sleep(time.Second)
		backup := channel.startLiveHost(true, 1)
		backup.waitUntilStandingBy()

		channel.update(func(value *metadata.Channel) { value.StreamKeys = value.StreamKeys[:1] })
		backup.waitForRefusal(native.ReasonUnauthorized)
		primary.stall(1200 * time.Millisecond)
		primary.waitUntilOnAir()
		require.Equal(t, []uint64{primary.session.ID}, channel.listPublishedSessions())
	})
}

func TestEndByThePrimaryStopsTheBackup(t *testing.T) {
	for name, endShow := range map[string]func(*channel, *liveHost) error{
		"on the air": func(c *channel, primary *liveHost) error { return primary.End(c.t.Context()) },
		"standing by": func(c *channel, primary *liveHost) error {
			primary.stall(3 * time.Second)
			primary.waitUntilStandingBy()
			return primary.End(c.t.Context())
		},
		"disconnected": func(c *channel, primary *liveHost) error {
			primary.Abort()
			time.Sleep(3 * time.Second)
			return c.endBroadcast(native.Identity{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRedundantShow(t, func(t *testing.T, channel *channel, primary, backup *liveHost) {
				require.NoError(t, endShow(channel, primary))
				backup.waitForRefusal(native.ReasonEnded)
				reconnected := channel.startLiveHost(true, 1)
				time.Sleep(5 * time.Second)
				require.NoError(t, reconnected.Err())
				require.True(t, channel.readState().IsEnded())
			})
		})
	}
}

func TestBackupWaitsForItsShowAndStartsNone(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		channel.isBackup = true
		expiring := channel.startHost(0)
		time.Sleep(native.MaxBroadcastWait - 5*time.Second)
		backup := channel.startLiveHost(true, 1)
		require.Contains(t, expiring.waitForRefusal(native.ReasonEnded), "a backup stream starts none")
		require.False(t, channel.readState().IsOpen())

		primary := channel.startLiveHost(false, 0)
		backup.waitUntilStandingBy()
		primary.waitUntilOnAir()
		require.Equal(t, []uint64{primary.session.ID}, channel.listPublishedSessions())
	})
}
