package player_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/player"
)

func TestRunningCueIsReportedAtOnceAndAgainAtItsEarlyEnd(t *testing.T) {
	s := startSteadySession(t)
	startDate, endTime := s.channel.dateOrigin.Add(s.now-time.Minute), s.now
	buildCue := func(id string, duration time.Duration) media.Cue {
		return media.Cue{ID: id, Revision: 1, StartDate: startDate, Duration: duration}
	}
	running, soldOut := buildCue("running", time.Hour), buildCue("sold out", time.Hour)
	running.EndDate, running.EndReason = startDate.Add(time.Minute), media.CueSoldOut
	soldOut.EndDate, soldOut.EndReason = startDate.Add(55*time.Second), media.CueSoldOut
	for range 60 {
		s.channel.next.Cues = []media.Cue{running, soldOut, buildCue("expired", 55*time.Second)}
		s.runFor(media.PartTarget / 2)
	}
	assert.Empty(t, s.cueTimes["expired"])
	assert.Len(t, s.cueTimes["sold out"], 1, "only its end is reported")
	require.Len(t, s.cueTimes["running"], 2)
	assert.Less(t, s.cueTimes["running"][0], endTime+time.Second)
	assert.InDelta(t, (endTime + s.latency()).Seconds(), s.cueTimes["running"][1].Seconds(), 0.002)
}

// startSessionWithDeal returns a session that has reported the start of a deal of one hour.
func startSessionWithDeal(t *testing.T) *session {
	s := startSteadySession(t)
	s.channel.cues = []media.Cue{{ID: "deal", Revision: 1, StartDate: s.channel.dateOrigin.Add(s.now), Duration: time.Hour}}
	s.runFor(deadline)
	require.Len(t, s.cues, 1)
	require.Len(t, s.getStatus().Cues, 1)
	s.cues = nil
	return s
}

// endDeal ends the deal's revision in the next record. For media.CueUpdated, it starts revision 2.
func (s *session) endDeal(reason string) {
	ended := s.channel.cues[0]
	ended.EndDate, ended.EndReason = s.channel.dateOrigin.Add(s.now), reason
	if s.channel.cues = []media.Cue{ended}; reason == media.CueUpdated {
		s.channel.cues = append(s.channel.cues, media.Cue{ID: "deal", Revision: 2, StartDate: ended.EndDate, Duration: time.Hour})
	}
	s.channel.next.Cues = s.channel.cues
}

func (s *session) listCueReports() (reports []string) {
	for _, cue := range s.cues {
		reports = append(reports, fmt.Sprint(cue.Revision, ":", cue.EndReason))
	}
	return reports
}

func (s *session) runOutage(duration time.Duration) {
	s.isOffline = true
	s.silenceConnections()
	s.runFor(duration)
	s.isOffline = false
}

func TestCueThatLeftThePlaylistDuringAnOutageHasEnded(t *testing.T) {
	for reason, expected := range map[string][]string{media.CueSoldOut: {"1:unlisted"}, media.CueUpdated: {"1:updated", "2:"}} {
		s := startSessionWithDeal(t)
		s.endDeal(reason)
		s.runOutage(16 * time.Second)
		s.runFor(deadline)
		assert.Equal(t, expected, s.listCueReports())
	}
}

func TestCueOfABroadcastThatEndedDuringAnOutageHasEnded(t *testing.T) {
	s := startSessionWithDeal(t)
	s.runOutage(time.Minute)
	for _, server := range []string{primary, backup, router} {
		s.setFault(server, faultUnknownChannel)
	}
	s.runFor(10 * time.Second)
	assert.Equal(t, []string{"1:unlisted"}, s.listCueReports())
}

func TestCueThatReachesItsPlannedEndHasNoEarlyEnd(t *testing.T) {
	s := startSteadySession(t)
	s.channel.cues = []media.Cue{{ID: "deal", Revision: 1, StartDate: s.channel.dateOrigin.Add(s.now), Duration: 5 * time.Second}}
	s.runFor(30 * time.Second)
	assert.Equal(t, []string{"1:"}, s.listCueReports())
}

func TestChangeOfACueIsReportedByTheDeadlineWhileThePictureStandsStill(t *testing.T) {
	for reason, expected := range map[string][]string{media.CueSoldOut: {"1:sold-out"}, media.CueUpdated: {"1:updated", "2:"}} {
		s := startSessionWithDeal(t)
		endTime := s.now + 5*time.Second
		s.runAt(endTime, func() { s.endDeal(reason) })
		s.runAbsence(10)
		require.Equal(t, expected, s.listCueReports())
		assert.InDelta(t, (endTime + deadline).Seconds(), s.cueTimes["deal"][1].Seconds(), 0.01)
	}
}

func TestCueThatStartsDuringAnAbsenceIsReportedByTheDeadline(t *testing.T) {
	s := startSteadySession(t)
	startTime := s.now + 5*time.Second
	s.runAt(startTime, func() {
		s.channel.cues = []media.Cue{{ID: "deal", Revision: 1, StartDate: s.channel.dateOrigin.Add(s.now), Duration: 8 * time.Second}}
	})
	s.runAbsence(16)
	require.Equal(t, []string{"1:"}, s.listCueReports())
	assert.InDelta(t, (startTime + deadline).Seconds(), s.cueTimes["deal"][0].Seconds(), 0.01)
}

func TestStopReportsTheEndsThatPlaybackHasNotReached(t *testing.T) {
	s := startSessionWithDeal(t)
	s.endDeal(media.CueSoldOut)
	s.runFor(time.Second)
	require.Empty(t, s.cues)
	s.player.Stop(s.now)
	assert.Equal(t, []string{"1:sold-out"}, s.listCueReports())
}

func TestStatusNeverHasARunningCueThatEndedBeforeTheDeadline(t *testing.T) {
	for name, injectFault := range map[string]func(*session){
		"held responses": func(s *session) { s.linkFreeTime = s.now + 10*time.Second },
		"very slow link": func(s *session) { s.bandwidth = 40e3 },
		"change to a prefetched channel while offline": func(s *session) {
			s.prefetch(nextURL)
			s.runFor(2 * time.Second)
			s.runAbsence(3)
			s.isOffline = true
			s.silenceConnections()
			s.runAt(s.now+5*time.Second, func() { s.changeChannel(nextURL) })
		},
	} {
		s := startSessionWithDeal(t)
		injectFault(s)
		s.runFor(time.Second)
		s.endDeal(media.CueSoldOut)
		s.runFor(deadline)
		offerCount := 0
		for range 3000 {
			if s.runFor(10 * time.Millisecond); slices.ContainsFunc(s.getStatus().Cues, func(cue player.Cue) bool { return cue.EndReason == "" }) {
				offerCount++
			}
		}
		assert.Zero(t, offerCount, name)
	}
}

func TestCuesStayCurrentOnALinkBelowTheLowestRung(t *testing.T) {
	s := startSessionWithDeal(t)
	s.bandwidth = 200e3
	s.runFor(20 * time.Second)
	for range 600 {
		s.runFor(100 * time.Millisecond)
		require.Len(t, s.getStatus().Cues, 1)
	}
}

func TestUpdatedScheduledCueWaitsForItsStart(t *testing.T) {
	s := startSteadySession(t)
	s.channel.cues = []media.Cue{{ID: "deal", Revision: 2, StartDate: s.channel.dateOrigin.Add(s.now + 20*time.Second), Duration: time.Hour}}
	s.runFor(20 * time.Second)
	assert.Empty(t, s.cues)
	s.runFor(deadline + time.Second)
	assert.Equal(t, []string{"2:"}, s.listCueReports())
}

func (s *session) listActiveRevisions(getDate func(player.Status) time.Time) (revisions []int) {
	status := s.getStatus()
	for _, cue := range status.Cues {
		if cue.IsActiveAt(getDate(status)) {
			revisions = append(revisions, cue.Revision)
		}
	}
	return revisions
}

func TestStatusFollowsACueByTheDeadlineWhileThePictureStandsStill(t *testing.T) {
	getCaptureDate := func(status player.Status) time.Time { return status.CaptureDate }
	getCueDate := func(status player.Status) time.Time { return status.CueDate }
	for reason, expected := range map[string][]int{"": nil, media.CueSoldOut: nil, media.CueUpdated: {2}} {
		s := startSessionWithDeal(t)
		endTime := s.now + 5*time.Second
		if deal := s.channel.cues[0]; reason == "" {
			deal.Duration = s.channel.dateOrigin.Add(endTime).Sub(deal.StartDate)
			s.channel.cues = []media.Cue{deal}
			s.channel.next.Cues = s.channel.cues
		} else {
			s.runAt(endTime, func() { s.endDeal(reason) })
		}
		s.runAt(endTime+deadline-100*time.Millisecond, func() {
			assert.Equal(t, []int{1}, s.listActiveRevisions(getCaptureDate), "reason %q", reason)
			assert.Equal(t, []int{1}, s.listActiveRevisions(getCueDate), "reason %q", reason)
		})
		s.runAt(endTime+deadline+100*time.Millisecond, func() {
			assert.Empty(t, s.listActiveRevisions(getCaptureDate), "reason %q", reason)
			assert.Equal(t, expected, s.listActiveRevisions(getCueDate), "reason %q", reason)
		})
		s.runAbsence(10)
	}
}
