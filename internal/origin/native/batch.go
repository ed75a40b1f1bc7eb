package native

import (
	"bytes"
	"errors"
	"math"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// Batch holds consecutive entries: its frames, and then its cue marks.
type Batch struct {
	FirstEntry uint64
	// Age is the time for which the encoder held the batch before it sent it.
	Age    time.Duration
	Frames []media.Frame
	Marks  []Mark
	// SourceDelay is the time from capture to the start of Age, or zero if the encoder does not know it. It is sent
	// after the frames, where an origin that lacks the field ignores it.
	SourceDelay media.SourceDelay
	// Signature is sent last, unless it is empty.
	Signature Signature
}

// Mark is a cue that starts at the frame with the given decode time.
type Mark struct {
	Cue        media.Cue
	DecodeTime int64
}

// endEntry returns the number that follows the batch's last entry.
func (b *Batch) endEntry() uint64 { return b.FirstEntry + uint64(len(b.Frames)+len(b.Marks)) }

// marshal returns the message body as slices that alias the frames' data.
func (b *Batch) marshal() [][]byte {
	const frameHeaderSize = 28
	encoder := codec.Encoder{Buffer: make([]byte, 0, frameHeaderSize*(len(b.Frames)+1))}
	encoder.Uint(b.FirstEntry)
	encoder.Int(b.Age.Microseconds())
	codec.EncodeList(&encoder, b.Marks, func(encoder *codec.Encoder, mark Mark) {
		media.EncodeCue(encoder, mark.Cue)
		encoder.Int(mark.DecodeTime)
	})
	encoder.Count(len(b.Frames))
	slices := append(make([][]byte, 0, 2+2*len(b.Frames)), encoder.Buffer)
	var lossIndexes []int
	for index := range b.Frames {
		if b.Frames[index].FollowsLoss {
			lossIndexes = append(lossIndexes, index)
		}
		start := len(encoder.Buffer)
		encodeFrameHeader(&encoder, &b.Frames[index])
		slices = append(slices, encoder.Buffer[start:], b.Frames[index].Data)
	}
	start := len(encoder.Buffer)
	encoder.Int(b.SourceDelay.Duration.Microseconds())
	encoder.Bool(b.SourceDelay.IsMeasured)
	// The indexes of the frames that follow a loss come next, where an origin that lacks the field ignores them.
	codec.EncodeList(&encoder, lossIndexes, (*codec.Encoder).Count)
	if !b.Signature.IsEmpty() {
		encoder.Buffer = codec.Marshal(encoder.Buffer, b.Signature.visitFields)
	}
	return append(slices, encoder.Buffer[start:])
}

func encodeFrameHeader(encoder *codec.Encoder, frame *media.Frame) {
	encoder.Count(frame.Track - media.AudioTrack)
	encoder.Int(frame.DecodeTime)
	encoder.Int(int64(frame.CompositionOffset))
	encoder.Uint(uint64(frame.Duration))
	encoder.Bool(frame.IsKeyframe)
	if frame.CaptureTime.IsZero() {
		encoder.Int(0)
	} else {
		encoder.Int(frame.CaptureTime.UnixMicro())
	}
	encoder.Count(len(frame.Data))
}

func decodeFrame(decoder *codec.Decoder) media.Frame {
	frame := media.Frame{
		Track:             decoder.Count(media.MaxRungCount) + media.AudioTrack,
		DecodeTime:        decoder.Int(),
		CompositionOffset: int32(decoder.Int()),
		Duration:          uint32(decoder.Count(math.MaxInt32)),
		IsKeyframe:        decoder.Bool(),
	}
	if microseconds := decoder.Int(); microseconds != 0 {
		frame.CaptureTime = time.UnixMicro(microseconds)
	}
	frame.Data = decoder.Bytes()
	return frame
}

// unmarshalBatch decodes a batch and validates it against format. Only a frame that fills a quarter of body aliases it,
// because a queue counts the size of its frames, and not that of the messages which they keep alive.
func unmarshalBatch(body []byte, format *media.Format) (Batch, error) {
	decoder := codec.NewDecoder(body)
	batch := Batch{
		FirstEntry: decoder.Uint(),
		Age:        media.DecodeDelay(decoder),
		Marks: codec.DecodeList(decoder, func(decoder *codec.Decoder) Mark {
			return Mark{Cue: media.DecodeCue(decoder), DecodeTime: decoder.Int()}
		}),
		Frames: codec.DecodeList(decoder, decodeFrame),
	}
	if decoder.HasMore() {
		batch.SourceDelay = media.SourceDelay{Duration: media.DecodeDelay(decoder), IsMeasured: decoder.Bool()}
	}
	if decoder.HasMore() && len(batch.Frames) > 0 {
		for range decoder.Length() {
			batch.Frames[decoder.Count(len(batch.Frames)-1)].FollowsLoss = true
		}
		if decoder.HasMore() {
			decoder.Message(batch.Signature.visitFields)
		}
	}
	if err := decoder.Err(); err != nil {
		return Batch{}, err
	}
	for index := range batch.Frames {
		if frame := &batch.Frames[index]; len(frame.Data) < len(body)/4 {
			frame.Data = bytes.Clone(frame.Data)
		}
	}
	// A seller's text can cause this error, so the writer drops only that cue.
	if err := batch.validate(format); !errors.Is(err, media.ErrCueEncoding) {
		return batch, err
	}
	return batch, nil
}

func (b *Batch) validate(format *media.Format) error {
	for index := range b.Frames {
		if err := format.ValidateFrame(&b.Frames[index]); err != nil {
			return err
		}
	}
	for index := range b.Marks {
		if err := b.Marks[index].Cue.Validate(); err != nil {
			return err
		}
	}
	return nil
}
