package status

import "time"

// ReplayCounter is the duration of the recorded media that one edge has served of one channel between two dates of one hour. It
// only grows, so whoever has stored an earlier value can tell what is new.
type ReplayCounter struct {
	// ID is random.
	ID        uint64    `json:"id,string"`
	ChannelID uint64    `json:"channel_id,string"`
	StartDate time.Time `json:"start_date"`
	EndDate   time.Time `json:"end_date"`
	Seconds   float64   `json:"seconds"`
}
