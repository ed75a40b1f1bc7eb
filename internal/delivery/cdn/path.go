// Package cdn holds the logic of delivery through third-party caches: their paths, secrets and signed URLs, the division
// of viewers among pathways, and the counting of viewers whose requests no edge sees. It does no I/O and reads no clock.
package cdn

import (
	"strconv"
	"strings"
)

// PathPrefix starts every path that a CDN forwards to an edge.
const PathPrefix = "/cdn/"

const (
	privateSegment = "private/"
	// signedQuerySuffix follows the access key of a Prefix with HasSignedQuery.
	signedQuerySuffix = ".query"
)

// Prefix precedes "/live/" in a URL that all viewers of a channel share. Its forms are /cdn/{ChannelID} and
// /cdn/private/{ChannelID}.{AccessKey}.
type Prefix struct {
	// ChannelID separates the objects and signatures of channels that have had the same name.
	ChannelID uint64
	// AccessKey is empty for a public channel. Otherwise the CDN must verify each viewer's signature. Only viewers with a
	// token learn the key, so a CDN that fails to verify does not open the channel to everyone.
	AccessKey string
	// HasSignedQuery reports that the signature is in the query, which a playlist must pass on to its URIs.
	HasSignedQuery bool
}

// String returns the prefix without a trailing slash.
func (p Prefix) String() string {
	id := strconv.FormatUint(p.ChannelID, 10)
	switch {
	case p.AccessKey == "":
		return PathPrefix + id
	case p.HasSignedQuery:
		return PathPrefix + privateSegment + id + "." + p.AccessKey + signedQuerySuffix
	}
	return PathPrefix + privateSegment + id + "." + p.AccessKey
}

// CutPrefix splits a path into its Prefix and a remainder that starts with a slash. It accepts only the spelling of
// Prefix.String, so that a cache holds each resource under one key.
func CutPrefix(path string) (prefix Prefix, remainder string, isValid bool) {
	text, hasPrefix := strings.CutPrefix(path, PathPrefix)
	text, isPrivate := strings.CutPrefix(text, privateSegment)
	end := strings.IndexByte(text, '/')
	if !hasPrefix || end < 0 {
		return Prefix{}, "", false
	}
	idText, remainder := text[:end], text[end:]
	if isPrivate {
		idText, prefix.HasSignedQuery = strings.CutSuffix(idText, signedQuerySuffix)
		idText, prefix.AccessKey, _ = strings.Cut(idText, ".")
	}
	id, err := strconv.ParseUint(idText, 10, 64)
	if prefix.ChannelID = id; err != nil || idText[0] == '0' || isPrivate && prefix.AccessKey == "" {
		return Prefix{}, "", false
	}
	return prefix, remainder, true
}
