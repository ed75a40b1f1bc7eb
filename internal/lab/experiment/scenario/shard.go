package scenario

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard is one of Count equal parts of a scenario. It implements pflag.Value as "index/count".
type Shard struct {
	// Index is at least 0 and less than Count.
	Index int `json:"index"`
	Count int `json:"count"`
}

// OnlyShard is the whole scenario.
var OnlyShard = Shard{Index: 0, Count: 1}

// Owns reports whether the shard is responsible for the item with the given zero-based index.
func (s Shard) Owns(itemIndex int) bool { return itemIndex%s.Count == s.Index }

// String returns "index/count".
func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Type names the syntax in help texts.
func (Shard) Type() string { return "index/count" }

// Set parses "index/count".
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return fmt.Errorf("shard is %q, expected index/count with 0 <= index < count", text)
	}
	*s = Shard{Index: index, Count: count}
	return nil
}
