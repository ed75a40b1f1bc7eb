package player_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/media"
)

// The session checks the driver's contract and the order of frames throughout, and playback must resume afterwards.
func TestRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSession(t, rapid.SampledFrom(append(baseline.Names(), "", "", "", "")).Draw(t, "algorithm"))
		for range rapid.IntRange(1, 12).Draw(t, "fault count") {
			s.injectFault(func(label string, count int) int { return rapid.IntRange(0, count-1).Draw(t, label) })
			s.runFor(time.Duration(rapid.IntRange(10, 3000).Draw(t, "milliseconds")) * time.Millisecond)
		}
		s.requireRecovery()
	})
}

// Each case once failed TestRandomFaults. A fault is the indexes that injectFault draws, and the milliseconds after it.
func TestRecordedFaults(t *testing.T) {
	for index, recorded := range []struct {
		algorithm string
		faults    [][]int
	}{
		{"lolp-tuned", [][]int{
			{2, 0, 2, 10}, {1, 9, 1, 10}, {1, 2, 2, 2, 1, 33}, {1, 3, 3, 23}, {0, 7, 0, 0, 5, 195}, {0, 1, 2, 22},
			{0, 4, 73}, {0, 0, 1, 10}, {0, 2, 1, 22}, {1, 7, 2, 1710}, {1, 7, 1, 10}, {1, 0, 10},
		}},
		{"lolp-tuned", [][]int{
			{1, 7, 1, 15}, {1, 5, 2007}, {0, 5, 0, 2, 3, 85}, {0, 1, 2, 11}, {1, 4, 0, 0, 1, 11}, {0, 2, 0, 2035},
			{1, 7, 2, 12}, {2, 1, 0, 18},
		}},
		{"lolp-tuned", [][]int{
			{0, 3, 0, 13}, {0, 2, 74, 13}, {1, 0, 919}, {1, 0, 11}, {1, 3, 4, 11}, {1, 7, 2, 647},
			{1, 7, 1, 50}, {0, 7, 0, 1, 3, 13}, {1, 6, 2, 11}, {0, 0, 0, 11}, {1, 0, 11},
		}},
		{"l2a-tuned", [][]int{
			{2, 2, 3, 11}, {0, 0, 1, 1080}, {1, 9, 1, 1417}, {0, 1, 0, 10}, {0, 5, 2, 0, 4, 486}, {0, 0, 1, 10},
			{2, 1, 1, 58}, {2, 2, 3, 1077}, {2, 1, 2, 122}, {1, 7, 2, 1260}, {1, 7, 1, 14}, {1, 0, 70},
		}},
		{"robustmpc", [][]int{
			{1, 1, 1, 1, 1, 0, 469}, {2, 0, 3, 11}, {0, 6, 2, 2, 2, 33}, {1, 1, 1, 1, 1, 1, 13}, {0, 6, 2, 1, 5, 31}, {2, 3, 1, 13},
			{1, 1, 1, 1, 2, 1, 1025}, {1, 7, 1, 10}, {1, 8, 2, 1, 21},
		}},
		{"hlsjs", [][]int{{0, 1, 1, 10}, {0, 0, 0, 10}, {1, 11, 2, 1307}, {2, 1, 1, 381}, {0, 2, 291, 1096}, {1, 8, 2, 1, 10}}},
	} {
		t.Run(fmt.Sprint(index, " ", recorded.algorithm), func(t *testing.T) {
			s := newSession(t, recorded.algorithm)
			for _, values := range recorded.faults {
				s.injectFault(func(string, int) (index int) {
					index, values = values[0], values[1:]
					return index
				})
				require.Len(t, values, 1)
				s.runFor(time.Duration(values[0]) * time.Millisecond)
			}
			s.requireRecovery()
		})
	}
}

func (s *session) requireRecovery() {
	s.clearFaults()
	// Responses keep the arrival times of the bandwidth at which they were sent, so the faults end with the last one.
	s.runFor(max(0, s.linkFreeTime-s.now) + 45*time.Second)
	require.NotEmpty(s.t, s.intervals)
	require.Greater(s.t, s.intervals[len(s.intervals)-1].End, s.now-deadline)
	require.Less(s.t, s.latency(), 40*time.Second)
	s.player.Stop(s.now)
	require.Empty(s.t, s.connections)
	require.Empty(s.t, s.bodies)
}

func (s *session) clearFaults() {
	clear(s.faults)
	s.cdn.isClosed, s.cdn.delay = false, 0
	s.isOffline, s.bandwidth, s.roundTrip = false, 20e6, 50*time.Millisecond
	s.channel.isStopped, s.channel.absentRungs, s.channel.targetBacklog = false, nil, 0
	s.channel.keyframeSegmentCount = 1
}

// indexDrawer returns an index below count.
type indexDrawer func(label string, count int) int

func drawValue[T any](draw indexDrawer, label string, values ...T) T {
	return values[draw(label, len(values))]
}

// injectFault changes the network, the broadcast or the viewer's choices.
func (s *session) injectFault(draw indexDrawer) {
	drawValue(draw, "area", s.changeNetwork, s.changeBroadcast, s.changeViewing, s.changeCDN)(draw)
}

func (s *session) changeNetwork(draw indexDrawer) {
	switch draw("network change", 8) {
	case 0:
		s.silenceConnections()
		s.isOffline = drawValue(draw, "offline", false, true)
	case 1:
		s.bandwidth = drawValue(draw, "bandwidth", 250e3, 1e6, 4e6, 50e6)
	case 2:
		s.roundTrip += time.Duration(1+draw("added round trip", 300)) * time.Millisecond
	case 3:
		s.edges = drawValue(draw, "edges", [2]string{primary, backup}, [2]string{backup, primary}, [2]string{spare, primary})
	case 4:
		for _, server := range []string{primary, backup, spare, router} {
			s.setFault(server, faultKilled)
		}
	default:
		s.retryAfter = drawValue(draw, "Retry-After", "1", "", "3")
		s.setFault(drawValue(draw, "server", primary, backup, router), serverFault(draw("server fault", int(faultNotLive)+1)))
	}
}

func (s *session) changeBroadcast(draw indexDrawer) {
	next := &s.channel.next
	change := draw("broadcast change", 12)
	if change > 1 {
		s.channel.endSegment()
	}
	switch change {
	case 0:
		s.channel.isStopped = !s.channel.isStopped
	case 1:
		s.channel.cues = drawCues(draw, s.channel.dateOrigin.Add(s.now).Truncate(time.Millisecond))
	case 2:
		s.channel.absentRungs = nil
		for range draw("absent rung count", 4) {
			s.channel.absentRungs = append(s.channel.absentRungs, draw("absent rung", topRung+1))
		}
	case 3:
		s.runAbsence(1 + draw("gap count", 5))
	case 4:
		next.DiscontinuityCount++
		next.InitID++
		next.IsSourceDelayMeasured = drawValue(draw, "measured", true, false)
		next.SourceDelay = drawValue(draw, "listed source delay", sourceDelay, 2*sourceDelay)
		s.channel.dateOrigin = s.channel.dateOrigin.Add(drawValue(draw, "clock step", 0, time.Minute, -time.Minute))
	case 5:
		next.Timeline, next.Index, next.Position = next.Timeline+1, 0, media.Position{Sequence: next.Sequence + 3600}
	case 6:
		s.channel.segmentPartCount = drawValue(draw, "segment part count", 5, 3, 7)
	case 7:
		s.channel.changeLadder(drawValue(draw, "ladder", testLadder, testLadder[:2], testLadder[1:]))
	case 8:
		s.channel.targetBacklog = drawValue(draw, "backlog", 0, 2*time.Second, 10*time.Second)
		s.runFor(drawValue(draw, "backlog duration", 0, 5*s.channel.targetBacklog))
	case 9:
		s.channel.dateOrigin = s.channel.dateOrigin.Add(-drawValue(draw, "date correction", 30*time.Millisecond, 600*time.Millisecond))
	case 10:
		next.Ladder = scaleLadder(next.Ladder, drawValue(draw, "bitrate factor", 0.8, 1.25))
	case 11:
		s.channel.keyframeSegmentCount = drawValue[uint64](draw, "keyframe interval", 1, 1, 3)
	}
}

func drawCues(draw indexDrawer, date time.Time) []media.Cue {
	cue := media.Cue{
		ID: "deal #1", Revision: 1 + draw("revision", 2), StartDate: date, Duration: 8 * time.Second,
		Attributes: []media.CueAttribute{
			{Name: "TITLE", Value: `50% off, "thé" {vert}` + " Caf\xe9"},
			{Name: drawValue(draw, "name", media.CueDurationName, "LOT-ID"), Value: drawValue(draw, "value", "8.5", "1m30s", " 9000MS")},
		},
	}
	if cue.EndReason = drawValue(draw, "end reason", "", media.CueSoldOut); cue.EndReason != "" {
		cue.EndDate = date.Add(time.Second)
	}
	return []media.Cue{cue}
}

func (s *session) changeViewing(draw indexDrawer) {
	switch draw("viewing change", 4) {
	case 0:
		s.isWatchedOnEdges = !s.isWatchedOnEdges
		s.prefetch(drawValue(draw, "prefetched URL", nextURL, routerURL, primary+"/live/other/index.m3u8", ""))
	case 1:
		s.changeChannel(drawValue(draw, "URL", nextURL, routerURL, primary+"/live/other/index.m3u8?token=1"))
	case 2:
		s.bitrateCeiling = drawValue(draw, "bitrate ceiling", 0, 0, 1, 1_000_000)
	case 3:
		bitrate := drawValue(draw, "max bitrate", 0, 0, 1_400_000)
		s.player.SetMaxBitrate(bitrate)
		s.recordCall("setMaxBitrate", bitrate)
	}
}
