package metadata

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"vaselka/internal/media"
)

const (
	maxLabelCount     = 32
	maxLabelValueSize = 256
	// A channel keeps the replaced labels of minLabeledBroadcastCount broadcasts, and further ones for replacedLabelRetention, within bounds
	// on their count and on their keys' and values' bytes. A spool file has its own copy within seconds, unless its origin fails first.
	minLabeledBroadcastCount, maxLabeledBroadcastCount = 3, 64
	maxReplacedLabelSize                               = 24 << 10
	replacedLabelRetention                             = 24 * time.Hour
)

var labelKeyPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_./-]{0,62}$`)

// Labels are an operator's own attributes of a channel, such as its seller.
type Labels map[string]string

// Validate checks labels that come from outside the cluster.
func (l Labels) Validate() error {
	if len(l) > maxLabelCount {
		return fmt.Errorf("labels has %d entries, expected at most %d", len(l), maxLabelCount)
	}
	for _, key := range slices.Sorted(maps.Keys(l)) {
		if !labelKeyPattern.MatchString(key) {
			return fmt.Errorf(`labels has the key %.80q, expected 1 to 63 letters, digits and "_./-", starting with a letter or a digit`, key)
		}
		if !media.IsPrintable(l[key], maxLabelValueSize) {
			return fmt.Errorf("label %q is %.80q, expected at most %d bytes of UTF-8 without control characters", key, l[key], maxLabelValueSize)
		}
	}
	return nil
}

// ValidateLabelSelector checks a selector of the form KEY=VALUE or KEY.
func ValidateLabelSelector(selector string) error {
	key, value, _ := strings.Cut(selector, "=")
	if (Labels{key: value}).Validate() != nil {
		return fmt.Errorf("label is %.80q, expected KEY=VALUE or KEY", selector)
	}
	return nil
}

// MatchesAll reports whether the labels have the key of each selector, with its value if it has one.
func (l Labels) MatchesAll(selectors []string) bool {
	return !slices.ContainsFunc(selectors, func(selector string) bool {
		key, expected, hasValue := strings.Cut(selector, "=")
		value, hasKey := l[key]
		return !hasKey || hasValue && value != expected
	})
}

// LabeledBroadcast has the first labels that a channel had during a broadcast.
type LabeledBroadcast struct {
	ID     media.TimelineID `json:"id,string"`
	Labels Labels           `json:"labels"`
	// Sequence is a media sequence number of the broadcast, or 0. The earlier broadcasts of its stream are below it, and the later ones are not.
	Sequence uint64 `json:"sequence,omitempty"`
	// ReplacementSeconds is the Unix time of the change, or 0. It decides only how long the entry is kept.
	ReplacementSeconds int64 `json:"replacement_seconds,omitempty"`
}

// BroadcastLabels has the last broadcasts during or after which a channel's labels were replaced, from the oldest.
type BroadcastLabels []LabeledBroadcast

func (b BroadcastLabels) findIndex(id media.TimelineID) int {
	return slices.IndexFunc(b, func(broadcast LabeledBroadcast) bool { return broadcast.ID == id })
}

// selectRetained returns the newest entries that the channel keeps at now.
func (b BroadcastLabels) selectRetained(now time.Time) BroadcastLabels {
	size := 0
	for index, broadcast := range slices.Backward(b) {
		for key, value := range broadcast.Labels {
			size += len(key) + len(value)
		}
		count, age := len(b)-index, now.Sub(time.Unix(broadcast.ReplacementSeconds, 0))
		if count > minLabeledBroadcastCount && (count > maxLabeledBroadcastCount || size > maxReplacedLabelSize || age > replacedLabelRetention) {
			return b[index+1:]
		}
	}
	return b
}

// FindLabels returns the labels that the first change after a broadcast's start has replaced, or nil. sequence is one of the broadcast's.
func (b BroadcastLabels) FindLabels(id media.TimelineID, sequence uint64) Labels {
	index := b.findIndex(id)
	if index < 0 {
		index = slices.IndexFunc(b, func(later LabeledBroadcast) bool {
			return later.ID.GetStreamID() == id.GetStreamID() && sequence < later.Sequence
		})
	}
	if index < 0 {
		return nil
	}
	return b[index].Labels
}

// ReplaceLabels keeps the present labels for the channel's latest broadcast and those before it, unless it has earlier ones or latestID is 0.
// sequence is LabeledBroadcast.Sequence.
func (c *Channel) ReplaceLabels(labels Labels, latestID media.TimelineID, sequence uint64, now time.Time) {
	if previous := c.Settings.Labels; latestID != 0 && len(previous) > 0 && !maps.Equal(previous, labels) && c.BroadcastLabels.findIndex(latestID) < 0 {
		c.BroadcastLabels = append(slices.Clip(c.BroadcastLabels), LabeledBroadcast{latestID, previous, sequence, now.Unix()}).selectRetained(now)
	}
	c.Settings.Labels = labels
}
