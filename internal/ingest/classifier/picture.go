package classifier

import (
	"bytes"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

// maxPrefixSize bounds the NAL units that wait for a slice.
const maxPrefixSize = 64 << 10

// arrival holds the time at which a picture arrived, the duration of all audio before it, and that of the audio after it in its read.
type arrival struct{ arrivalTime, audioDuration, readDuration int64 }

// picture is a frame that has the host's times.
type picture struct {
	media.Frame
	arrival
	// order has a Count that rises across resets.
	order bitstream.Order
	// hostTime is the host's presentation time. presentationTime is the one on the timeline, once the picture is output.
	hostTime, presentationTime int64
	// isSequential reports that no later picture is expected to be presented before it.
	isSequential bool
	// expectsLeadingPictures reports a picture that resets the order counts, and whose times leave room for B-frames before it.
	expectsLeadingPictures bool
	// isAdvancing reports a decode time above that of the previous picture.
	isAdvancing bool
	// isEarly reports that the picture has waited for its time, so that its arrival says nothing about the host's clock.
	isEarly bool
}

// videoTrack is the state of one video track.
type videoTrack struct {
	index int
	assembly
	grouping
	videoMapping
	pauseState
}

// assembly joins the messages of a picture.
type assembly struct {
	codec       media.VideoCodec
	orderReader bitstream.OrderReader
	// prefix holds NAL units that arrived without a slice, such as SEI in a message of its own.
	prefix []byte
	// isNextRandomAccess reports a recovery point in prefix.
	isNextRandomAccess bool
	// isDecodable reports that every picture since a keyframe has arrived.
	isDecodable, hasKeyframe bool
	// hasWholePictures reports that the first picture came in one message, and hasSplitPictures that any one did not.
	hasWholePictures, hasSplitPictures bool
	// isDropping reports that the newest picture was dropped, and awaitsField that it lacks its second field.
	isDropping, awaitsField bool
}

func (t *videoTrack) declareCoding(declared *media.VideoTrack) {
	t.codec = declared.Codec
	t.orderReader.ReadOrder(t.codec, slices.DeleteFunc([][]byte{declared.SPS, declared.PPS}, func(unit []byte) bool { return len(unit) == 0 }))
}

// addVideo queues the pictures of one track that a decoder can use.
func (c *Classifier) addVideo(t *videoTrack, frames []media.Frame) {
	arrived := arrival{c.now, c.audio.receivedDuration, c.audio.readDuration}
	for _, frame := range frames {
		if duration, isUsable := c.measureAudio(&frame); isUsable {
			arrived.audioDuration, arrived.readDuration = arrived.audioDuration+duration, arrived.readDuration-duration
		}
		if frame.Track != t.index {
			continue
		}
		if frame.FollowsLoss {
			c.recordLoss(t)
		}
		if t.hasKeyframe && !t.isDecodable {
			c.lossTime = c.now
		}
		var units [][]byte
		if t.codec != media.VideoVP8 {
			units = avc.SplitUnits(frame.Data, avc.LengthSize)
		}
		content, order := bitstream.InspectFrame(t.codec, frame.Data), t.orderReader.ReadOrder(t.codec, units)
		content.IsRandomAccess = content.IsRandomAccess || t.isNextRandomAccess
		switch t.isNextRandomAccess = content.IsRandomAccess && !content.HasSlice; {
		case !content.HasSlice:
			if t.prefix = avc.AppendUnits(t.prefix, units...); len(t.prefix) > maxPrefixSize {
				t.prefix = nil
			}
		case !content.StartsPicture || order.IsField && t.awaitsField:
			t.awaitsField = t.awaitsField && !content.StartsPicture
			c.extendPicture(t, units, !content.StartsPicture)
		default:
			frame.IsKeyframe, t.awaitsField = content.IsRandomAccess, order.IsField && countPictureStarts(t.codec, units) < 2
			c.startPicture(t, picture{Frame: frame, arrival: arrived, order: order}, units)
		}
	}
}

func countPictureStarts(codec media.VideoCodec, units [][]byte) (count int) {
	for _, unit := range units {
		if bitstream.StartsPicture(codec, unit) {
			count++
		}
	}
	return count
}

// recordLoss outputs the complete groups, and then drops pictures up to a keyframe.
func (c *Classifier) recordLoss(t *videoTrack) {
	if t.isDecodable {
		c.releasePictures(t, true)
		t.isDecodable, t.isDropping, t.isNextRandomAccess, t.awaitsField = false, true, false, false
		c.lossCount, c.lossTime = c.lossCount+1, c.now
	}
}

func (c *Classifier) startPicture(t *videoTrack, added picture, units [][]byte) {
	frame := added.Frame
	added.hostTime, added.FollowsLoss = frame.DecodeTime+int64(frame.CompositionOffset), t.hasKeyframe && !t.isDecodable
	t.hasWholePictures = t.hasKeyframe && !t.hasSplitPictures
	if t.isDropping = !t.isDecodable && !frame.IsKeyframe || !c.orderPicture(t, &added); t.isDropping {
		return
	}
	if t.codec == media.VideoVP8 {
		added.Data = bytes.Clone(frame.Data)
	} else {
		added.Data, t.prefix = avc.AppendUnits(slices.Grow(t.prefix, len(frame.Data)), units...), nil
	}
	t.alignGroup(&added)
	c.measureIntervals(t, &added)
	t.pending, t.isDecodable, t.hasKeyframe, c.hasKeyframe = append(t.pending, added), true, true, true
}

// extendPicture adds further slices, or the second field, to the newest picture. One that was output without them is damaged.
func (c *Classifier) extendPicture(t *videoTrack, units [][]byte, isSplit bool) {
	if t.isDropping || !t.hasKeyframe {
		return
	}
	if t.hasSplitPictures = t.hasSplitPictures || isSplit; len(t.pending) == t.outputCount {
		c.recordLoss(t)
		return
	}
	newest := &t.pending[len(t.pending)-1]
	newest.Data, t.prefix = avc.AppendUnits(append(newest.Data, t.prefix...), units...), nil
}

// mayPictureContinue reports whether another message of the newest picture is to be expected. A declared duration shows a whole sample.
func (c *Classifier) mayPictureContinue(t *videoTrack) bool {
	newest := &t.pending[len(t.pending)-1]
	mayBeSplit := newest.Duration == 0 && !c.IsRealTime && (t.hasSplitPictures || !t.hasWholePictures)
	return (mayBeSplit || t.awaitsField) && !t.isDropping && c.now-newest.arrivalTime <= maxPictureDelay
}

func (t *videoTrack) measurePendingSize() (size int) {
	for index := range t.pending {
		size += len(t.pending[index].Data)
	}
	return size
}
