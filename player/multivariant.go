package player

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

// Source is the location of a playlist: Server + Directory + Name + ".m3u8?" + Query.
type Source struct {
	// Server is "scheme://host:port".
	Server string
	// Directory begins and ends with a slash.
	Directory string
	Name      string
	Query     string
	isOnCDN   bool
}

// URL returns the playlist's absolute URL.
func (s *Source) URL() string {
	return strings.TrimSuffix(s.Server+s.Directory+s.Name+".m3u8?"+s.Query, "?")
}

// Multivariant is a channel's ladder with the edges that serve it. It is immutable, so players may share it.
type Multivariant struct {
	// Rungs is in ascending order of bitrate.
	Rungs []Rung
}

// Rung is one rendition of a channel.
type Rung struct {
	// Bitrate is the nominal mean rate in bit/s.
	Bitrate       int
	Width, Height int
	// Codecs is the RFC 6381 list, such as "avc1.42c01f,mp4a.40.2".
	Codecs string
	// Sources locates the media playlist on each edge, the primary first. Every rung lists the same edges.
	Sources []Source
}

// ParseMultivariant parses the multivariant playlist that was fetched from playlistURL.
func ParseMultivariant(body []byte, playlistURL string) (*Multivariant, error) {
	parsed, err := hls.ParseMultivariantPlaylist(body)
	if err != nil {
		return nil, err
	}
	base, err := url.Parse(playlistURL)
	if err != nil {
		return nil, err
	}
	var rungs []Rung
	for _, variant := range parsed.Variants {
		source, err := resolveSource(base, variant.URI)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(rungs, func(rung Rung) bool { return rung.Sources[0].Name == source.Name })
		if index < 0 {
			index, rungs = len(rungs), append(rungs, Rung{
				Bitrate: variant.Rung.Bitrate, Width: variant.Rung.Width, Height: variant.Rung.Height, Codecs: variant.Rung.Codecs,
			})
		}
		rungs[index].Sources = append(rungs[index].Sources, source)
	}
	slices.SortStableFunc(rungs, func(a, b Rung) int { return cmp.Compare(a.Bitrate, b.Bitrate) })
	if err := validateRungs(rungs); err != nil {
		return nil, err
	}
	return &Multivariant{Rungs: rungs}, nil
}

func validateRungs(rungs []Rung) error {
	if len(rungs) == 0 || len(rungs) > media.MaxRungCount {
		return fmt.Errorf("multivariant playlist has %d rungs, expected 1 to %d", len(rungs), media.MaxRungCount)
	}
	for _, rung := range rungs {
		if !slices.EqualFunc(rung.Sources, rungs[0].Sources, func(a, b Source) bool { return a.Server == b.Server }) {
			return fmt.Errorf("rungs %q and %q list different edges", rungs[0].Sources[0].Name, rung.Sources[0].Name)
		}
	}
	return nil
}

// isPrefixOf reports whether each of the playlist's rungs has the same index in rungs.
func (m *Multivariant) isPrefixOf(rungs []Rung) bool {
	return slices.EqualFunc(m.Rungs, rungs[:min(len(rungs), len(m.Rungs))], func(a, b Rung) bool {
		return a.Sources[0].Name == b.Sources[0].Name
	})
}

// replaceEdges returns the same ladder, on the servers and with the directories and queries of edges.
func (m *Multivariant) replaceEdges(edges []Source) *Multivariant {
	rungs := slices.Clone(m.Rungs)
	for index, rung := range m.Rungs {
		rungs[index].Sources = slices.Clone(edges)
		for edgeIndex := range edges {
			rungs[index].Sources[edgeIndex].Name = rung.Sources[0].Name
		}
	}
	return &Multivariant{Rungs: rungs}
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

var errInvalidURL = errors.New("expected http(s)://host/live/{channel}/{name}.m3u8")

func parseSource(playlistURL string) (*Source, error) {
	source, err := resolveSource(&url.URL{}, playlistURL)
	return &source, err
}

func resolveSource(base *url.URL, reference string) (Source, error) {
	location, err := base.Parse(reference)
	if err != nil {
		return Source{}, err
	}
	directory, fileName := path.Split(location.EscapedPath())
	name, isPlaylist := strings.CutSuffix(fileName, ".m3u8")
	defaultPort, isHTTP := defaultPorts[location.Scheme]
	if !isPlaylist || !isHTTP || location.Hostname() == "" {
		return Source{}, fmt.Errorf("playlist URL %q: %w", reference, errInvalidURL)
	}
	server := location.Scheme + "://" + strings.TrimSuffix(location.Host, ":")
	if location.Port() == "" {
		server += ":" + defaultPort
	}
	return Source{Server: server, Directory: directory, Name: name, Query: location.RawQuery, isOnCDN: isCDNDirectory(directory)}, nil
}
