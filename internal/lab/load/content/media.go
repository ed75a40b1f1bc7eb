package content

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

// maxMediaSize bounds the bytes that are kept for verification. It is ten times a segment of the top rung.
const maxMediaSize = 8 << 20

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	mediaBuffers    = sync.Pool{New: func() any { return new([]byte) }}
)

// headSize covers a part's moof box and the identity of its first frame.
const headSize = 320

// MediaTable holds the description of the verified bytes under each name.
type MediaTable = Table[verifiedMedia]

type verifiedMedia struct {
	history.Media
	head [headSize]byte
}

// Expectation is what a request for media asked for.
type Expectation struct {
	Channel encoder.ChannelID
	Rung    string
	IsInit  bool
}

// MediaVerifier checks a part or an init section as it arrives. The first body under a name is compared with the
// synthetic encoder's frames, byte by byte. Later ones are not copied: they must have the same size and CRC-32C.
type MediaVerifier struct {
	// reference is nil if the name was unknown when the first byte arrived; buffer then holds the body.
	reference *verifiedMedia
	buffer    *[]byte
	size      int
	checksum  uint32
	// hasWrongHead reports that the first bytes differ from those of reference.
	hasWrongHead bool
	hasDiscarded bool
}

// Write passes the next bytes of the body that name identifies.
func (v *MediaVerifier) Write(table *MediaTable, name, data []byte) {
	if v.reference == nil && v.buffer == nil {
		if v.reference = table.Find(name); v.reference == nil {
			v.buffer = mediaBuffers.Get().(*[]byte)
		}
	}
	if v.reference != nil && v.size < headSize {
		v.hasWrongHead = v.hasWrongHead || !bytes.HasPrefix(v.reference.head[v.size:], data[:min(len(data), headSize-v.size)])
	}
	v.size += len(data)
	v.checksum = crc32.Update(v.checksum, castagnoliTable, data)
	if v.buffer != nil && v.size <= maxMediaSize {
		*v.buffer = append(*v.buffer, data...)
	}
}

// CanDiscard reports that the name is known, and that the body has begun as the verified one does.
func (v *MediaVerifier) CanDiscard() bool {
	return v.reference != nil && v.size >= headSize && !v.hasWrongHead
}

// Discard stands for a Write of size unread bytes, after CanDiscard. Finish then checks only the body's size.
func (v *MediaVerifier) Discard(size int) { v.size, v.hasDiscarded = v.size+size, true }

// HasDiscarded reports that Finish will not check every byte.
func (v *MediaVerifier) HasDiscarded() bool { return v.hasDiscarded }

// Finish returns the description of the body, whose Error is set if the body is wrong, and resets the verifier.
func (v *MediaVerifier) Finish(table *MediaTable, name []byte, expected Expectation) *history.Media {
	defer v.Reset()
	if v.size == 0 {
		return &history.Media{Error: "the body is empty"}
	}
	reference := v.reference
	if reference == nil {
		reference = table.Find(name)
	}
	if reference == nil {
		description := describeMedia(*v.buffer, expected)
		if description.Error != "" {
			return description
		}
		verified := &verifiedMedia{Media: *description}
		copy(verified.head[:], *v.buffer)
		reference = table.Insert(name, verified)
	}
	if reference.Size != v.size || reference.Checksum != v.checksum && !v.hasDiscarded {
		return &history.Media{Size: v.size, Checksum: v.checksum, Error: fmt.Sprintf(
			"the body has %d bytes and CRC-32C %08x, but an earlier one had %d bytes and CRC-32C %08x",
			v.size, v.checksum, reference.Size, reference.Checksum)}
	}
	return &reference.Media
}

// Reset abandons the body.
func (v *MediaVerifier) Reset() {
	if v.buffer != nil {
		*v.buffer = (*v.buffer)[:0]
		mediaBuffers.Put(v.buffer)
	}
	*v = MediaVerifier{}
}

func describeMedia(data []byte, expected Expectation) *history.Media {
	if expected.IsInit {
		return encoder.DescribeInitSection(data, expected.Rung)
	}
	description := encoder.DescribeMedia(data)
	for _, run := range description.Runs {
		if run.Channel != uint64(expected.Channel) || run.Rung != expected.Rung {
			description.Error = fmt.Sprintf("frame %d belongs to channel %016x rung %s, expected channel %016x rung %s",
				run.FirstIndex, run.Channel, run.Rung, uint64(expected.Channel), expected.Rung)
		}
	}
	return description
}

// GetCaptureTime returns the true capture time of the first frame of a verified part.
func GetCaptureTime(part *history.Media) time.Time {
	return time.UnixMicro(int64(part.Runs[0].CaptureTime))
}

// GetIngestTime returns the time at which the last frame of a verified part was due at the origin.
func GetIngestTime(part *history.Media) time.Time {
	run := &part.Runs[len(part.Runs)-1]
	sinceFirstFrame := media.TicksToDuration(int64((run.FrameCount - 1) * run.FrameDuration))
	return time.UnixMicro(int64(run.CaptureTime)).Add(sinceFirstFrame + encoder.IngestDelay)
}
