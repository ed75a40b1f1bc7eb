package status

import (
	"slices"
	"strings"
	"time"

	"vaselka/internal/media/codec"
)

// Load is the part of an edge's Report that routers need. Every router receives that of every edge, so it has its own encoding.
// Its fields mean what those of Report do.
type Load struct {
	ViewerCount, ViewerCapacity, CDNViewerCount int
	IsMemoryFull, LacksPlaybackKeys             bool
	// Channels is sorted by name.
	Channels []ChannelLoad
	// RoundTrip is not encoded. A Collector sets it to that of its connection, or to 0 if the kernel does not tell.
	RoundTrip time.Duration
}

// ChannelLoad is one channel of a Load.
type ChannelLoad struct {
	Name                  string
	ViewerCount           int
	IsStale, IsWriterBusy bool
}

// ExtractLoad returns the Load of an edge's report.
func (r *Report) ExtractLoad() *Load {
	load := &Load{ViewerCount: r.ViewerCount, ViewerCapacity: r.ViewerCapacity, IsMemoryFull: r.IsMemoryFull, LacksPlaybackKeys: r.LacksPlaybackKeys}
	load.CDNViewerCount = r.CDNViewerCount
	for name, channel := range r.Channels {
		load.Channels = append(load.Channels, ChannelLoad{name, channel.ViewerCount, channel.IsStale, channel.IsWriterBusy})
	}
	slices.SortFunc(load.Channels, compareChannelNames)
	return load
}

func compareChannelNames(a, b ChannelLoad) int { return strings.Compare(a.Name, b.Name) }

// FindChannel returns the zero value and false if the edge does not carry the named channel.
func (l *Load) FindChannel(name string) (ChannelLoad, bool) {
	if index, isFound := slices.BinarySearchFunc(l.Channels, ChannelLoad{Name: name}, compareChannelNames); isFound {
		return l.Channels[index], true
	}
	return ChannelLoad{}, false
}

// Encode returns the message that DecodeLoad reads.
func (l *Load) Encode() []byte { return codec.Marshal(nil, l.visitFields) }

// DecodeLoad returns nil if data is malformed.
func DecodeLoad(data []byte) *Load {
	load := new(Load)
	if _, err := codec.Unmarshal(data, load.visitFields); err != nil {
		return nil
	}
	for index := 1; index < len(load.Channels); index++ {
		if compareChannelNames(load.Channels[index-1], load.Channels[index]) >= 0 {
			return nil
		}
	}
	return load
}

func (l *Load) visitFields(f *codec.Fields) {
	codec.Int(f, 1, &l.ViewerCount)
	codec.Int(f, 2, &l.ViewerCapacity)
	f.Bool(3, &l.IsMemoryFull)
	f.Bool(4, &l.LacksPlaybackKeys)
	codec.List(f, 5, &l.Channels, func(channel *ChannelLoad, f *codec.Fields) {
		codec.Text(f, 1, &channel.Name)
		codec.Int(f, 2, &channel.ViewerCount)
		f.Bool(3, &channel.IsStale)
		f.Bool(4, &channel.IsWriterBusy)
	})
	codec.Int(f, 6, &l.CDNViewerCount)
}
