package archiver

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

const (
	// chunkTicks is the usual duration of an upload. It takes two requests, and a clip waits for it.
	chunkTicks = 3 * media.Timescale
	// maxChunkSize ends a chunk early, which bounds the memory of an upload.
	maxChunkSize = 16 << 20

	// chunkMagic starts a spool file, and its last byte is the format version. The sizes of the message and of the payloads, and
	// the message's CRC-32C follow, each in four little-endian bytes. Then come the message and the payloads.
	chunkMagic      = "VSLKSPL\x01"
	chunkPrefixSize = len(chunkMagic) + 12
)

// chunk is a run of consecutive segments of one broadcast: one file of the spool, and one upload.
type chunk struct {
	broadcastID media.TimelineID
	archive.Batch
}

func (c *chunk) getID() archive.RecordingID {
	return archive.RecordingID{ChannelID: c.Channel.ID, BroadcastID: c.broadcastID}
}

func (c *chunk) listRecords() (records []*media.Record) {
	for _, segment := range c.Segments {
		records = append(records, segment.Records...)
	}
	return records
}

func (c *chunk) measurePayloads() (size int) {
	for _, record := range c.listRecords() {
		size += len(record.Payload)
	}
	return size
}

// isContinuedBy reports whether next can be added to a chunk that has segments.
func (c *chunk) isContinuedBy(next takenSegment) bool {
	last := c.Segments[len(c.Segments)-1]
	return next.id == c.getID() && next.Records[0].Sequence == last.Records[0].Sequence+1 && next.IsMediaLost == last.IsMediaLost &&
		!next.IsUnproven && !last.IsUnproven
}

// isComplete depends only on the log, so two archivers cut the same chunks, whose objects have the same names.
func (c *chunk) isComplete() bool {
	records := c.Segments[len(c.Segments)-1].Records
	first, last := records[0], records[len(records)-1]
	// Media times follow the wall clock, so without the offset all channels would upload in the same second.
	offset := int64(c.broadcastID % chunkTicks)
	return last.Kind == media.KindEnd || (first.MediaTime+offset)/chunkTicks != (last.MediaTime+last.Duration+offset)/chunkTicks || c.measurePayloads() >= maxChunkSize
}

// withoutMedia returns a copy that has only the headers, which have the dates and the cues.
func (c chunk) withoutMedia() *chunk {
	c.Segments = slices.Clone(c.Segments)
	for index := range c.Segments {
		segment := &c.Segments[index]
		segment.Records = slices.Clone(segment.Records)
		for recordIndex, record := range segment.Records {
			segment.IsMediaLost = segment.IsMediaLost || len(record.Payload) > 0
			segment.Records[recordIndex] = selectRecord(record, 0, true)
		}
	}
	return &c
}

func (c *chunk) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &c.Channel.ID)
	codec.Text(f, 2, &c.Channel.Name)
	f.Message(3, func(f *codec.Fields) {
		settings := &c.Channel.Settings
		f.Bool(1, &settings.IsHistoryOnly)
		f.TextList(2, &settings.RecordedRungs)
		codec.Int(f, 3, &settings.RetentionSeconds)
		codec.Int(f, 4, &settings.ThinningSeconds)
		codec.Text(f, 5, &settings.ThinnedRung)
	})
	codec.Uint(f, 4, &c.broadcastID)
	codec.List(f, 5, &c.Segments, func(segment *archive.SourceSegment, f *codec.Fields) {
		codec.PointerList(f, 1, &segment.Records, func(record *media.Record, f *codec.Fields) {
			f.Message(1, record.VisitFields)
			codec.Uint(f, 2, &record.OmittedRungs)
		})
		f.Message(2, segment.Usage.VisitFields)
		codec.Uint(f, 3, &segment.PreviousSequence)
		f.Bool(4, &segment.IsMediaLost)
		f.Bool(5, &segment.IsUnproven)
		f.Bool(6, &segment.IsClosed)
		if f.IsDecoding() && len(segment.Records) == 0 {
			f.Fail("a segment has no record")
		}
	})
	var labels metadata.Labels
	if !f.IsDecoding() && len(c.Segments) > 0 {
		labels = c.Channel.SelectLabels(c.broadcastID, c.Segments[0].Records[0].Sequence)
	}
	if archive.VisitLabels(f, 50, &labels); f.IsDecoding() {
		c.Channel.Labels = labels
	}
	if f.IsDecoding() && len(c.Segments) == 0 {
		f.Fail("a chunk has no segment")
	}
}

// encode returns the slices of the chunk's file, and does not copy the payloads.
func (c *chunk) encode() (content [][]byte, size int) {
	message := codec.Marshal(make([]byte, 0, 16<<10), c.visitFields)
	prefix, payloadSize := []byte(chunkMagic), c.measurePayloads()
	for _, value := range []uint32{uint32(len(message)), uint32(payloadSize), media.Checksum(message)} {
		prefix = binary.LittleEndian.AppendUint32(prefix, value)
	}
	content = [][]byte{prefix, message}
	for _, record := range c.listRecords() {
		content = append(content, record.Payload)
	}
	return content, len(prefix) + len(message) + payloadSize
}

// parseChunkPrefix returns the size of the prefix with the message, and that of the file.
func parseChunkPrefix(data []byte) (headerSize, fileSize int, err error) {
	if len(data) < chunkPrefixSize || string(data[:len(chunkMagic)]) != chunkMagic {
		return 0, 0, fmt.Errorf("%w: a spool file starts with %.8q, expected %q", codec.ErrMalformed, data, chunkMagic)
	}
	headerSize = chunkPrefixSize + int(binary.LittleEndian.Uint32(data[len(chunkMagic):]))
	if fileSize = headerSize + int(binary.LittleEndian.Uint32(data[len(chunkMagic)+4:])); headerSize > maxChunkSize || fileSize > math.MaxInt32 {
		return 0, 0, fmt.Errorf("%w: a spool file has a header of %d bytes and a size of %d", codec.ErrMalformed, headerSize, fileSize)
	}
	return headerSize, fileSize, nil
}

// decodeChunkHeader returns the chunk without its payloads, and the data that follows its message.
func decodeChunkHeader(data []byte) (decoded *chunk, payloads []byte, err error) {
	headerSize, _, err := parseChunkPrefix(data)
	if err != nil {
		return nil, nil, err
	}
	if len(data) < headerSize || media.Checksum(data[chunkPrefixSize:headerSize]) != binary.LittleEndian.Uint32(data[chunkPrefixSize-4:]) {
		return nil, nil, fmt.Errorf("%w: the header of a spool file is truncated or has a wrong checksum", codec.ErrMalformed)
	}
	decoded = new(chunk)
	_, err = codec.Unmarshal(data[chunkPrefixSize:headerSize], decoded.visitFields)
	return decoded, data[headerSize:], err
}

// decodeChunk verifies the payloads, which alias data.
func decodeChunk(data []byte) (*chunk, error) {
	decoded, payloads, err := decodeChunkHeader(data)
	if err != nil {
		return nil, err
	}
	for _, record := range decoded.listRecords() {
		size := 0
		for index, part := range record.Parts {
			if !record.OmittedRungs.Contains(index) {
				size += part.Size
			}
		}
		size = min(size, len(payloads))
		if err := record.AttachPayload(payloads[:size], record.OmittedRungs); err != nil {
			return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
		}
		payloads = payloads[size:]
	}
	return decoded, nil
}
