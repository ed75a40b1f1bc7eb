package checker

import (
	"fmt"
	"io"
	"time"
)

// Coverage says how much evidence the history has for each clause of P1, P3, P4 and P6.
type Coverage struct {
	// AuditedPartCount counts the advertised parts whose copies were looked up in the files of AuditedNodes, and
	// UnauditedPartCount the others.
	AuditedPartCount   int      `json:"audited_part_count"`
	UnauditedPartCount int      `json:"unaudited_part_count"`
	AuditedNodes       []string `json:"audited_nodes,omitempty"`
	// PowerLossPartCount counts the audited parts of which a copy counted only if it survived a power loss.
	PowerLossPartCount int `json:"power_loss_part_count"`
	// ComparedBodyCount counts the bodies that were compared with an earlier one of the same name.
	ComparedBodyCount int `json:"compared_body_count"`
	// RetrievedNameCount counts the bodies that were received for a name that a playlist had listed.
	RetrievedNameCount int `json:"retrieved_name_count"`

	// TimedAnswerCount counts the blocking requests whose duration measures the server, and UntimedAnswerCount those
	// behind a packet-level shaper.
	TimedAnswerCount   int `json:"timed_answer_count"`
	UntimedAnswerCount int `json:"untimed_answer_count"`
	// UndecidedAnswerCount counts the timed requests that exceeded the deadline by no more than the time for which
	// the client was not running, and UnreachableAnswerCount those that did so while a fault had stopped their edge.
	UndecidedAnswerCount   int `json:"undecided_answer_count"`
	UnreachableAnswerCount int `json:"unreachable_answer_count"`

	// RecomputedBodyCount counts the bodies whose frames were recomputed, and UnknownSenderBodyCount those among them
	// whose encoder was not recorded.
	RecomputedBodyCount    int `json:"recomputed_body_count"`
	UnknownSenderBodyCount int `json:"unknown_sender_body_count"`
	// DateCount counts the dates that were compared with a capture time, and CueCount the acknowledged cues.
	DateCount int `json:"date_count"`
	CueCount  int `json:"cue_count"`
	// ComparedCueCount counts the date ranges that were compared with the other playlists of their channel.
	ComparedCueCount int `json:"compared_cue_count"`
	// MinDateError and MaxDateError are the extremes of a date less its capture time. A positive one shows video as too fresh.
	MinDateError time.Duration `json:"min_date_error_ns"`
	MaxDateError time.Duration `json:"max_date_error_ns"`

	// RecordedPartCount counts the listed parts that were looked up in a recording, once per rung, and RecordedBodyCount those whose bytes were
	// compared too. RecordedCueCount counts the confirmed changes of cues that were looked up.
	RecordedPartCount int `json:"recorded_part_count"`
	RecordedBodyCount int `json:"recorded_body_count"`
	RecordedCueCount  int `json:"recorded_cue_count"`
	// RecordedBidCount counts those of them that changed a price, and RecordedCaptionCount the confirmed captions.
	RecordedBidCount     int `json:"recorded_bid_count"`
	RecordedCaptionCount int `json:"recorded_caption_count"`
}

func (r *Report) listUncheckedClauses() {
	requireEvidence := func(promise Promise, clause string, evidenceCount int) {
		if result := r.Promises[promise]; evidenceCount == 0 {
			result.Unchecked = append(result.Unchecked, clause)
		}
	}
	requireEvidence(P1, "two copies", r.AuditedPartCount)
	requireEvidence(P1, "survival of a power loss", r.PowerLossPartCount)
	requireEvidence(P1, "unchanging bytes", r.ComparedBodyCount)
	requireEvidence(P1, "retrievability", r.RetrievedNameCount)
	requireEvidence(P3, "the 600 ms bound", r.TimedAnswerCount)
	requireEvidence(P4, "that an encoder sent the frames", r.RecomputedBodyCount-r.UnknownSenderBodyCount)
	requireEvidence(P4, "dates", r.DateCount)
	requireEvidence(P4, "cues", r.CueCount+r.ComparedCueCount)
	requireEvidence(P6, "the same bytes", r.RecordedBodyCount)
	requireEvidence(P6, "cues", r.RecordedCueCount)
	requireEvidence(P6, "prices", r.RecordedBidCount)
	requireEvidence(P6, "captions", r.RecordedCaptionCount)
}

func (c *Coverage) writeCoverage(table io.Writer) {
	fmt.Fprintf(table, "two copies\t%d of %d advertised parts were looked up in the files of %d origins\n",
		c.AuditedPartCount, c.AuditedPartCount+c.UnauditedPartCount, len(c.AuditedNodes))
	fmt.Fprintf(table, "power loss\t%d parts were looked up again after one\n", c.PowerLossPartCount)
	fmt.Fprintf(table, "unchanging bytes\t%d bodies were compared with an earlier one\n", c.ComparedBodyCount)
	fmt.Fprintf(table, "retrievability\t%d bodies were received after their names had been listed\n", c.RetrievedNameCount)
	fmt.Fprintf(table, "600 ms bound\t%d of %d blocking requests were timed; late but not judged: %d at a stopped edge, %d undecided\n",
		c.TimedAnswerCount, c.TimedAnswerCount+c.UntimedAnswerCount, c.UnreachableAnswerCount, c.UndecidedAnswerCount)
	fmt.Fprintf(table, "content\t%d bodies were recomputed, %d of them without their encoder's record\n",
		c.RecomputedBodyCount, c.UnknownSenderBodyCount)
	fmt.Fprintf(table, "dates and cues\t%d dates were within %+d to %+d ms of their capture times, and %d acknowledged cues were looked up\n",
		c.DateCount, c.MinDateError.Milliseconds(), c.MaxDateError.Milliseconds(), c.CueCount)
	if c.RecordedPartCount > 0 {
		fmt.Fprintf(table, "recordings\t%d listed parts, %d changes of cues and %d captions were looked up, and %d bodies were compared\n",
			c.RecordedPartCount, c.RecordedCueCount, c.RecordedCaptionCount, c.RecordedBodyCount)
	}
}
