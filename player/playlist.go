package player

import "time"

// Source is the location of a playlist: Server + Directory + Name + ".m3u8?" + Query.
type Source struct {
	// Server is "scheme://host:port".
	Server string
	// Directory begins and ends with a slash.
	Directory string
	Name      string
	Query     string
}

// Multivariant is a channel's ladder with the edges that serve it. It is immutable, so players may share it.
type Multivariant struct {
	// Rungs is in ascending order of bitrate.
	Rungs []Rung
}

// Rung is one rendition of a channel.
type Rung struct {
	// Bitrate is the nominal mean rate in bit/s.
	Bitrate int
	// Sources locates the media playlist on each edge, the primary first. Every rung lists the same edges.
	Sources []Source
}

// Playlist is a media playlist reduced to what playback needs. It is immutable, so players may share it.
type Playlist struct {
	// Parts is in ascending order of position.
	Parts []Part
	// Hint is the position of the next part.
	Hint     Position
	HasEnded bool
	Cues     []Cue
}

// Part is one part of a media playlist, or a whole gap segment.
type Part struct {
	Position Position
	Timeline TimelineID
	InitID   uint64
	// Date is the program date of the first sample, as the time since the Unix epoch.
	Date          time.Duration
	Duration      time.Duration
	IsIndependent bool
	IsGap         bool
}
