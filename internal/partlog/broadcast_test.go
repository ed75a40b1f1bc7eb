package partlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// eventLog passes headers through an eventTracker, as a writer does.
type eventLog struct {
	state   State
	tracker eventTracker
	last    media.Header
}

// newEventLog returns the log of the live broadcast 7.
func newEventLog() eventLog {
	return eventLog{state: State{
		ChannelID:  1,
		Membership: Membership{Members: []Member{{Name: "origin-1"}}},
		Numbering:  Numbering{Timeline: 7},
		Broadcast:  Broadcast{Phase: PhaseLive, ID: 7},
	}}
}

// recordCommit writes the last header to the state, and returns the events of that write.
func (l *eventLog) recordCommit() (events []media.Event) {
	l.state, events = l.state.recordCommit(&l.last).takeEvents(sequenceEpoch)
	return events
}

// appendHeader keeps the header as a store returns it.
func (l *eventLog) appendHeader(header media.Header) {
	header.Sequence = l.last.Sequence + 1
	l.tracker.setEvents(&header, &l.state, time.Now)
	l.last = *decodeHeader(header.MarshalHeader())
}

func describeEvents(events []media.Event) (descriptions []string) {
	for _, event := range events {
		descriptions = append(descriptions, strings.TrimSpace(event.Type+" "+event.Cue.ID))
	}
	return descriptions
}

func TestStateChangesOnlyWhenALateHostsDelayDoublesOrEnds(t *testing.T) {
	log := newEventLog()
	var written []int64
	for _, milliseconds := range []time.Duration{300, 1900, 2100, 1900, 4000, 4300, 2500, 1700, 1500, 1900} {
		if log.appendHeader(media.Header{SourceDelay: milliseconds * time.Millisecond}); log.state.hasUnrecordedEvents(&log.last) {
			log.recordCommit()
			written = append(written, log.state.LateSourceDelay.Milliseconds())
		}
	}
	require.Equal(t, []int64{2100, 4300, 0}, written)
}

func TestEveryChangeStaysInTheLogUntilEtcdHasIt(t *testing.T) {
	buildCue := func(id, endReason string) media.Cue {
		return media.Cue{ID: id, Revision: 1, StartDate: sequenceEpoch, Duration: time.Hour, EndReason: endReason}
	}
	log := newEventLog()
	log.appendHeader(media.Header{Cues: []media.Cue{buildCue("a", "")}})
	log.recordCommit()
	for _, header := range []media.Header{
		{Cues: []media.Cue{buildCue("a", ""), buildCue("b", "")}},
		{Cues: []media.Cue{buildCue("a", ""), buildCue("b", media.CueSoldOut)}, Kind: media.KindGap},
		{Cues: []media.Cue{buildCue("a", media.CueSoldOut), buildCue("b", media.CueSoldOut)}},
		{}, // Both have left the playlists.
	} {
		log.appendHeader(header)
	}
	expected := []string{"cue.started b", "broadcast.away", "cue.ended b", "broadcast.resumed", "cue.ended a"}
	require.True(t, log.state.hasUnrecordedEvents(&log.last))
	recorded, events := log.state.recordCommit(&log.last).takeEvents(sequenceEpoch)
	require.Equal(t, expected, describeEvents(events))
	require.Empty(t, recorded.Cues, "a new timeline would list these")
	require.Equal(t, []string{"a", "b"}, recorded.RecentCueIDs)

	continued := eventLog{state: recorded, tracker: log.tracker, last: log.last}
	continued.appendHeader(media.Header{})
	require.Empty(t, continued.last.Events)

	log.appendHeader(media.Header{Kind: media.KindEnd})
	expected = append(expected, "broadcast.ended")
	for _, next := range []State{log.state.release(&log.last, ""), log.state.recordCommit(&log.last).startTimeline(1, 8, sequenceEpoch)} {
		_, events = next.takeEvents(sequenceEpoch)
		require.Equal(t, expected, describeEvents(events))
		require.EqualValues(t, 7, events[0].BroadcastID)
	}
}

func TestStateHasTheNewestTwoRevisionsAndOnlyTheNewEvents(t *testing.T) {
	log := newEventLog()
	var cues []media.Cue
	for revision := 1; revision <= 30; revision++ {
		cue := media.Cue{ID: "deal", Revision: revision, StartDate: sequenceEpoch, Duration: time.Hour}
		log.appendHeader(media.Header{Cues: append(slices.Clone(cues), cue)})
		require.Len(t, log.recordCommit(), 1)
		require.Equal(t, append(slices.Clone(cues[max(len(cues)-1, 0):]), cue), log.state.Cues)
		cue.EndDate, cue.EndReason = sequenceEpoch, media.CueUpdated
		cues = append(cues, cue)
	}
}

func TestOnlyAnEarlyEndOfACueNeedsAWrite(t *testing.T) {
	running := media.Cue{ID: "deal", Revision: 1, StartDate: sequenceEpoch, Duration: time.Hour}
	ended := running
	ended.EndDate, ended.EndReason = sequenceEpoch.Add(time.Second), media.CueSoldOut
	log := newEventLog()
	log.appendHeader(media.Header{Cues: []media.Cue{running}})
	log.recordCommit()

	expired := log
	expired.appendHeader(media.Header{CaptureDate: sequenceEpoch.Add(2 * time.Hour)})
	require.False(t, expired.state.hasUnrecordedEvents(&expired.last), "a planned end needs no write")

	log.appendHeader(media.Header{Cues: []media.Cue{ended}})
	log.appendHeader(media.Header{CaptureDate: sequenceEpoch.Add(time.Minute)})
	require.True(t, log.state.hasUnrecordedEvents(&log.last), "also after the cue has left the playlists")
	log.recordCommit()
	require.False(t, log.state.hasUnrecordedEvents(&log.last))
}

func TestStartTimeIsThatOfTheBroadcastsFirstTimeline(t *testing.T) {
	first := State{}.startTimeline(1, 1, sequenceEpoch).openGeneration([]Member{{Name: "a"}, {Name: "b"}}, "", nil)
	later := sequenceEpoch.Add(time.Minute)
	require.Equal(t, sequenceEpoch, first.startTimeline(1, 2, later).StartTime)
	require.Equal(t, later, first.release(nil, "").startTimeline(1, 2, later).StartTime)
}

func TestEachBroadcastHasOneStartAndOneEnd(t *testing.T) {
	var state State
	members, later := []Member{{Name: "a"}, {Name: "b"}}, sequenceEpoch.Add(time.Minute)
	startTimeline := func(channelID uint64, timeline media.TimelineID) func() State {
		return func() State {
			return state.startTimeline(channelID, timeline, sequenceEpoch).openGeneration(members, "", nil)
		}
	}
	describeInput := func() State { return state.changeBroadcast(inputDescribed{ladder: media.Ladder{{Name: "240p"}}}) }
	closeAtEnd := func() State { return state.closeAt(&media.Header{Kind: media.KindEnd}, nil) }
	release := func() State { return state.release(nil, "") }
	unlist := func() State { return state.changeBroadcast(playlistsUnlisted{}) }
	started, ended := []string{media.EventStarted}, []string{media.EventEnded}
	for _, step := range []struct {
		description    string
		getNext        func() State
		expectedPhase  Phase
		expectedEvents []string
	}{
		{"no record yet", startTimeline(1, 1), PhaseStarting, nil},
		{"release without a record", release, PhaseReleased, nil},
		{"second attempt", startTimeline(1, 2), PhaseStarting, nil},
		{"first record", describeInput, PhaseLive, started},
		{"early unlisting", unlist, PhaseLive, nil},
		{"takeover", func() State { return state.openGeneration(members, "", nil) }, PhaseLive, nil},
		{"new timeline", startTimeline(1, 3), PhaseLive, nil},
		{"end", closeAtEnd, PhaseEnded, ended},
		{"successor", startTimeline(1, 4), PhaseStarting, nil},
		{"its ladder", describeInput, PhaseLive, started},
		{"its release without a commit", func() State { return state.revertTimeline(EndCanceled) }, PhaseEnded, ended},
		{"unlisting", unlist, PhaseUnlisted, nil},
		{"expiry", release, PhaseExpired, nil},
		{"short broadcast", startTimeline(1, 5), PhaseStarting, nil},
		{"which etcd learns of after its end", closeAtEnd, PhaseEnded, slices.Concat(started, ended)},
		{"next broadcast", startTimeline(1, 6), PhaseStarting, nil},
		{"its first record", describeInput, PhaseLive, started},
		{"recreated channel", startTimeline(2, 7), PhaseStarting, ended},
		{"its first record", describeInput, PhaseLive, started},
		{"release without an end", release, PhaseReleased, ended},
	} {
		var events []media.Event
		state, events = step.getNext().takeEvents(later)
		require.Equal(t, step.expectedPhase, state.Phase, step.description)
		require.Equal(t, step.expectedEvents, describeEvents(events), step.description)
		if len(events) > 0 && events[0].Type == media.EventStarted {
			require.Equal(t, sequenceEpoch, events[0].Time, "a start that is written late has its own time")
		}
	}
}

func TestFullOutboxCoalescesOnlyTheHostsStatus(t *testing.T) {
	log := newEventLog()
	log.appendHeader(media.Header{Kind: media.KindGap})
	require.Equal(t, []string{media.EventHostAway}, describeEvents(log.recordCommit()))
	log.state.IsOutboxFull = true
	for index := range 9 {
		header := media.Header{SourceDelay: 3 * time.Second}
		if index%2 == 1 {
			header.Kind = media.KindGap
		}
		log.appendHeader(header)
		require.Empty(t, log.recordCommit())
		require.Equal(t, index%2 == 1, log.state.IsHostAway)
	}
	log.appendHeader(media.Header{SourceDelay: 3 * time.Second, Cues: []media.Cue{{ID: "deal", Revision: 1}}})
	require.Equal(t, []string{"cue.started deal"}, describeEvents(log.recordCommit()))
	require.False(t, log.state.hasUnrecordedEvents(&log.last))

	log.state.IsOutboxFull = false
	require.True(t, log.state.hasUnrecordedEvents(&log.last))
	require.Equal(t, []string{media.EventHostReturned, media.EventHostLate}, describeEvents(log.recordCommit()))
	require.False(t, log.state.hasUnrecordedEvents(&log.last))
}

func TestRecentCueIDsIncludeAllOfOneWrite(t *testing.T) {
	log := newEventLog()
	var ids []string
	startCue := func() {
		ids = append(ids, fmt.Sprint("deal-", len(ids)))
		log.appendHeader(media.Header{Cues: []media.Cue{{ID: ids[len(ids)-1], Revision: 1}}})
	}
	for range 3 * media.CueHistoryLength {
		startCue()
	}
	log.recordCommit()
	require.Equal(t, ids, log.state.RecentCueIDs)
	startCue()
	log.recordCommit()
	require.Equal(t, ids[len(ids)-media.CueHistoryLength:], log.state.RecentCueIDs)
}

func TestBroadcastWithoutAnEndRecordEndsItsCues(t *testing.T) {
	log, endTime := newEventLog(), sequenceEpoch.Add(time.Minute)
	log.appendHeader(media.Header{Cues: []media.Cue{
		{ID: "running", Revision: 1, StartDate: sequenceEpoch, Duration: time.Hour},
		{ID: "short", Revision: 1, StartDate: sequenceEpoch, Duration: time.Second},
		{ID: "sold", Revision: 1, StartDate: sequenceEpoch, Duration: time.Hour, EndDate: sequenceEpoch, EndReason: media.CueSoldOut},
	}})
	log.recordCommit()
	for _, next := range []State{log.state.release(&log.last, EndRequested), log.state.startTimeline(2, 8, endTime)} {
		_, events := next.takeEvents(endTime)
		require.Equal(t, []string{"cue.ended running", "cue.ended short", "broadcast.ended"}, describeEvents(events))
		require.Equal(t, []any{media.CueBroadcastEnded, endTime, media.CueExpired}, []any{events[0].Cue.EndReason, events[0].Cue.EndDate, events[1].Cue.EndReason})
	}
}
