package checker

import (
	"slices"

	"vaselka/internal/lab/check/history"
)

// P6 covers each confirmed change of a cue, and each confirmed caption. The loss of media excuses none.
var (
	ruleUnrecordedCue    = rule{P6, "confirmed cue missing"}
	ruleRecordedRevision = rule{P6, "recorded revision repeated or outlasting its successor"}
	ruleRecordedCaption  = rule{P6, "confirmed caption missing or repeated"}
)

type confirmedCue struct {
	history.Cue
	time history.Time
}

type confirmedCaption struct {
	text string
	time history.Time
}

func (r *recordingState) addCue(cue *history.Cue, now history.Time) {
	if r != nil {
		r.confirmedCues = append(r.confirmedCues, confirmedCue{*cue, now})
	}
}

func (r *recordingState) addCaption(caption *history.Caption, now history.Time) {
	if r != nil {
		r.confirmedCaptions = append(r.confirmedCaptions, confirmedCaption{caption.Text, now})
	}
}

func (c *checker) checkRecordedCues(channel *channelState) {
	revisions := map[string][]history.Cue{}
	for _, replay := range channel.recording.replays {
		previous := map[string]history.Cue{}
		for _, cue := range slices.SortedStableFunc(slices.Values(replay.Cues), func(a, b history.Cue) int { return a.Revision - b.Revision }) {
			if earlier, isKnown := previous[cue.ID]; isKnown && cue.Revision > 0 && (earlier.Revision == cue.Revision || earlier.IsEnd || earlier.EndTime > cue.EndTime && cue.IsEnd) {
				c.reportViolation(ruleRecordedRevision, replay.StartTime, "the history of %s has %+v, and then %+v", channel.name, earlier, cue)
			}
			previous[cue.ID], revisions[cue.ID] = cue, append(revisions[cue.ID], cue)
		}
	}
	for _, confirmed := range channel.recording.confirmedCues {
		c.report.countCheck(P6)
		if c.report.RecordedCueCount++; confirmed.Revision > 1 {
			c.report.RecordedBidCount++
		}
		isRecorded := slices.ContainsFunc(revisions[confirmed.ID], func(cue history.Cue) bool {
			return (cue.IsEnd || !confirmed.IsEnd) && (confirmed.Revision == 0 || cue.Revision == confirmed.Revision && cue.Price == confirmed.Price)
		})
		if !isRecorded && !c.precedesFault(confirmed.time, erasesAllDisks) {
			c.reportViolation(ruleUnrecordedCue, confirmed.time, "the history of %s lacks %+v", channel.name, confirmed.Cue)
		}
	}
}

func (c *checker) checkRecordedCaptions(channel *channelState) {
	counts := map[string]int{}
	for _, replay := range channel.recording.replays {
		for _, text := range replay.Captions {
			counts[text]++
		}
	}
	for _, confirmed := range channel.recording.confirmedCaptions {
		c.report.countCheck(P6)
		c.report.RecordedCaptionCount++
		if count := counts[confirmed.text]; count > 1 || count == 0 && !c.precedesFault(confirmed.time, erasesAllDisks) {
			c.reportViolation(ruleRecordedCaption, confirmed.time, "the replay of %s has the caption %q %d times, expected once", channel.name, confirmed.text, count)
		}
	}
}
