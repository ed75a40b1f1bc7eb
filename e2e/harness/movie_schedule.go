//go:build e2e

package harness

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// ScheduleMovie sorts the tags of an FLV movie by getSendTime, and returns those times in the same order.
func ScheduleMovie(movie []byte, getSendTime func(timestamp time.Duration, isVideo bool) time.Duration) (sorted []byte, sendTimes []time.Duration) {
	const fileHeaderSize, tagOverhead, typeVideo = 13, 15, 9
	var tags [][]byte
	for remaining := movie[fileHeaderSize:]; len(remaining) > 0; {
		size := tagOverhead + binary.BigEndian.Uint32(remaining[1:])>>8
		tags, remaining = append(tags, remaining[:size]), remaining[size:]
	}
	scheduleTag := func(tag []byte) time.Duration {
		return getSendTime(time.Duration(binary.BigEndian.Uint32(tag[4:])>>8)*time.Millisecond, tag[0] == typeVideo)
	}
	slices.SortStableFunc(tags, func(a, b []byte) int { return cmp.Compare(scheduleTag(a), scheduleTag(b)) })
	sorted = slices.Clone(movie[:fileHeaderSize])
	for _, tag := range tags {
		sorted, sendTimes = append(sorted, tag...), append(sendTimes, scheduleTag(tag))
	}
	return sorted, sendTimes
}
