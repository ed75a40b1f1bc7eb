package transcoder

import (
	"math"

	"vaselka/internal/media"
)

const (
	// audioBitrate is that of the one audio track, which every rung carries.
	audioBitrate = 48_000
	// minSizeRatio is how much larger than the highest fitting rung a source must be to get a rung of its own size.
	minSizeRatio = 1.1
	// The cores that a megapixel costs at 30 frames/s with DefaultEncoder. See journal/transcoder.md.
	decodeCoresPerMegapixel = 0.2
	encodeCoresPerMegapixel = 0.4
)

// DefaultLadder is the ladder of a channel that sets none. Its lowest rung decides how many viewers on weak links see a
// deal in time. See journal/transcoder.md.
var DefaultLadder = []media.RungTarget{
	{ShortSide: 240, Bitrate: 200_000},
	{ShortSide: 360, Bitrate: 700_000},
	{ShortSide: 480, Bitrate: 1_400_000},
	{ShortSide: 720, Bitrate: 2_800_000},
	{ShortSide: 1080, Bitrate: 5_000_000},
}

type pictureSize struct{ width, height int }

func (s pictureSize) shortSide() int { return min(s.width, s.height) }

func (s pictureSize) megapixels() float64 { return float64(s.width) * float64(s.height) / 1e6 }

// rung is one video output of ffmpeg.
type rung struct {
	pictureSize
	videoBitrate int
}

// fitLadder returns the rungs for a source, in ascending order. None is larger than the source, and all have its shape.
func fitLadder(targets []media.RungTarget, source pictureSize) (rungs []rung) {
	for _, target := range targets {
		shortSide := min(target.ShortSide, source.shortSide()&^1)
		if shortSide < target.ShortSide && len(rungs) > 0 && float64(shortSide) < minSizeRatio*float64(rungs[len(rungs)-1].shortSide()) {
			break
		}
		scaleSide := func(side int) int {
			return min(2*int(math.Round(float64(side*shortSide)/float64(2*source.shortSide()))), side&^1)
		}
		// The bitrate of a given quality grows with the pixel count to the power of 0.75.
		share := math.Pow(float64(shortSide)/float64(target.ShortSide), 1.5)
		rungs = append(rungs, rung{
			pictureSize:  pictureSize{scaleSide(source.width), scaleSide(source.height)},
			videoBitrate: int(share * float64(target.Bitrate-audioBitrate)),
		})
	}
	return rungs
}

func estimateCores(source pictureSize, rungs []rung) float64 {
	cores := decodeCoresPerMegapixel * source.megapixels()
	for _, output := range rungs {
		cores += encodeCoresPerMegapixel * output.megapixels()
	}
	return cores
}
