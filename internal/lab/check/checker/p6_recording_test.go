package checker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
)

// addRecording adds a correct recording of 240p, with a caption, and a cue that has ended after a bid. It returns the history's entry and the segments.
func addRecording(f *fixture) (entry *history.Replay, segments []*history.Replay) {
	f.add(fixtureStart.Add(-time.Minute), history.Event{Replay: &history.Replay{Channel: "shop"}})
	f.add(getPartTime(len(f.parts)), history.Event{Cue: &history.Cue{Channel: "shop", ID: "deal", IsEnd: true}})
	f.add(getPartTime(len(f.parts)), history.Event{Cue: &history.Cue{Channel: "shop", ID: "deal", Revision: 2, Price: "20"}})
	f.add(getPartTime(len(f.parts)), history.Event{Caption: &history.Caption{Channel: "shop", Text: "hello"}})
	readTime := getPartTime(len(f.parts)).Add(time.Minute)
	entry = &history.Replay{Channel: "shop", BroadcastID: "1", Captions: []string{"hello"}, Cues: []history.Cue{
		{ID: "deal", Revision: 2, Price: "20", IsEnd: true, EndTime: 20}, {ID: "deal", Revision: 1, EndTime: 10},
	}}
	f.add(readTime, history.Event{Replay: entry})
	for number := range f.parts {
		if number%partsPerSegment == 0 {
			segments = append(segments, &history.Replay{Channel: "shop", BroadcastID: "1", Rung: "240p"})
			f.add(readTime.Add(time.Duration(number+1)*time.Millisecond), history.Event{Replay: segments[len(segments)-1]})
		}
		segments[len(segments)-1].Parts = append(segments[len(segments)-1].Parts, newMedia("240p", number, 1))
	}
	return entry, segments
}

func TestEachRuleOfARecordingReportsItsViolation(t *testing.T) {
	type replays = []*history.Replay
	for name, test := range map[string]struct {
		expected []rule
		damage   func(f *fixture, entry *history.Replay, segments replays)
	}{
		"intact":                    {nil, func(*fixture, *history.Replay, replays) {}},
		"part dropped":              {[]rule{ruleUnrecordedPart}, func(_ *fixture, _ *history.Replay, s replays) { s[1].Parts = s[1].Parts[:4] }},
		"end dropped":               {[]rule{ruleUnrecordedPart}, func(_ *fixture, _ *history.Replay, s replays) { s[3].Parts = nil }},
		"segment as gap":            {[]rule{ruleRecordingGap}, func(_ *fixture, _ *history.Replay, s replays) { s[1].Parts, s[1].IsGap = nil, true }},
		"other bytes":               {[]rule{ruleRecordedBytes}, func(_ *fixture, _ *history.Replay, s replays) { s[1].Parts[2].Checksum++ }},
		"other rung":                {[]rule{ruleForeignRecorded}, func(_ *fixture, _ *history.Replay, s replays) { s[1].Parts[2].Runs[0].Rung = "360p" }},
		"part repeated":             {[]rule{ruleRecordedOrder}, func(_ *fixture, _ *history.Replay, s replays) { s[1].Parts = append(s[1].Parts, s[1].Parts[4]) }},
		"segments swap":             {[]rule{ruleRecordedOrder}, func(_ *fixture, _ *history.Replay, s replays) { s[1].Parts, s[2].Parts = s[2].Parts, s[1].Parts }},
		"cue without end":           {[]rule{ruleUnrecordedCue}, func(_ *fixture, entry *history.Replay, _ replays) { entry.Cues[0].IsEnd = false }},
		"other price":               {[]rule{ruleUnrecordedCue}, func(_ *fixture, entry *history.Replay, _ replays) { entry.Cues[0].Price = "19" }},
		"revision repeated":         {[]rule{ruleRecordedRevision}, func(_ *fixture, entry *history.Replay, _ replays) { entry.Cues[1].Revision = 2 }},
		"revision outlasts the end": {[]rule{ruleRecordedRevision}, func(_ *fixture, entry *history.Replay, _ replays) { entry.Cues[1].EndTime = 30 }},
		"caption missing":           {[]rule{ruleRecordedCaption}, func(_ *fixture, entry *history.Replay, _ replays) { entry.Captions = nil }},
		"caption repeated":          {[]rule{ruleRecordedCaption}, func(_ *fixture, entry *history.Replay, _ replays) { entry.Captions = []string{"hello", "hello"} }},
		"two disks destroyed, and the end of the cue": {[]rule{ruleUnrecordedCue}, func(f *fixture, entry *history.Replay, _ replays) {
			entry.Cues[0].IsEnd = false
			f.addFault(getPartTime(21), getPartTime(22), history.Fault{MayDestroyMedia: true})
		}},
		"two disks destroyed, without a gap": {[]rule{ruleUnrecordedPart}, func(f *fixture, _ *history.Replay, s replays) {
			s[3].Parts = nil
			f.addFault(getPartTime(21), getPartTime(22), history.Fault{MayDestroyMedia: true})
		}},
		"two disks destroyed": {nil, func(f *fixture, _ *history.Replay, s replays) {
			s[3].Parts, s[3].IsGap = nil, true
			f.addFault(getPartTime(21), getPartTime(22), history.Fault{MayDestroyMedia: true})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(4 * partsPerSegment)
			entry, segments := addRecording(f)
			test.damage(f, entry, segments)
			var expected []string
			for _, violated := range test.expected {
				expected = append(expected, violated.name)
			}
			result := f.check().Promises[P6]
			require.Equal(t, expected, slices.Collect(maps.Keys(result.ViolationCounts)))
			require.Empty(t, result.Unchecked)
		})
	}
}

func TestKnownIssueRecoveryExcusesAnUnmarkedLossWithinARecording(t *testing.T) {
	f := newFixture(4 * partsPerSegment)
	_, segments := addRecording(f)
	segments[1].Parts = segments[1].Parts[:4] // The later segments are recorded.
	f.addFault(getPartTime(21), getPartTime(22), history.Fault{DeletesAllChannels: true})
	require.Empty(t, f.check().Promises[P6].ViolationCounts, "if the checker reports the part, make this test assert that")
	t.Skipf("expected failure of CHECK-601: P6 holds, expected %q", ruleUnrecordedPart.name)
}
