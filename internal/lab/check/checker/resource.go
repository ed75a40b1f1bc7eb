package checker

import (
	"net/url"
	"strconv"
	"strings"

	"vaselka/internal/lab/check/m3u8"
)

type resourceKind int

const (
	kindPlaylist resourceKind = iota
	kindMultivariant
	kindInit
	kindSegment
	kindPart
)

// maxPartIndex is far above the parts of any segment, and bounds what a damaged history can allocate.
const maxPartIndex = 1000

// resource is a request path, read by the documented URL scheme.
type resource struct {
	kind        resourceKind
	channelName string
	rung        string
	// name is "{timeline}/{rung}/{file}", and is empty for a playlist.
	name     string
	timeline string
	// isGapName reports a name that only a gap may have.
	isGapName bool
	// position is that of the media, or the one that a blocking request waits for.
	position   m3u8.Position
	isBlocking bool
	// stream is the one that a playlist's URL names, or empty.
	stream string
	// hasPart reports that a blocking request has _HLS_part.
	hasPart bool
	// isOnCDN and isLongHold report the path's prefixes /cdn/ and /long-hold.
	isOnCDN, isLongHold bool
	// hasAttempt reports the parameter with which a player accepts status 404 as a retry-later.
	hasAttempt bool
}

// parseResource reports false for a path outside the scheme.
func parseResource(target string) (resource, bool) {
	path, query, _ := strings.Cut(target, "?")
	prefix, path, _ := strings.Cut(path, "/live/")
	result, isValid := parseChannelPath(path, query)
	result.isOnCDN, result.isLongHold = strings.Contains(prefix, "/cdn/"), strings.HasSuffix(prefix, "/long-hold")
	result.hasAttempt = strings.Contains("&"+query, "&attempt=")
	return result, isValid
}

func parseChannelPath(path, query string) (resource, bool) {
	channelName, name, _ := strings.Cut(path, "/")
	rung, isPlaylist := strings.CutSuffix(name[strings.LastIndexByte(name, '/')+1:], ".m3u8")
	if !isPlaylist {
		result, isValid := parseMediaName(name)
		result.channelName = channelName
		return result, isValid
	}
	if rung == "index" {
		return resource{kind: kindMultivariant, channelName: channelName}, true
	}
	result := resource{kind: kindPlaylist, channelName: channelName, rung: rung}
	values, _ := url.ParseQuery(query) // A request with a malformed directive is not a blocking request.
	result.stream = values.Get("stream")
	var err error
	result.position.Sequence, err = strconv.ParseUint(values.Get("_HLS_msn"), 10, 64)
	result.isBlocking = err == nil
	result.position.Part, err = strconv.Atoi(values.Get("_HLS_part"))
	result.hasPart = err == nil
	return result, true
}

// parseMediaName reads the last three elements of a path.
func parseMediaName(path string) (resource, bool) {
	elements := strings.Split(path, "/")
	if len(elements) < 3 {
		return resource{}, false
	}
	elements = elements[len(elements)-3:]
	result := resource{kind: kindInit, name: strings.Join(elements, "/"), timeline: elements[0], rung: elements[1]}
	if strings.HasPrefix(elements[2], "init-") {
		return result, true
	}
	var numbers string
	numbers, result.isGapName = strings.CutPrefix(strings.TrimSuffix(elements[2], ".m4s"), "gap-")
	sequence, part, isPart := strings.Cut(numbers, ".")
	var sequenceErr, partErr error
	result.kind = kindSegment
	result.position.Sequence, sequenceErr = strconv.ParseUint(sequence, 10, 64)
	if isPart {
		result.kind = kindPart
		result.position.Part, partErr = strconv.Atoi(part)
	}
	return result, sequenceErr == nil && partErr == nil && result.position.Part >= 0 && result.position.Part <= maxPartIndex
}
