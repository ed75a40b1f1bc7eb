package origin_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
)

// connectDatedHost starts the session of an ingest node, whose first frame arrives firstLatency after showStartTime.
func (c *channel) connectDatedHost(isBackup bool, showStartTime time.Time, firstLatency time.Duration) *liveHost {
	h := &liveHost{host: &host{t: c.t, session: encoder.NewSession(c.name, rand.Uint64()|1, showStartTime)}}
	config := native.PublisherConfig{Channel: c.name, StreamKey: c.streamKey, Format: h.session.Format(), SessionID: h.session.ID, IsBackup: isBackup, HasDates: true}
	config.Format.Video, config.PeerDialer = config.Format.Video[:1], memnet.NewDialer(c.cluster.etcd.TLSConfig)
	config.ListOrigins = c.cluster.listOrigins
	time.Sleep(time.Until(showStartTime.Add(firstLatency))) // An ingest node starts a session with its first frame.
	var err error
	h.Publisher, err = native.NewPublisher(config)
	require.NoError(c.t, err)
	c.t.Cleanup(h.Abort)
	return h
}

// startClocklessHost publishes as an ingest node does that gets each frame latency after its capture, and takes that for estimatedDelay.
func (c *channel) startClocklessHost(isBackup bool, firstHash uint32, showStartTime time.Time, latency, estimatedDelay time.Duration) *liveHost {
	return c.startQueuedHost(isBackup, firstHash, showStartTime, func(time.Duration) time.Duration { return latency }, estimatedDelay)
}

// startQueuedHost is startClocklessHost with a latency that falls with the time from the show's start to a frame's capture.
func (c *channel) startQueuedHost(isBackup bool, firstHash uint32, showStartTime time.Time, getLatency func(time.Duration) time.Duration, estimatedDelay time.Duration,
	signatureEdits ...func(*native.Signature),
) *liveHost {
	h := c.connectDatedHost(isBackup, showStartTime, getLatency(0))
	delay := media.SourceDelay{Duration: estimatedDelay}
	h.SetSourceDelay(delay)
	metadatatest.RunInBackground(c.t, func(ctx context.Context) {
		var meter media.CatchUpMeter
		for ; ; h.nextIndex++ {
			if captureTime := h.session.CaptureTime(h.nextIndex); !wait.Sleep(ctx, time.Until(captureTime.Add(getLatency(captureTime.Sub(showStartTime))))) {
				return
			}
			frame := h.session.BuildFrame(0, h.nextIndex)
			frame.CaptureTime = time.Now().Add(-estimatedDelay)
			fingerprints := []native.Fingerprint{{Hash: firstHash + uint32(h.nextIndex), Age: estimatedDelay}}
			signature := native.Signature{SourceDelay: delay, CatchUp: meter.Observe(frame.DecodeTime, frame.CaptureTime), Fingerprints: fingerprints}
			for _, edit := range signatureEdits {
				edit(&signature)
			}
			h.AddSignature(signature)
			if h.WriteFrames(frame) != nil {
				return
			}
		}
	})
	return h
}

// requireAdvancingFrames requires a switch at which the show's frames only advance.
func (c *channel) requireAdvancingFrames() {
	c.t.Helper()
	frames := c.listFrames()
	require.NotEqual(c.t, frames[0].SessionID, frames[len(frames)-1].SessionID)
	for index, frame := range frames[1:] {
		require.Greater(c.t, frame.Index, frames[index].Index)
	}
}

// requireAlignedSwitch also requires that the dates of the segments stay within 50 ms of one offset from their capture.
func (c *channel) requireAlignedSwitch(showStartTime time.Time) {
	c.t.Helper()
	c.requireAdvancingFrames()
	var phases []time.Duration
	for _, record := range c.listRecords() {
		if record.Kind == media.KindPart && record.Part == 0 { // Keyframes are captured at whole seconds.
			phases = append(phases, record.CaptureDate.Sub(showStartTime.Add(-500*time.Millisecond))%time.Second)
			require.InDelta(c.t, phases[0], phases[len(phases)-1], float64(50*time.Millisecond), "record %v", record.Position)
		}
	}
}

func TestSwitchRepeatsNoFrameAndKeepsTheDates(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct{ primaryLatency, primaryEstimate, backupLatency, backupEstimate time.Duration }{
		"only the primary's lookahead is known": {1100 * millisecond, 1100 * millisecond, 1100 * millisecond, 300 * millisecond},
		"only the backup's lookahead is known":  {700 * millisecond, 300 * millisecond, 700 * millisecond, 700 * millisecond},
		"slower backup":                         {300 * millisecond, 300 * millisecond, 2700 * millisecond, 300 * millisecond},
	} {
		for _, stopsWriter := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, stopsWriter=%v", name, stopsWriter), func(t *testing.T) {
				t.Parallel()
				memnet.RunTest(t, func(t *testing.T) {
					channel, startTime := startCluster(t).createChannel(t), time.Now()
					primary := channel.startClocklessHost(false, 0, startTime, test.primaryLatency, test.primaryEstimate)
					backup := channel.startClocklessHost(true, 0, startTime, test.backupLatency, test.backupEstimate)
					time.Sleep(time.Until(startTime.Add(5600*millisecond + test.primaryLatency)))
					if primary.Abort(); stopsWriter {
						channel.cluster.findNode(channel.readState().WriterName()).stop()
					}
					backup.waitUntilOnAir()
					time.Sleep(2 * time.Second)
					if !stopsWriter { // The successor continues the correction.
						channel.cluster.findNode(channel.readState().WriterName()).stop()
					}
					time.Sleep(4 * time.Second)
					channel.requireAlignedSwitch(startTime)
				})
			})
		}
	}
}

func TestBackupThatCatchesUpKeepsTheDates(t *testing.T) {
	// The backup's queue of 2 s drains at once. The primary's last frame is that of 8.6 s.
	for _, drainTime := range []time.Duration{6500 * time.Millisecond, 8500 * time.Millisecond, 10500 * time.Millisecond, 13500 * time.Millisecond, 17500 * time.Millisecond} {
		t.Run(drainTime.String(), func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				const latency = 800 * time.Millisecond
				channel, startTime := startCluster(t).createChannel(t), time.Now()
				primary := channel.startClocklessHost(false, 0, startTime, latency, latency)
				channel.startQueuedHost(true, 0, startTime, func(elapsed time.Duration) time.Duration {
					return latency + min(max(drainTime-elapsed, 0), 2*time.Second)
				}, media.AssumedSourceDelay)
				time.Sleep(time.Until(startTime.Add(8600*time.Millisecond + latency)))
				primary.Abort()
				time.Sleep(6 * time.Second)
				channel.cluster.findNode(channel.readState().WriterName()).stop()
				time.Sleep(7 * time.Second)
				channel.requireAlignedSwitch(startTime)
				records := channel.listRecords()
				require.InDelta(t, latency, records[len(records)-1].SourceDelay, float64(100*time.Millisecond))
			})
		})
	}
}

func TestSwitchRepeatsNoFrameAfterThePrimaryHasCaughtUpWhileMuted(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const latency, queueDuration = 300 * time.Millisecond, 2 * time.Second
		channel, startTime := startCluster(t).createChannel(t), time.Now()
		muteAudio := func(signature *native.Signature) {
			if time.Since(startTime) > 7*time.Second {
				signature.Fingerprints[0].Hash = 0
			}
		}
		primary := channel.startQueuedHost(false, 0, startTime, func(elapsed time.Duration) time.Duration {
			return latency + min(max(18*time.Second-elapsed, 0), queueDuration)
		}, latency, muteAudio)
		backup := channel.startQueuedHost(true, 0, startTime, func(time.Duration) time.Duration { return latency + queueDuration }, latency, muteAudio)
		time.Sleep(time.Until(startTime.Add(24600*time.Millisecond + latency)))
		primary.Abort()
		backup.waitUntilOnAir()
		time.Sleep(4 * time.Second)
		channel.requireAdvancingFrames()
	})
}

func TestSwitchToAnIngestNodeWithoutSignaturesRepeatsNoFrame(t *testing.T) {
	const latency = media.AssumedSourceDelay + 800*time.Millisecond
	// Such a node includes the lookahead over RTMP, and omits it over SRT.
	for _, backupEstimate := range []time.Duration{latency, media.AssumedSourceDelay} {
		t.Run(backupEstimate.String(), func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				channel, startTime := startCluster(t).createChannel(t), time.Now()
				getLatency := func(time.Duration) time.Duration { return latency }
				primary := channel.startQueuedHost(false, 0, startTime, getLatency, latency, func(signature *native.Signature) { signature.Lookahead = latency - media.AssumedSourceDelay })
				backup := channel.startQueuedHost(true, 0, startTime, getLatency, backupEstimate, func(signature *native.Signature) { *signature = native.Signature{} })
				time.Sleep(time.Until(startTime.Add(5600*time.Millisecond + latency)))
				primary.Abort()
				backup.waitUntilOnAir()
				time.Sleep(2 * time.Second)
				frames := channel.listFrames()
				index := slices.IndexFunc(frames, func(frame encoder.FrameInfo) bool { return frame.SessionID == backup.session.ID })
				require.Greater(t, frames[index].Index, frames[index-1].Index)
				records := channel.listRecords()
				require.InDelta(t, latency, records[len(records)-1].SourceDelay, float64(native.OfferInterval+50*time.Millisecond))
			})
		})
	}
}

func TestKnownIssueSwitchBetweenUnrelatedEncodersRepeatsFrames(t *testing.T) {
	t.Parallel()
	var repeatedCount int
	memnet.RunTest(t, func(t *testing.T) {
		channel, startTime := startCluster(t).createChannel(t), time.Now()
		primary := channel.startClocklessHost(false, 0, startTime, media.AssumedSourceDelay, media.AssumedSourceDelay)
		backup := channel.startClocklessHost(true, 1<<20, startTime, 3*time.Second, media.AssumedSourceDelay)
		time.Sleep(3 * time.Second)
		primary.Abort()
		backup.waitUntilOnAir()
		frames := channel.listFrames()
		index := slices.IndexFunc(frames, func(frame encoder.FrameInfo) bool { return frame.SessionID == backup.session.ID })
		repeatedCount = frames[index-1].Index + 1 - frames[index].Index
	})
	require.Positive(t, repeatedCount, "MEDIA-602 has disappeared")
	t.Skipf("MEDIA-602: the switch repeats %d frames", repeatedCount)
}

func TestKnownIssueRecordingThatFollowsALiveEncoderGetsItsLookahead(t *testing.T) {
	t.Parallel()
	const lookahead, delay = 800 * time.Millisecond, media.AssumedSourceDelay
	memnet.RunTest(t, func(t *testing.T) {
		channel, startTime := startCluster(t).createChannel(t), time.Now()
		declareLookahead := func(signature *native.Signature) { signature.Lookahead = lookahead }
		primary := channel.startQueuedHost(false, 0, startTime, func(time.Duration) time.Duration { return delay + lookahead }, delay+lookahead, declareLookahead)
		backup := channel.startQueuedHost(true, 1<<20, startTime, func(time.Duration) time.Duration { return delay }, delay, declareLookahead)
		time.Sleep(3 * time.Second)
		primary.Abort()
		backup.waitUntilOnAir()
		time.Sleep(2 * time.Second)
		records := channel.listRecords()
		require.InDelta(t, delay+lookahead, records[len(records)-1].SourceDelay, float64(50*time.Millisecond), "MEDIA-603 has disappeared")
	})
	t.Skipf("expected failure of MEDIA-603: the recording's dates are %v too early", lookahead)
}

func TestKnownIssueUndeclaredDelayMakesDatesTooRecent(t *testing.T) {
	t.Parallel()
	const undeclaredDelay = 1500 * time.Millisecond
	memnet.RunTest(t, func(t *testing.T) {
		channel, startTime := startCluster(t).createChannel(t), time.Now()
		channel.startClocklessHost(false, 0, startTime, media.AssumedSourceDelay+undeclaredDelay, media.AssumedSourceDelay).waitUntilOnAir()
		dateError := channel.listRecords()[0].CaptureDate.Sub(channel.listFrames()[0].CaptureTime)
		require.InDelta(t, undeclaredDelay, dateError, float64(50*time.Millisecond), "MEDIA-603 has disappeared")
	})
	t.Skipf("expected failure of MEDIA-603: dates are %v too recent", undeclaredDelay)
}

func (c *cluster) listOrigins() (origins []topology.Node) {
	for _, n := range c.nodes {
		origins = append(origins, n.Node)
	}
	return origins
}
