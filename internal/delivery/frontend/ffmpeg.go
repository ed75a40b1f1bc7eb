package frontend

import "strings"

// IsFFmpeg reports whether a User-Agent is that of ffmpeg, or of a player that uses its HLS client. That client must get no
// subtitles: version 9 selects them by itself, and then stops a live stream's video until the next caption.
func IsFFmpeg(userAgent string) bool {
	return strings.HasPrefix(userAgent, "Lavf") || strings.HasPrefix(userAgent, "libmpv")
}
