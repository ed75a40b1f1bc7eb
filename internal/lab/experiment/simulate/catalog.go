package simulate

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/player"
)

const (
	segmentPartCount = int(time.Second / media.PartTarget)
	// historyPartCount is the number of parts that every channel has published at time 0.
	historyPartCount = int(media.Retention / media.PartTarget)

	// The identifiers have the length and entropy of real ones, which sets the size of a compressed playlist.
	firstSequence = 32_117_509
	timelineID    = 0x7c3e91b54fa2d068
	initID        = 0x5be0a47d19c6f382

	routerURL = "http://router.test:8080/live/channel/index.m3u8"
)

var firstCaptureDate = time.Date(2027, time.January, 1, 12, 34, 56, 789e6, time.UTC)

// catalog holds the playlists of the virtual channels that list one source delay. Their phases and part sizes are not
// in a playlist. Playlists are rendered and parsed by the real code. It is safe for concurrent use.
type catalog struct {
	records      []*media.Record
	multivariant document[player.Multivariant]
	// playlists and their delta updates are indexed by the newest part. A parsed playlist does not depend on its rung.
	playlists, deltas []func() document[player.Playlist]
}

// document is a parsed playlist with its compressed size.
type document[T any] struct {
	value *T
	size  int
}

func newCatalog(duration time.Duration, rungs []rung, sourceDelay time.Duration, isSourceDelayMeasured bool) *catalog {
	var ladder media.Ladder
	for _, current := range rungs {
		ladder = append(ladder, current.Rung)
	}
	c := &catalog{records: make([]*media.Record, historyPartCount+int((duration+2*time.Second)/media.PartTarget))}
	text := hls.BuildMultivariantPlaylist(ladder,
		"http://edge-1.test:8080/live/channel/", "http://edge-2.test:8080/live/channel/").Render()
	c.multivariant = parseDocument(text, func(text []byte) (*player.Multivariant, error) {
		return player.ParseMultivariant(text, routerURL)
	})
	for index := range c.records {
		c.records[index] = buildRecord(index, ladder)
		c.records[index].SourceDelay, c.records[index].IsSourceDelayMeasured = sourceDelay, isSourceDelayMeasured
		c.playlists = append(c.playlists, sync.OnceValue(func() document[player.Playlist] {
			return parseDocument(hls.BuildCompactMediaPlaylist(c.records[:index+1], ladder[0].Name).Render(), player.ParsePlaylist)
		}))
		c.deltas = append(c.deltas, sync.OnceValue(func() document[player.Playlist] {
			return parseDocument(hls.BuildCompactMediaPlaylist(c.records[:index+1], ladder[0].Name).RenderDelta(), player.ParsePlaylist)
		}))
	}
	return c
}

func buildRecord(index int, ladder media.Ladder) *media.Record {
	position := media.Position{Sequence: firstSequence + uint64(index/segmentPartCount), Part: index % segmentPartCount}
	parts := make([]media.RungPart, len(ladder))
	for rungIndex := range parts {
		parts[rungIndex] = media.RungPart{Size: 1, IsIndependent: position.Part == 0}
	}
	return &media.Record{Header: media.Header{
		Timeline: timelineID, Index: uint64(index), Position: position, EndsSegment: position.Part == segmentPartCount-1,
		TargetDuration: 1, Duration: media.DurationToTicks(media.PartTarget), Ladder: ladder, InitID: initID, Parts: parts,
		CaptureDate: firstCaptureDate.Add(time.Duration(index) * media.PartTarget),
	}}
}

// getPartIndex is the inverse of buildRecord's numbering. It is negative for a position before the first.
func getPartIndex(position media.Position) int {
	return (int(position.Sequence)-firstSequence)*segmentPartCount + min(position.Part, segmentPartCount)
}

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return writer
}}

func parseDocument[T any](text []byte, parse func([]byte) (*T, error)) document[T] {
	value, err := parse(text)
	if err != nil {
		panic(fmt.Errorf("the player rejects a rendered playlist: %w", err))
	}
	var compressed bytes.Buffer
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(&compressed)
	_, _ = writer.Write(text) // A bytes.Buffer accepts every write.
	_ = writer.Close()
	return document[T]{value, compressed.Len()}
}
