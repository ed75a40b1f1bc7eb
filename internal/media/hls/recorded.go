package hls

import (
	"time"

	"vaselka/internal/media"
)

// The playlist of a recording is too long to be a MediaPlaylist, so its tags are written one at a time.

// AppendCueTag appends the line of EXT-X-DATERANGE for one revision of a cue.
func AppendCueTag(text []byte, cue media.Cue) []byte { return appendCue(text, cue) }

// AppendDateTag appends the line of EXT-X-PROGRAM-DATE-TIME.
func AppendDateTag(text []byte, date time.Time) []byte {
	return append(date.UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), dateLayout), '\n')
}

// AppendDurationTag appends the line of EXTINF for a duration in ticks.
func AppendDurationTag(text []byte, ticks int64) []byte {
	return append(appendSeconds(append(text, "#EXTINF:"...), convertTicks(ticks)), ",\n"...)
}
