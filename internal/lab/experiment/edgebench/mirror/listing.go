// Package mirror follows one media playlist, for servers that cannot receive a channel from the cluster themselves.
package mirror

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

// Listing is what a client at the live edge needs from a media playlist of any server. It is immutable.
type Listing struct {
	// PartPaths lists the parts in order, without gaps.
	PartPaths []string
	HintPath  string
	// Next is the first part that is not listed, and NextPath is the blocking request for it.
	Next     media.Position
	NextPath string
}

// ParseListing parses the playlist that is served at playlistPath.
func ParseListing(playlistPath string, text []byte) (*Listing, error) {
	playlist, err := hls.ParseMediaPlaylist(text)
	if err != nil {
		return nil, err
	}
	directory, _ := path.Split(playlistPath)
	listing := &Listing{HintPath: directory + playlist.PreloadHint}
	for _, segment := range playlist.Segments {
		for _, part := range segment.Parts {
			if !part.IsGap {
				listing.PartPaths = append(listing.PartPaths, directory+part.URI)
			}
		}
		if listing.Next = (media.Position{Sequence: segment.Sequence, Part: len(segment.Parts)}); segment.IsComplete() {
			listing.Next = media.Position{Sequence: segment.Sequence + 1}
		}
	}
	if playlist.PreloadHint == "" {
		return nil, errors.New("the playlist has no preload hint")
	}
	listing.NextPath = fmt.Sprintf("%s?_HLS_msn=%d&_HLS_part=%d", playlistPath, listing.Next.Sequence, listing.Next.Part)
	return listing, nil
}

// ListPartsAfter returns the parts that follow partPath, or all parts and false if it is not listed.
func (l *Listing) ListPartsAfter(partPath string) ([]string, bool) {
	for index, listedPath := range slices.Backward(l.PartPaths) {
		if listedPath == partPath {
			return l.PartPaths[index+1:], true
		}
	}
	return l.PartPaths, false
}

// LastPart returns the path of the newest part, or "" if there is none.
func (l *Listing) LastPart() string {
	if len(l.PartPaths) == 0 {
		return ""
	}
	return l.PartPaths[len(l.PartPaths)-1]
}
