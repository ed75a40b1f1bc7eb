package player_test

import (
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
			injectRandomFault(t, s)
			s.runFor(time.Duration(rapid.IntRange(10, 3000).Draw(t, "milliseconds")) * time.Millisecond)
		}
		clear(s.faults)
		s.isOffline, s.bandwidth, s.roundTrip = false, 20e6, 50*time.Millisecond
		s.channel.isStopped, s.channel.absentRungs = false, nil
		// Responses keep the arrival times of the bandwidth at which they were sent, so the faults end with the last one.
		s.runFor(max(0, s.linkFreeTime-s.now) + 45*time.Second)
		require.NotEmpty(t, s.intervals)
		require.Greater(t, s.intervals[len(s.intervals)-1].End, s.now-deadline)
		require.Less(t, s.latency(), 40*time.Second)
		s.player.Stop(s.now)
		require.Empty(t, s.connections)
		require.Empty(t, s.bodies)
	})
}

func injectRandomFault(t *rapid.T, s *session) {
	switch next := &s.channel.next; rapid.IntRange(0, 11).Draw(t, "fault") {
	case 0:
		server := rapid.SampledFrom([]string{primary, backup, router}).Draw(t, "server")
		s.setFault(server, serverFault(rapid.IntRange(0, int(faultSlow)).Draw(t, "server fault")))
	case 1:
		s.silenceConnections()
		s.isOffline = rapid.Bool().Draw(t, "offline")
	case 2:
		s.bandwidth = rapid.SampledFrom([]float64{250e3, 1e6, 4e6, 50e6}).Draw(t, "bandwidth")
	case 3:
		s.roundTrip += time.Duration(rapid.IntRange(1, 300).Draw(t, "added round trip")) * time.Millisecond
	case 4:
		s.channel.isStopped = !s.channel.isStopped
	case 5:
		s.channel.endSegment()
		s.channel.absentRungs = rapid.SliceOfN(rapid.IntRange(0, topRung), 0, 3).Draw(t, "absent rungs")
	case 6:
		s.channel.endSegment()
		s.publish(media.KindGap, time.Second)
		next.DiscontinuityCount++
	case 7:
		s.channel.endSegment()
		next.DiscontinuityCount++
		next.InitID++
	case 8:
		next.Timeline, next.Index, next.Position = next.Timeline+1, 0, media.Position{Sequence: next.Sequence + 3600}
	case 9:
		s.prefetch(rapid.SampledFrom([]string{nextURL, primary + "/live/other/index.m3u8", ""}).Draw(t, "prefetched URL"))
	case 10:
		s.changeChannel(rapid.SampledFrom([]string{nextURL, routerURL}).Draw(t, "URL"))
	case 11:
		s.bitrateCeiling = rapid.SampledFrom([]int{0, 1, 1e6}).Draw(t, "bitrate ceiling")
	}
}
