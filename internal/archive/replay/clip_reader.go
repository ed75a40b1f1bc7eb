package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

const (
	// A chunk of the body ends at chunkSize bytes, or after maxChunkBlockCount blocks.
	chunkSize          = 512 << 10
	maxChunkBlockCount = 8
	// maxRetainedSize bounds the pictures that a download keeps of a fragment. It reads the others again when they are due.
	maxRetainedSize = 2 << 20
	// maxConcurrentReadCount bounds the reads of one download.
	maxConcurrentReadCount = 4
)

// errClipChanged ends a download whose remaining bytes no longer exist.
var errClipChanged = fmt.Errorf("the clip's media has been replaced: %w", archive.ErrNotFound)

// clipReader produces the bytes of a clip from start to end, which count as clipCursor.offset does.
type clipReader struct {
	*clip
	service *Service
	// recording is replaced by a newer state once the store lacks one of its objects.
	recording  *archive.Recording
	start, end int
	// blocks is the remainder of the current fragment.
	blocks []clipBlock
	// hasBegun reports that a chunk has been returned.
	hasBegun bool
	// outageStartTime is that of the first failed read since the last chunk, or zero.
	outageStartTime time.Time
}

// clipBlock is the head of a fragment, or the pictures of one piece.
type clipBlock struct {
	offset, size int
	// data is nil if it must be read again.
	data  []byte
	piece clipPiece
}

// readChunk returns an empty chunk while a download that has begun waits for the store.
func (r *clipReader) readChunk(ctx context.Context) (chunk []byte, isLast bool, _ error) {
	if r.start < 0 {
		chunk = r.takeRange(r.head, -len(r.head))
	}
	startTime := time.Now()
	var err error
	for blockCount := 0; err == nil && r.start < r.end && len(chunk) < chunkSize && blockCount < maxChunkBlockCount; blockCount++ {
		r.recording, err = r.service.retryRead(ctx, r.recording, func(recording *archive.Recording) error {
			data, err := r.readBlock(ctx, recording)
			chunk = append(chunk, data...)
			return err
		})
	}
	if err != nil {
		if r.outageStartTime.IsZero() {
			r.outageStartTime = startTime
		}
		if !r.hasBegun || isFinalError(err) || errors.Is(err, archive.ErrNotFound) || time.Since(r.outageStartTime) >= r.service.storeOutageTimeout {
			return nil, false, err
		}
	}
	if len(chunk) > 0 {
		r.hasBegun, r.outageStartTime = true, time.Time{}
	}
	return chunk, r.start == r.end, nil
}

// readBlock returns what is due of the block at r.start.
func (r *clipReader) readBlock(ctx context.Context, recording *archive.Recording) ([]byte, error) {
	if len(r.blocks) == 0 {
		blocks, err := r.readFragment(ctx, recording)
		if err != nil {
			return nil, err
		}
		r.blocks = slices.DeleteFunc(blocks, func(block clipBlock) bool { return block.size == 0 || block.offset+block.size <= r.start })
	}
	block := r.blocks[0]
	if block.data == nil {
		video, _, err := r.readFrames(ctx, recording, block.piece)
		if err != nil {
			return nil, err
		}
		block.data = joinFrameData(video)
	}
	r.blocks = slices.Delete(r.blocks, 0, 1)
	data := r.takeRange(block.data, block.offset)
	if block.piece.extent.Size > 0 {
		r.service.usage.addSegment(recording.ID.ChannelID, block.piece.segment, len(data), block.size, time.Now())
	}
	return data, nil
}

// takeRange returns the part of data, which is at offset, that is still to be sent.
func (r *clipReader) takeRange(data []byte, offset int) []byte {
	data = slices.Clip(data[r.start-offset : min(r.end-offset, len(data))])
	r.start += len(data)
	return data
}

// readFragment returns the blocks of the fragment at r.start. Its head describes every frame, so all of its segments are read.
func (r *clipReader) readFragment(ctx context.Context, recording *archive.Recording) ([]clipBlock, error) {
	endIndex := sort.Search(len(r.checkpoints), func(index int) bool { return r.checkpoints[index].offset > r.start })
	start, end := r.checkpoints[endIndex-1], r.checkpoints[endIndex]
	cursor, blocks := start, []clipBlock{{offset: start.offset}}
	for segment, err := range recording.Segments(ctx, start.number, end.number) {
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, clipBlock{piece: r.advanceCursor(&cursor, segment)})
	}
	if cursor != end {
		return nil, errClipChanged
	}
	var joiner fmp4.Joiner
	retainedSize := 0
	for batch := range slices.Chunk(blocks[1:], maxConcurrentReadCount) {
		var reads errgroup.Group
		var video, audio [maxConcurrentReadCount][]media.Frame
		for index := range batch {
			reads.Go(func() (err error) {
				video[index], audio[index], err = r.readFrames(ctx, recording, batch[index].piece)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		for index := range batch {
			for _, frame := range video[index] {
				joiner.AddVideo(frame)
				batch[index].size += len(frame.Data)
			}
			for _, frame := range audio[index] {
				joiner.AddAudio(frame)
			}
			if retainedSize < maxRetainedSize {
				batch[index].data, retainedSize = joinFrameData(video[index]), retainedSize+batch[index].size
			}
		}
	}
	head, err := joiner.BuildHead(uint32(endIndex), end.offset-start.offset)
	if err != nil {
		return nil, finalError{err}
	}
	blocks[0].data, blocks[0].size = head, len(head)
	for index := range blocks[1:] {
		blocks[index+1].offset = blocks[index].offset + blocks[index].size
	}
	return blocks, nil
}

func joinFrameData(frames []media.Frame) []byte {
	data := make([][]byte, len(frames))
	for index := range frames {
		data[index] = frames[index].Data
	}
	return slices.Concat(data...)
}

// readFrames returns the frames of a piece, with the clip's times.
func (r *clipReader) readFrames(ctx context.Context, recording *archive.Recording, piece clipPiece) (video, audio []media.Frame, err error) {
	data := slices.Concat(piece.gapChunks...)
	if piece.extent.Size > 0 {
		if data, err = r.readMedia(ctx, recording, piece); err != nil {
			return nil, nil, err
		}
	}
	fragments, err := fmp4.ReadFragments(piece.initSection, data)
	if err != nil {
		return nil, nil, finalError{err}
	}
	for _, fragment := range append(fragments, fmp4.Fragment{Audio: piece.silentFrames}) {
		for _, frame := range fragment.Video {
			if frame.DecodeTime += piece.timeOffset; len(video) == 0 && piece.parameterSets != nil {
				frame.Data = slices.Concat(piece.parameterSets, frame.Data)
			} else if r.hasSeveralFormats {
				frame.IsKeyframe = false // A seek must not start at a picture without parameter sets.
			}
			video = append(video, frame)
		}
		for _, frame := range fragment.Audio {
			if frame.DecodeTime += piece.timeOffset; frame.DecodeTime >= piece.audioStartTime {
				audio = append(audio, frame)
			}
		}
	}
	return video, audio, nil
}

// readMedia returns the bytes of a piece from where recording has them. It bypasses the cache for a clip of over a quarter of its
// size, which would fill it and evict what other viewers play.
func (r *clipReader) readMedia(ctx context.Context, recording *archive.Recording, piece clipPiece) ([]byte, error) {
	segment, err := recording.FindSegment(ctx, piece.segment.Number)
	if err != nil {
		return nil, err
	}
	selected := selectSource(segment, r.rung)
	if selected.extent.Size != piece.extent.Size || selected.extent.Checksum != piece.extent.Checksum {
		return nil, errClipChanged
	}
	if r.getEnd().offset > r.service.responses.maxSize/4 {
		return r.service.archive.ReadMedia(ctx, recording.ID, selected.extent)
	}
	return r.service.readSegment(ctx, recording.ID, segment, selected)
}
