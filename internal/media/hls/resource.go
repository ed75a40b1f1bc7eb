package hls

import (
	"strconv"
	"strings"

	"vaselka/internal/media"
)

const (
	// PathPrefix precedes the channel name in every playback path.
	PathPrefix = "/live/"
	// MultivariantName is the name of a channel's multivariant playlist.
	MultivariantName = "index" + playlistSuffix

	// StreamParameter is the query parameter with which a media playlist's URL names its media.StreamID.
	StreamParameter = "stream"

	playlistSuffix = ".m3u8"
	mediaSuffix    = ".m4s"
	gapPrefix      = "gap-"
	initPrefix     = "init-"
	initSuffix     = ".mp4"
	hexIDLength    = 16
)

// FormatStreamQuery returns the query, with its question mark, that names a stream. It is empty for the ID 0.
func FormatStreamQuery(id media.StreamID) string {
	if id == 0 {
		return ""
	}
	return "?" + StreamParameter + "=" + strconv.FormatUint(uint64(id), 10)
}

// ResourceKind is the type of a Resource.
type ResourceKind uint8

// The resources of a channel, with their names. With the rung CaptionsName, segments and parts end in .vtt.
const (
	ResourceMultivariant ResourceKind = iota // index.m3u8
	ResourcePlaylist                         // {rung}.m3u8
	ResourceInit                             // {timeline}/{rung}/init-{id}.mp4
	ResourceSegment                          // {timeline}/{rung}/{sequence}.m4s
	ResourcePart                             // {timeline}/{rung}/{sequence}.{part}.m4s
)

// Resource is the parsed form of a name below /live/{channel}/. Fields that its kind does not use are zero.
type Resource struct {
	Kind     ResourceKind
	Rung     string
	Timeline media.TimelineID
	Position media.Position
	InitID   uint64
	// IsGap puts "gap-" before the file name of a segment or part that is listed as a gap. Under the name that was
	// hinted, ExoPlayer would count the hint's 404 as the failure of a listed part, and exclude the rung.
	IsGap bool
}

// String returns the resource's name.
func (r Resource) String() string { return string(r.AppendName(make([]byte, 0, 64))) }

// AppendName appends the resource's name to buffer.
func (r Resource) AppendName(buffer []byte) []byte {
	switch r.Kind {
	case ResourceMultivariant:
		return append(buffer, MultivariantName...)
	case ResourcePlaylist:
		return append(append(buffer, r.Rung...), playlistSuffix...)
	}
	buffer = append(appendHexID(buffer, uint64(r.Timeline)), '/')
	buffer = append(append(buffer, r.Rung...), '/')
	if r.Kind == ResourceInit {
		return append(appendHexID(append(buffer, initPrefix...), r.InitID), initSuffix...)
	}
	if r.IsGap {
		buffer = append(buffer, gapPrefix...)
	}
	buffer = strconv.AppendUint(buffer, r.Position.Sequence, 10)
	if r.Kind == ResourcePart {
		buffer = strconv.AppendInt(append(buffer, '.'), int64(r.Position.Part), 10)
	}
	return append(buffer, selectMediaSuffix(r.Rung)...)
}

func selectMediaSuffix(rung string) string {
	if rung == CaptionsName {
		return CaptionsSuffix
	}
	return mediaSuffix
}

// ParseResource parses a name below /live/{channel}/ without allocating. It accepts only the spelling that
// AppendName produces, so that a cache holds each resource under one key.
func ParseResource(name string) (Resource, bool) {
	timelineText, remainder, isMedia := strings.Cut(name, "/")
	if !isMedia {
		if name == MultivariantName {
			return Resource{Kind: ResourceMultivariant}, true
		}
		rung, isPlaylist := strings.CutSuffix(name, playlistSuffix)
		return Resource{Kind: ResourcePlaylist, Rung: rung}, isPlaylist && rung != ""
	}
	rung, fileName, _ := strings.Cut(remainder, "/")
	timeline, isTimelineValid := parseHexID(timelineText)
	resource, isFileNameValid := parseFileName(fileName, selectMediaSuffix(rung))
	if rung == CaptionsName && (resource.IsGap || resource.Kind == ResourceInit) {
		return resource, false
	}
	resource.Timeline, resource.Rung = media.TimelineID(timeline), rung
	return resource, isTimelineValid && isFileNameValid && rung != ""
}

func parseFileName(fileName, suffix string) (Resource, bool) {
	if remainder, isInit := strings.CutPrefix(fileName, initPrefix); isInit {
		idText, hasSuffix := strings.CutSuffix(remainder, initSuffix)
		id, isValid := parseHexID(idText)
		return Resource{Kind: ResourceInit, InitID: id}, hasSuffix && isValid
	}
	fileName, isGap := strings.CutPrefix(fileName, gapPrefix)
	numbers, hasSuffix := strings.CutSuffix(fileName, suffix)
	sequenceText, partText, isPart := strings.Cut(numbers, ".")
	sequence, isSequenceValid := parseCanonicalDecimal(sequenceText, 64)
	if !isPart {
		return Resource{Kind: ResourceSegment, Position: media.Position{Sequence: sequence}, IsGap: isGap}, hasSuffix && isSequenceValid
	}
	part, isPartValid := parseCanonicalDecimal(partText, 15)
	position := media.Position{Sequence: sequence, Part: int(part)}
	return Resource{Kind: ResourcePart, Position: position, IsGap: isGap}, hasSuffix && isSequenceValid && isPartValid
}

func parseCanonicalDecimal(text string, bitCount int) (uint64, bool) {
	value, err := strconv.ParseUint(text, 10, bitCount)
	return value, err == nil && (text[0] != '0' || len(text) == 1)
}

func appendHexID(buffer []byte, id uint64) []byte {
	for shift := 4 * (hexIDLength - 1); shift >= 0; shift -= 4 {
		buffer = append(buffer, "0123456789abcdef"[id>>shift&0xf])
	}
	return buffer
}

func parseHexID(text string) (uint64, bool) {
	id, err := strconv.ParseUint(text, 16, 64)
	return id, err == nil && len(text) == hexIDLength && text == strings.ToLower(text)
}
