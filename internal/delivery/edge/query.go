package edge

import (
	"fmt"
	"strconv"
	"strings"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

// wholeSegment is the part number of a blocking request without _HLS_part.
const wholeSegment = -1

// shortIdleParameter lets a page have its idle connections closed. A browser would reuse one during its next outage, and
// then wait for its own TCP backoff.
const shortIdleParameter = "short-idle"

// query holds the parameters that the edge reads. It ignores all others, as HLS requires.
type query struct {
	isSwipe, isShortIdle  bool
	isBlocking, isCounted bool
	// skipVariant holds the flags that _HLS_skip selects.
	skipVariant playlistVariant
	target      media.Position
	// streamID is 0 unless the URL names a stream.
	streamID   media.StreamID
	swipeValue string
	// escapedCMCD is still percent-encoded.
	escapedCMCD string
}

// parseQuery does not allocate unless it fails.
func parseQuery(text string) (query, error) {
	parsed := query{target: media.Position{Part: wholeSegment}}
	for parameter := range strings.SplitSeq(text, "&") {
		var err error
		switch name, value, _ := strings.Cut(parameter, "="); name {
		case "_HLS_msn":
			parsed.target.Sequence, err = parseDirective(name, value, 64, parsed.isBlocking)
			parsed.isBlocking = true
		case "_HLS_part":
			var part uint64
			part, err = parseDirective(name, value, 15, parsed.target.Part != wholeSegment)
			parsed.target.Part = int(part)
		case hls.StreamParameter:
			var id uint64
			id, err = parseDirective(name, value, 32, parsed.streamID != 0)
			parsed.streamID = media.StreamID(id)
		case frontend.SwipeParameter:
			parsed.isSwipe, parsed.swipeValue = true, value
		case countedParameter:
			parsed.isCounted = true
		case shortIdleParameter:
			parsed.isShortIdle = true
		case "_HLS_skip":
			parsed.skipVariant = parseSkipDirective(value)
		case "CMCD":
			parsed.escapedCMCD = value
		}
		if err != nil {
			return query{}, err
		}
	}
	if parsed.target.Part != wholeSegment && !parsed.isBlocking {
		return query{}, fmt.Errorf("_HLS_part is %d, but _HLS_msn is missing", parsed.target.Part)
	}
	return parsed, nil
}

func parseDirective(name, value string, bitCount int, isRepeated bool) (uint64, error) {
	if isRepeated {
		return 0, fmt.Errorf("%s is repeated, with value %.40q", name, value)
	}
	number, err := strconv.ParseUint(value, 10, bitCount)
	if err != nil {
		return 0, fmt.Errorf("%s is %.40q, expected a decimal integer from 0 to 2^%d - 1", name, value, bitCount)
	}
	return number, nil
}

// parseSkipDirective also accepts three values of our own, which omit the older parts. They are no separate parameter,
// because every cache for Low-Latency HLS already has _HLS_skip in its key.
func parseSkipDirective(value string) playlistVariant {
	switch value {
	case "YES", "v2":
		return variantDelta
	case "PARTS":
		return variantCompact
	case "ALL":
		return variantDelta | variantCompact
	case hls.NextPartDirective:
		return variantDelta | variantCompact | variantNextPart
	}
	return 0
}
