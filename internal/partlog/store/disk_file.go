package store

import (
	"os"
	"sync"
	"unsafe"
)

// directBlockSize is the alignment of offsets, sizes and memory addresses that direct I/O needs on any disk.
const directBlockSize = 4096

var readBufferPool = sync.Pool{New: func() any { return new(alignedBuffer) }}

// diskFile reads and writes with direct I/O. The page cache keeps returning the bytes of a failed sync, to the next
// process too, whereas a direct read returns what the disk holds.
type diskFile struct {
	*os.File
	writeBuffer *alignedBuffer
}

// WriteSlices implements File.
func (f diskFile) WriteSlices(slices [][]byte, offset int64) error {
	size := 0
	for _, slice := range slices {
		size += len(slice)
	}
	blocks := f.writeBuffer.reserve(size)[:0]
	for _, slice := range slices {
		blocks = append(blocks, slice...)
	}
	_, err := f.WriteAt(blocks, offset)
	return err
}

// ReadAt implements io.ReaderAt for any offset and size.
func (f diskFile) ReadAt(destination []byte, offset int64) (int, error) {
	buffer := readBufferPool.Get().(*alignedBuffer)
	defer readBufferPool.Put(buffer)
	skippedSize := int(offset % directBlockSize)
	size := skippedSize + len(destination)
	blocks := buffer.reserve(size + getPaddingSize(int64(size), directBlockSize))
	readSize, err := f.File.ReadAt(blocks, offset-int64(skippedSize))
	copiedSize := copy(destination, blocks[min(skippedSize, readSize):readSize])
	if copiedSize == len(destination) {
		return copiedSize, nil // The file may end within the last block.
	}
	return copiedSize, err
}

// alignedBuffer is reusable memory that starts at a multiple of directBlockSize.
type alignedBuffer struct {
	data []byte
}

// reserve returns size bytes with any content, which are valid until the next call.
func (b *alignedBuffer) reserve(size int) []byte {
	if size > len(b.data) {
		data := make([]byte, 2*size+directBlockSize)
		b.data = data[-uintptr(unsafe.Pointer(&data[0]))%directBlockSize:]
	}
	return b.data[:size]
}

// getPaddingSize returns the distance from size to the next multiple of blockSize, or 0 if it is one.
func getPaddingSize(size int64, blockSize int) int {
	return (blockSize - int(size%int64(blockSize))) % blockSize
}
