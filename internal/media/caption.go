package media

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"vaselka/internal/media/codec"
)

const (
	// MaxCaptionTextSize is in bytes. It holds four lines of 42 characters in any script but emoji.
	MaxCaptionTextSize = 512
	// MinCaptionDuration is the shortest Caption.Duration.
	MinCaptionDuration = PartTarget
	// MaxCaptionDuration is the longest.
	MaxCaptionDuration = 30 * time.Second
	// UnknownLanguage is the BCP 47 tag of captions whose language nobody has given.
	UnknownLanguage = "und"
)

var languagePattern = namePattern{first: "a-z", rest: "0-9A-Za-z-", maxLength: 35}

// Caption is one piece of timed text from the admin API. It never changes once it has started, and may overlap others.
type Caption struct {
	// ID is the same for the repetitions of a request.
	ID uint64 `json:"id"`
	// Text is empty in the records after the caption's end, which keep it only to recognize a repetition.
	Text string `json:"text"`
	// StartDate is the capture date of its first frame.
	StartDate time.Time     `json:"start_date,omitzero"`
	Duration  time.Duration `json:"duration_nanoseconds"`
	// MediaTime is StartDate in ticks. The record that reaches StartDate sets it and HasStarted.
	MediaTime  int64 `json:"-"`
	HasStarted bool  `json:"started,omitempty"`
	// IsResumed reports that it has started in an earlier timeline. MediaTime then precedes this one.
	IsResumed bool `json:"-"`
	// AcceptanceDate is the date at which the writer accepted it, or zero unless that follows its end, as in a backlog.
	AcceptanceDate time.Time `json:"-"`
}

// GetEndTime returns the media time at which a caption that has started ends.
func (c *Caption) GetEndTime() int64 { return c.MediaTime + DurationToTicks(c.Duration) }

// IsSameCaption reports whether both values are one caption, in any state. A later caption can have the same ID.
func (c *Caption) IsSameCaption(other Caption) bool {
	return c.ID == other.ID && c.StartDate.Equal(other.StartDate)
}

// AbridgeCaptions returns what a new timeline needs of a record's captions.
func AbridgeCaptions(captions []Caption) (abridged []Caption) {
	for _, caption := range captions {
		caption.MediaTime, caption.IsResumed, caption.AcceptanceDate = 0, false, time.Time{}
		abridged = append(abridged, caption)
	}
	return abridged
}

// Validate checks the duration, and that the text consists of lines that are not empty.
func (c *Caption) Validate() error {
	isControl := func(character rune) bool {
		return unicode.IsControl(character) && character != '\n' && character != '\t'
	}
	switch {
	case len(c.Text) < 1 || len(c.Text) > MaxCaptionTextSize:
		return fmt.Errorf("caption text has %d bytes, expected 1 to %d", len(c.Text), MaxCaptionTextSize)
	case !utf8.ValidString(c.Text) || strings.ContainsFunc(c.Text, isControl) || c.Text != NormalizeCaptionText(c.Text):
		return fmt.Errorf("caption text is %.80q, expected lines of UTF-8 without control characters", c.Text)
	case c.Duration < MinCaptionDuration || c.Duration > MaxCaptionDuration:
		return fmt.Errorf("caption duration is %v, expected %v to %v", c.Duration, MinCaptionDuration, MaxCaptionDuration)
	}
	return nil
}

// NormalizeCaptionText separates lines by LF, and removes their outer white space and the empty ones, which would end a WebVTT cue.
func NormalizeCaptionText(text string) string {
	var lines []string
	for line := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == '\n' || character == '\r' }) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines, "\n")
}

// ValidateLanguage checks that a BCP 47 tag is safe in a playlist.
func ValidateLanguage(tag string) error {
	if !languagePattern.MatchString(tag) {
		return fmt.Errorf("language is %.40q, expected a match of %s", tag, languagePattern)
	}
	return nil
}

// ListDisplayedCaptions returns each caption that overlaps any of the records once, in the order of their starts.
func ListDisplayedCaptions(records ...*Record) (displayed []Caption) {
	for _, record := range records {
		for _, caption := range record.Captions {
			isListed := slices.ContainsFunc(displayed, func(listed Caption) bool { return listed.ID == caption.ID })
			if caption.HasStarted && caption.Text != "" && !isListed {
				displayed = append(displayed, caption)
			}
		}
	}
	return displayed
}

// VisitFields defines the caption's encoding.
func (c *Caption) VisitFields(f *codec.Fields) {
	codec.Uint(f, 1, &c.ID)
	codec.Text(f, 2, &c.Text)
	f.Date(3, &c.StartDate)
	f.Duration(4, &c.Duration, time.Millisecond)
	codec.Int(f, 5, &c.MediaTime)
	f.Bool(6, &c.HasStarted)
	f.Bool(7, &c.IsResumed)
	f.Date(8, &c.AcceptanceDate)
}
