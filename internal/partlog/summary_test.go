package partlog

import (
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

func TestSummaryChangesOnlyWhenALateHostsDelayDoublesOrEnds(t *testing.T) {
	var log eventLog
	var written []int64
	for _, milliseconds := range []time.Duration{300, 1900, 2100, 1900, 4000, 4300, 2500, 1700, 1500, 1900} {
		if log.appendHeader(media.Header{SourceDelay: milliseconds * time.Millisecond}); log.state.isBehind(&log.last) {
			log.state = log.state.recordCommit(&log.last)
			written = append(written, log.state.LateSourceDelay.Milliseconds())
		}
	}
	require.Equal(t, []int64{2100, 4300, 0}, written)
}

func TestEveryChangeStaysInTheLogUntilEtcdHasIt(t *testing.T) {
	buildCue := func(id, endReason string) media.Cue {
		return media.Cue{ID: id, Revision: 1, StartDate: sequenceEpoch, Duration: time.Hour, EndReason: endReason}
	}
	log := eventLog{state: State{ChannelID: 1, Timeline: 7, Members: []Member{{Name: "origin-1"}}}}
	log.appendHeader(media.Header{Cues: []media.Cue{buildCue("a", "")}})
	log.state = log.state.recordCommit(&log.last)
	for _, header := range []media.Header{
		{Cues: []media.Cue{buildCue("a", ""), buildCue("b", "")}},
		{Cues: []media.Cue{buildCue("a", ""), buildCue("b", media.CueSoldOut)}, Kind: media.KindGap},
		{Cues: []media.Cue{buildCue("a", media.CueSoldOut), buildCue("b", media.CueSoldOut)}},
		{}, // Both have left the playlists.
	} {
		log.appendHeader(header)
	}
	expected := []string{"cue.started b", "broadcast.away", "cue.ended b", "broadcast.resumed", "cue.ended a"}
	require.True(t, log.state.isBehind(&log.last))
	recorded := log.state.recordCommit(&log.last)
	require.Equal(t, expected, describeEvents(recorded.Events))
	require.Empty(t, recorded.Cues, "a new timeline would list these")
	require.Equal(t, []string{"a", "b"}, recorded.RecentCueIDs)

	continued := eventLog{state: recorded, tracker: log.tracker, last: log.last}
	continued.appendHeader(media.Header{})
	require.Empty(t, continued.last.Events)

	log.appendHeader(media.Header{Kind: media.KindEnd})
	expected = append(expected, "broadcast.ended")
	require.Equal(t, expected, describeEvents(log.state.release(&log.last).Events))
	next := log.state.recordCommit(&log.last).startTimeline(1, 8, sequenceEpoch)
	require.Equal(t, expected, describeEvents(next.Events))
	require.EqualValues(t, 7, next.Events[0].BroadcastID)
}

func TestSummaryHasEveryListedRevisionAndOnlyTheNewEvents(t *testing.T) {
	var log eventLog
	var cues []media.Cue
	for revision := 1; revision <= 30; revision++ {
		cue := media.Cue{ID: "deal", Revision: revision, StartDate: sequenceEpoch, Duration: time.Hour}
		log.appendHeader(media.Header{Cues: append(slices.Clone(cues), cue)})
		log.state = log.state.recordCommit(&log.last)
		require.Equal(t, append(slices.Clone(cues), cue), log.state.Cues)
		require.Len(t, log.state.Events, 1)
		cue.EndDate, cue.EndReason = sequenceEpoch, media.CueUpdated
		cues = append(cues, cue)
	}
}

func TestOnlyAnEarlyEndOfACueNeedsAWrite(t *testing.T) {
	running := media.Cue{ID: "deal", Revision: 1, StartDate: sequenceEpoch, Duration: time.Hour}
	ended := running
	ended.EndDate, ended.EndReason = sequenceEpoch.Add(time.Second), media.CueSoldOut
	var log eventLog
	log.appendHeader(media.Header{Cues: []media.Cue{running}})
	log.state = log.state.recordCommit(&log.last)

	expired := log
	expired.appendHeader(media.Header{CaptureDate: sequenceEpoch.Add(2 * time.Hour)})
	require.False(t, expired.state.isBehind(&expired.last), "a planned end needs no write")

	log.appendHeader(media.Header{Cues: []media.Cue{ended}})
	log.appendHeader(media.Header{CaptureDate: sequenceEpoch.Add(time.Minute)})
	require.True(t, log.state.isBehind(&log.last), "also after the cue has left the playlists")
	log.state = log.state.recordCommit(&log.last)
	require.False(t, log.state.isBehind(&log.last))
}

func TestStartTimeIsThatOfTheBroadcastsFirstTimeline(t *testing.T) {
	first := State{}.startTimeline(1, 1, sequenceEpoch).openGeneration([]Member{{Name: "a"}, {Name: "b"}}, "", nil)
	later := sequenceEpoch.Add(time.Minute)
	require.Equal(t, sequenceEpoch, first.startTimeline(1, 2, later).StartTime)
	require.Equal(t, later, first.release(nil).startTimeline(1, 2, later).StartTime)
}
