package fmp4

// PartSplitter finds the ends of the parts in the body of a segment: a part ends with its mdat box. The zero value
// is at the start of a body.
type PartSplitter struct {
	header     boxHeader
	headerSize int
	// remainingSize counts the unread bytes of the box whose header is complete.
	remainingSize int
}

// Split returns the number of leading bytes of data that belong to the current part, and whether they end it.
func (s *PartSplitter) Split(data []byte) (size int, endsPart bool) {
	for size < len(data) {
		if s.headerSize < boxHeaderSize {
			copiedSize := copy(s.header[s.headerSize:], data[size:])
			size += copiedSize
			if s.headerSize += copiedSize; s.headerSize < boxHeaderSize {
				break
			}
			// The verifier rejects a box whose size is less than its header's.
			s.remainingSize = max(0, s.header.size()-boxHeaderSize)
		}
		skippedSize := min(s.remainingSize, len(data)-size)
		size += skippedSize
		if s.remainingSize -= skippedSize; s.remainingSize == 0 {
			if s.headerSize = 0; s.header.boxType() == "mdat" {
				return size, true
			}
		}
	}
	return size, false
}
