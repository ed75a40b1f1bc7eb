package fmp4

import "vaselka/internal/media"

// CaptionScheme identifies the event messages whose data is a caption's text, in UTF-8.
const CaptionScheme = "urn:vaselka:caption"

// AppendCaption appends an emsg box of version 1 (ISO/IEC 23009-1 section 5.10.3.3) for a caption that has started. It precedes a fragment.
func AppendCaption(boxes []byte, caption *media.Caption) []byte {
	const fixedSize, schemeAndValue = 32, CaptionScheme + "\x00\x00"
	boxes = appendBox(boxes, fixedSize+len(schemeAndValue)+len(caption.Text), "emsg", boxVersion1, media.Timescale,
		uint32(caption.MediaTime>>32), uint32(caption.MediaTime), uint32(media.DurationToTicks(caption.Duration)), uint32(caption.ID))
	return append(append(boxes, schemeAndValue...), caption.Text...)
}
