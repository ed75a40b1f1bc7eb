package packager

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

// The refusals of a CaptionCommand wrap these errors.
var (
	ErrTooManyCaptions  = errors.New("too many captions")
	ErrCaptionDateRange = errors.New("caption is out of range")
	ErrCaptionConflict  = errors.New("caption conflict")
)

const (
	// maxCaptionCount and maxCaptionTextSize bound the captions that run or are still to start, which every record carries.
	maxCaptionCount    = 32
	maxCaptionTextSize = 4 << 10
	// maxCaptionDateOffset bounds the distance of a start date from the present. It refuses a date with the wrong time zone.
	maxCaptionDateOffset = time.Minute
	// maxInheritedCaptionAge bounds the outage through which a repetition is recognized. etcd keeps a broadcast's last captions for any time.
	maxInheritedCaptionAge = 10 * time.Minute
)

// CaptionCommand adds a caption. One without a StartDate, or with one that has passed, starts with the next record.
type CaptionCommand struct {
	media.Caption
	// Language is a BCP 47 tag, or empty for that of the broadcast's earlier captions.
	Language string `json:"language,omitempty"`
}

// Validate checks the text, the duration and the language.
func (c *CaptionCommand) Validate() error {
	return cmp.Or(c.Caption.Validate(), media.ValidateLanguage(cmp.Or(c.Language, media.UnknownLanguage)))
}

// CaptionResult is the outcome of a CaptionCommand. The Packager fills it in when it emits the next record.
type CaptionResult struct {
	// IsDecided reports that the other fields are set. They hold once the record at Position is committed.
	IsDecided bool
	Position  media.Position
	// Accepted is the command with its actual start date and language.
	Accepted CaptionCommand
	Err      error
}

type pendingCaption struct {
	command CaptionCommand
	result  *CaptionResult
}

func findCaption(captions []media.Caption, id uint64) int {
	return slices.IndexFunc(captions, func(caption media.Caption) bool { return caption.ID == id })
}

func (p *Packager) findPendingCaption(id uint64) int {
	return slices.IndexFunc(p.pendingCaptions, func(pending pendingCaption) bool { return pending.command.ID == id })
}

// HasCaption reports whether the newest record, which must exist, or a pending command has the caption with the given ID.
func (p *Packager) HasCaption(id uint64) bool {
	return findCaption(p.last.Captions, id) >= 0 || p.findPendingCaption(id) >= 0
}

// AddCaption queues a command for the next record. A repetition has no effect until media.Retention after the caption's end and its acceptance.
func (p *Packager) AddCaption(command CaptionCommand) (*CaptionResult, error) {
	if index := p.findPendingCaption(command.ID); index >= 0 {
		return p.pendingCaptions[index].result, nil
	}
	if err := command.Validate(); err != nil {
		return nil, err
	}
	result := new(CaptionResult)
	p.pendingCaptions = append(p.pendingCaptions, pendingCaption{command, result})
	return result, nil
}

// takeCaptions returns the captions of header, which has its times: those of the previous record, and the pending ones.
func (p *Packager) takeCaptions(header *media.Header, now time.Time) (captions []media.Caption) {
	presentDate := p.ConvertToDate(now).Truncate(time.Millisecond)
	if p.last != nil {
		// The session's ladder may be older than the previous record.
		p.declareCaptionLanguage(p.last.Ladder.GetCaptionLanguage())
		for _, caption := range p.last.Captions {
			age := media.TicksToDuration(header.MediaTime - caption.GetEndTime())
			if caption.HasStarted && age >= 0 {
				caption.Text = ""
			}
			// Media time passes faster than the clock while a backlog is packaged.
			lastDate := selectLaterTime(caption.AcceptanceDate, caption.StartDate.Add(caption.Duration))
			isRecent := presentDate.Sub(lastDate) < media.Retention && lastDate.Sub(presentDate) < media.Retention+caption.Duration
			if !caption.HasStarted || age < media.Retention || isRecent {
				captions = append(captions, caption)
			}
		}
	}
	captions = p.inheritCaptions(captions, header)
	for _, pending := range p.pendingCaptions {
		accepted, err := pending.command, error(nil)
		if index := findCaption(captions, accepted.ID); index >= 0 {
			accepted.StartDate = captions[index].StartDate
		} else if err = p.checkCaption(&accepted, captions, header); err == nil {
			accepted.StartDate = selectLaterTime(accepted.StartDate, header.CaptureDate).Truncate(time.Millisecond)
			caption := accepted.Caption
			if presentDate.After(caption.StartDate.Add(caption.Duration)) {
				caption.AcceptanceDate = presentDate
			}
			captions = append(captions, caption)
			p.declareCaptionLanguage(cmp.Or(accepted.Language, p.session.ladder.GetCaptionLanguage(), media.UnknownLanguage))
		}
		accepted.Language = p.session.ladder.GetCaptionLanguage()
		*pending.result = CaptionResult{IsDecided: true, Position: header.Position, Accepted: accepted, Err: err}
	}
	p.pendingCaptions = nil
	startCaptions(captions, header)
	return captions
}

// captionInheritance describes what a new timeline has taken from the lost one.
type captionInheritance struct {
	// inheritedPosition is that of the lost record from which inheritedCaptions are.
	inheritedPosition media.Position
	inheritedCaptions []media.Caption
}

// inheritCaptions returns captions with those of the lost timeline, as etcd has them or a newer record, which can be loaded at any time. One
// that has started there is shown only until its end date.
func (p *Packager) inheritCaptions(captions []media.Caption, header *media.Header) []media.Caption {
	if p.config.Last != nil || len(p.config.InheritedLadder) == 0 {
		return captions
	}
	lost, previous := p.findLostRecord(), p.inheritedCaptions
	switch {
	case lost != nil && p.config.InheritedCaptionPosition.IsBefore(lost.Position) && p.inheritedPosition.IsBefore(lost.Position):
		p.captionInheritance = captionInheritance{lost.Position, media.AbridgeCaptions(lost.Captions)}
		p.declareCaptionLanguage(cmp.Or(p.session.ladder.GetCaptionLanguage(), lost.Ladder.GetCaptionLanguage()))
	case p.last == nil:
		p.inheritedCaptions = p.config.InheritedCaptions
	default:
		return captions
	}
	captions = slices.DeleteFunc(captions, func(caption media.Caption) bool {
		return !caption.HasStarted && slices.ContainsFunc(previous, caption.IsSameCaption)
	})
	for _, caption := range p.inheritedCaptions {
		if caption.HasStarted || caption.Text == "" {
			caption = resumeCaption(caption, header)
		}
		isObsolete := caption.HasStarted && header.CaptureDate.Sub(caption.StartDate) > maxInheritedCaptionAge
		if !isObsolete && findCaption(captions, caption.ID) < 0 {
			captions = append(captions, caption)
		}
	}
	return captions
}

// resumeCaption returns a caption that has started in a lost timeline, as the record of header carries it.
func resumeCaption(caption media.Caption, header *media.Header) media.Caption {
	elapsed := max(header.CaptureDate.Sub(caption.StartDate), 0)
	if caption.Text == "" || elapsed >= caption.Duration {
		caption.Text, elapsed = "", caption.Duration
	}
	caption.MediaTime, caption.HasStarted, caption.IsResumed = header.MediaTime-media.DurationToTicks(elapsed), true, true
	return caption
}

// startCaptions gives their media times to the captions whose dates header reaches, and sorts them before those that still wait.
func startCaptions(captions []media.Caption, header *media.Header) {
	for index := range captions {
		caption := &captions[index]
		if offset := media.DurationToTicks(caption.StartDate.Sub(header.CaptureDate)); !caption.HasStarted && offset < header.Duration {
			caption.MediaTime, caption.HasStarted = header.MediaTime+max(offset, 0), true
		}
	}
	getOrder := func(caption media.Caption) int64 {
		if caption.HasStarted {
			return caption.MediaTime
		}
		return media.MaxDecodeTime
	}
	slices.SortStableFunc(captions, func(a, b media.Caption) int { return cmp.Compare(getOrder(a), getOrder(b)) })
}

func (p *Packager) checkCaption(command *CaptionCommand, captions []media.Caption, header *media.Header) error {
	count, size := 1, len(command.Text)
	for _, caption := range captions {
		count, size = count+min(len(caption.Text), 1), size+len(caption.Text)
	}
	switch language := cmp.Or(p.session.ladder.GetCaptionLanguage(), media.UnknownLanguage); {
	case header.Kind == media.KindEnd:
		return fmt.Errorf("%w: the broadcast has ended", ErrCaptionConflict)
	case command.Language != "" && language != media.UnknownLanguage && command.Language != language:
		return fmt.Errorf("%w: language is %q, expected %q, which the broadcast's earlier captions have", ErrCaptionConflict, command.Language, language)
	case !command.StartDate.IsZero() && command.StartDate.Sub(header.CaptureDate).Abs() > maxCaptionDateOffset:
		return fmt.Errorf("%w: start_date is %s, expected a date within %v of the next frame's, %s", ErrCaptionDateRange,
			command.StartDate.UTC().Format(time.RFC3339), maxCaptionDateOffset, header.CaptureDate.UTC().Format(time.RFC3339))
	case count > maxCaptionCount || size > maxCaptionTextSize:
		return fmt.Errorf("%w: %d captions with %d bytes would run or wait for their start, limits %d and %d", ErrTooManyCaptions, count, size, maxCaptionCount, maxCaptionTextSize)
	}
	return nil
}

func (p *Packager) declareCaptionLanguage(language string) {
	if s := p.session; language != "" && language != s.ladder.GetCaptionLanguage() {
		s.ladder = slices.Clone(s.ladder) // Headers share the old one.
		s.ladder.InheritCaptions(media.Ladder{{CaptionLanguage: language}})
	}
}

// buildCaptionBoxes returns what precedes each rung's fragment: the captions that start in the part and, for a viewer who
// joins there, all that run at the start of a segment.
func buildCaptionBoxes(record *media.Record) (boxes []byte) {
	for _, caption := range media.ListDisplayedCaptions(record) {
		if record.Part == 0 || caption.MediaTime >= record.MediaTime {
			boxes = fmp4.AppendCaption(boxes, &caption)
		}
	}
	return boxes
}
