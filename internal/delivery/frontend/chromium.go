package frontend

import (
	"strings"

	"vaselka/internal/transport/httpserver"
)

// IsChromiumMediaLoader recognizes Chromium's own HLS client by its Accept-Encoding, which a script cannot set, and on which
// playlists vary. That client must get playlists without dates: it continues at the segment whose date is nearest to the end
// of its last one, and so repeats a segment of under 1 s if the next is late. It exposes neither dates nor cues to a page.
func IsChromiumMediaLoader(request *httpserver.Request) bool {
	return strings.HasSuffix(request.AcceptEncoding, "identity;q=1, *;q=0") && strings.Contains(request.UserAgent, "Chrome/")
}
