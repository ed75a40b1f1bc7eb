package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	defaultRetentionSeconds = 30 * 24 * 3600
	// MaxRetentionSeconds is 100 years.
	MaxRetentionSeconds = 100 * 365 * 24 * 3600
	// defaultEncodedRung keeps the recording of a show without viewers legible.
	defaultEncodedRung = "480p"
)

// RecordingSettings says what the archive keeps of a channel's broadcasts. The zero value of each field is its default.
type RecordingSettings struct {
	// IsHistoryOnly records dates, cues and usage, and no media.
	IsHistoryOnly bool `json:"history_only,omitempty"`
	// RecordedRungs limits the recording to these rungs, which are then encoded whether or not anybody watches them.
	RecordedRungs []string `json:"recorded_rungs,omitempty"`
	// RetentionSeconds is the time for which media is kept after its broadcast. The default is 30 days.
	RetentionSeconds int64 `json:"retention_seconds,omitempty"`
	// ThinningSeconds, unless it is 0, is the time after a broadcast from which only ThinnedRung is kept. Its default is the highest.
	ThinningSeconds int64  `json:"thinning_seconds,omitempty"`
	ThinnedRung     string `json:"thinned_rung,omitempty"`
}

// GetRetention returns RetentionSeconds or its default.
func (s RecordingSettings) GetRetention() time.Duration {
	return time.Duration(cmp.Or(s.RetentionSeconds, defaultRetentionSeconds)) * time.Second
}

// SelectRecordedRungs returns the rungs of ladder whose media is recorded.
func (s RecordingSettings) SelectRecordedRungs(ladder media.Ladder) media.RungSet {
	if s.IsHistoryOnly || len(s.RecordedRungs) > 0 {
		return s.SelectDemandedRungs(ladder)
	}
	return media.AllRungs
}

// SelectDemandedRungs returns the rungs of ladder that must be encoded for the recording. A name that the ladder lacks stands for the
// nearest rung, so that a host with another picture size is still recorded.
func (s RecordingSettings) SelectDemandedRungs(ladder media.Ladder) (rungs media.RungSet) {
	if s.IsHistoryOnly || len(ladder) == 0 {
		return 0
	}
	for _, name := range s.RecordedRungs {
		rungs |= 1 << ladder.FindRungToKeep(name)
	}
	return rungs
}

// SelectDefaultRung returns the rung of ladder that must be encoded while an archiver records it, unless the settings name the rungs.
func (s RecordingSettings) SelectDefaultRung(ladder media.Ladder) media.RungSet {
	if s.IsHistoryOnly || len(s.RecordedRungs) > 0 || len(ladder) == 0 {
		return 0
	}
	return 1 << ladder.FindNearestRung(defaultEncodedRung)
}

func (s RecordingSettings) validate() error {
	if s.RetentionSeconds < 0 || s.RetentionSeconds > MaxRetentionSeconds {
		return fmt.Errorf("retention_seconds is %d, expected 1 to %d, or 0 for 30 days", s.RetentionSeconds, MaxRetentionSeconds)
	}
	if s.ThinningSeconds < 0 || s.ThinningSeconds > MaxRetentionSeconds {
		return fmt.Errorf("thinning_seconds is %d, expected 1 to %d, or 0 for never", s.ThinningSeconds, MaxRetentionSeconds)
	}
	if len(s.RecordedRungs) > media.MaxRungCount {
		return fmt.Errorf("recorded_rungs has %d names, limit %d", len(s.RecordedRungs), media.MaxRungCount)
	}
	if index := slices.IndexFunc(s.RecordedRungs, func(name string) bool { return !media.IsValidRungName(name) }); index >= 0 {
		return fmt.Errorf("recorded_rungs has %.40q, expected the name of a rung, such as 720p", s.RecordedRungs[index])
	}
	if s.ThinnedRung != "" && !media.IsValidRungName(s.ThinnedRung) {
		return fmt.Errorf("thinned_rung is %.40q, expected the name of a rung, such as 720p", s.ThinnedRung)
	}
	return nil
}
