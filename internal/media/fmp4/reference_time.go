package fmp4

import (
	"time"

	"vaselka/internal/media"
)

// parseReferenceTime reads a prft box (ISO/IEC 14496-12 section 8.16.5), and returns the encoder's wall-clock time at
// decode time 0. The box is optional, so a malformed one gives the zero time.
func parseReferenceTime(body []byte, tracks map[uint64]*inputTrack) time.Time {
	const secondsFromNTPEpochToUnixEpoch = 2_208_988_800
	box := newParser("prft", body)
	timeSize, _ := box.readVersion()
	track, seconds, fraction, mediaTime := tracks[box.readUint(4)], box.readUint(4), box.readUint(4), box.readUint(timeSize)
	if track == nil || *box.err != nil {
		return time.Time{}
	}
	referenceTime := time.Unix(int64(seconds)-secondsFromNTPEpochToUnixEpoch, int64(fraction*uint64(time.Second)>>32))
	return referenceTime.Add(-media.TicksToDuration(convertToTicks(int64(mediaTime), track.timescale) + track.timeOffset))
}
