package loadgen

import (
	"errors"
	"strconv"
	"syscall"
)

// maxMessageCount bounds each table of messages. Further kinds are counted under otherMessage.
const (
	maxMessageCount = 32
	otherMessage    = "other"
)

// Traffic counts what viewers did on their sockets.
type Traffic struct {
	ConnectionCount int64 `json:"connection_count"`
	// PostponedConnectionCount counts the racing attempts that an overloaded load generator made late or never.
	PostponedConnectionCount int64 `json:"postponed_connection_count"`
	// DescriptorShortageCount counts the Failures for which the load generator lacked a file descriptor.
	DescriptorShortageCount int64 `json:"descriptor_shortage_count,omitempty"`
	RequestCount            int64 `json:"request_count"`
	PartCount               int64 `json:"part_count"`
	// DiscardedPartCount counts the parts of which only the size and the first bytes were checked.
	DiscardedPartCount int64 `json:"discarded_part_count"`
	// BodyBytes excludes headers and framing.
	BodyBytes int64   `json:"body_bytes"`
	Swipes    Swipes  `json:"swipes,omitzero"`
	Rewinds   Rewinds `json:"rewinds,omitzero"`
	// Failures counts lost connections and unsuccessful requests by cause. Players recover from them.
	Failures Messages `json:"failures,omitempty"`
	// InvalidBodies counts the responses with wrong content, each of which is a violation.
	InvalidBodies Messages `json:"invalid_bodies,omitempty"`
}

// Messages counts occurrences by text.
type Messages map[string]int

func (m *Messages) add(message string, count int) {
	if *m == nil {
		*m = Messages{}
	}
	if _, isKnown := (*m)[message]; !isKnown && len(*m) >= maxMessageCount {
		message = otherMessage
	}
	(*m)[message] += count
}

// Count returns the number of occurrences of all messages.
func (m Messages) Count() int {
	total := 0
	for _, count := range m {
		total += count
	}
	return total
}

func (t *Traffic) addError(message string, err error) {
	t.Failures.add(message, 1)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		t.DescriptorShortageCount++
	}
}

func (t *Traffic) addStatus(status int, reason string) {
	message := "status " + strconv.Itoa(status)
	if reason != "" {
		message += " " + reason
	}
	t.Failures.add(message, 1)
}

func (t *Traffic) merge(other *Traffic) {
	t.ConnectionCount += other.ConnectionCount
	t.PostponedConnectionCount += other.PostponedConnectionCount
	t.DescriptorShortageCount += other.DescriptorShortageCount
	t.RequestCount += other.RequestCount
	t.PartCount += other.PartCount
	t.DiscardedPartCount += other.DiscardedPartCount
	t.BodyBytes += other.BodyBytes
	t.Swipes.merge(&other.Swipes)
	t.Rewinds.merge(&other.Rewinds)
	for message, count := range other.Failures {
		t.Failures.add(message, count)
	}
	for message, count := range other.InvalidBodies {
		t.InvalidBodies.add(message, count)
	}
}
