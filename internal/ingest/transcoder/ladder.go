package transcoder

import (
	"math"
	"slices"

	"vaselka/internal/media"
)

const (
	// audioBitrate is that of the one audio track, which every rung carries. Less makes speech unclear.
	audioBitrate = 48_000
	// minSizeRatio is how much larger than the highest fitting rung a source must be to get a rung of its own size.
	minSizeRatio = 1.1
	// maxAspectRatio is above that of any phone. A wider picture gets the long side of a rung of that shape.
	maxAspectRatio = 2.4
)

// DefaultLadder is the ladder of a channel that sets none. Its lowest rung decides how many viewers on weak links see a
// deal in time. With its container it has 130 kbit/s. See journal/encoder-effort.md.
var DefaultLadder = []media.RungTarget{
	{ShortSide: 240, Bitrate: 115_000},
	{ShortSide: 360, Bitrate: 700_000},
	{ShortSide: 480, Bitrate: 1_400_000},
	{ShortSide: 720, Bitrate: 2_800_000},
	{ShortSide: 1080, Bitrate: 5_000_000},
}

type pictureSize struct{ Width, Height int }

func (s pictureSize) shortSide() int { return min(s.Width, s.Height) }

func (s pictureSize) aspectRatio() float64 { return float64(s.Width) / float64(s.Height) }

func (s pictureSize) megapixels() float64 { return float64(s.Width) * float64(s.Height) / 1e6 }

// rung is one video output of ffmpeg.
type rung struct {
	pictureSize
	VideoBitrate int
}

// fitLadder returns the rungs for a source, in ascending order. None is larger than the source, and all have its shape.
func fitLadder(targets []media.RungTarget, source pictureSize) (rungs []rung) {
	sourceSide, previousSide := max(source.shortSide(), int(float64(max(source.Width, source.Height))/maxAspectRatio)), 0
	// The default lowest rung is for weak links. As the only rung, it would give its picture to every viewer.
	if slices.Equal(targets, DefaultLadder) && float64(sourceSide&^1) < minSizeRatio*float64(targets[0].ShortSide) {
		targets = targets[1:]
	}
	for _, target := range targets {
		shortSide := min(target.ShortSide, sourceSide&^1)
		if shortSide < target.ShortSide && float64(shortSide) < minSizeRatio*float64(previousSide) {
			break
		}
		scaleSide := func(side int) int {
			return max(min(2*int(math.Round(float64(side*shortSide)/float64(2*sourceSide))), side&^1), 2)
		}
		// The bitrate of a given quality grows with the pixel count to the power of 0.75.
		share := math.Pow(float64(shortSide)/float64(target.ShortSide), 1.5)
		rungs = append(rungs, rung{
			pictureSize:  pictureSize{scaleSide(source.Width), scaleSide(source.Height)},
			VideoBitrate: int(share * float64(target.Bitrate-audioBitrate)),
		})
		previousSide = shortSide
	}
	return rungs
}
