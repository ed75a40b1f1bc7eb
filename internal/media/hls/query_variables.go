package hls

import (
	"slices"
	"strings"
)

// uriTags are the tags that can have a URI attribute.
var uriTags = []string{"#EXT-X-MEDIA", "#EXT-X-MAP", "#EXT-X-PART", "#EXT-X-PRELOAD-HINT", "#EXT-X-RENDITION-REPORT"}

// PassOnQueryParameters returns a rendered playlist in which each URI repeats the named parameters of the playlist's own
// URL. It refers to them with EXT-X-DEFINE, and so is the same text for any values.
func PassOnQueryParameters(playlist string, names []string) []byte {
	var definitions, query string
	for _, name := range names {
		definitions, query = definitions+`#EXT-X-DEFINE:QUERYPARAM="`+name+"\"\n", query+"&"+name+"={$"+name+"}"
	}
	text := make([]byte, 0, 2*len(playlist))
	appendURI := func(uri string) {
		if strings.Contains(uri, "?") {
			text = appendStrings(text, uri, query)
		} else {
			text = appendStrings(text, uri, "?", query[1:])
		}
	}
	for line := range strings.SplitSeq(strings.TrimSuffix(playlist, "\n"), "\n") {
		switch tag, _, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-VERSION":
			text = appendStrings(text, "#EXT-X-VERSION:11\n", strings.TrimSuffix(definitions, "\n"))
		case slices.Contains(uriTags, tag) && strings.Contains(line, `URI="`):
			before, remainder, _ := strings.Cut(line, `URI="`)
			uri, after, _ := strings.Cut(remainder, `"`)
			text = appendStrings(text, before, `URI="`)
			appendURI(uri)
			text = appendStrings(text, `"`, after)
		case strings.HasPrefix(line, "#"):
			text = append(text, line...)
		default:
			appendURI(line)
		}
		text = append(text, '\n')
	}
	return text
}
