package fmp4

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReferenceTimeGivesTheClockOrigin(t *testing.T) {
	// Track 1 had media time 2,000 at half a second after the start of 2024.
	body := []byte("\x01\x00\x00\x18\x00\x00\x00\x01\xe9\x3c\x7f\x00\x80\x00\x00\x00\x00\x00\x00\x00\x00\x00\x07\xd0")
	tracks := map[uint64]*inputTrack{1: {timescale: 1000}}
	require.WithinDuration(t, time.Date(2023, 12, 31, 23, 59, 58, 5e8, time.UTC), parseReferenceTime(body, tracks), 0)
	require.Zero(t, parseReferenceTime(body[:20], tracks))
}
