package transcoder

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

const (
	minShortSide = 16
	// maxPixelCount admits 4K in any orientation.
	maxPixelCount       = 4096 * 2304
	maxPixelAspectRatio = 4
	// Pictures whose aspect ratios differ by at most shapeTolerance are stretched to the same rungs.
	shapeTolerance = 0.03

	// The cores that a megapixel costs at 30 frames/s. See journal/transcoder.md.
	decodeCoresPerMegapixel      = 0.2
	toneMappingCoresPerMegapixel = 0.15

	// The memory that ffmpeg may map allows for its threads' stacks, and for 16 reference pictures in 10-bit 4:4:4.
	baseMemorySize         = 512 << 20
	memorySizePerMegapixel = 128 << 20
)

// sourceFormat describes the host's pictures from one keyframe to the next.
type sourceFormat struct {
	bitstream.PictureFormat
	// QuarterTurnCount is the counterclockwise rotation that makes a picture upright.
	QuarterTurnCount int
	Codec            media.VideoCodec
	// ForbidsReordering is that of an H.264 SPS. See avcEndOfSequence.
	ForbidsReordering bool
}

func (f *sourceFormat) codedSize() pictureSize { return pictureSize{f.Width, f.Height} }

// displaySize is the upright size in square pixels.
func (f *sourceFormat) displaySize() pictureSize {
	width := int(math.Round(float64(f.Width) * f.PixelAspectRatio))
	if f.QuarterTurnCount%2 == 1 {
		return pictureSize{f.Height, width}
	}
	return pictureSize{width, f.Height}
}

func (f *sourceFormat) isHDR() bool { return linearLightExpressions[f.Transfer] != "" }

func (f *sourceFormat) needsColorConversion() bool {
	return f.isHDR() || gamutConversions[f.Primaries] != ""
}

func (f *sourceFormat) validate() error {
	if size := f.codedSize(); size.shortSide() < minShortSide || size.megapixels() > maxPixelCount/1e6 {
		return formatError{fmt.Errorf("the picture is %dx%d, expected sides of at least %d and at most %d pixels", f.Width, f.Height, minShortSide, maxPixelCount)}
	}
	if f.PixelAspectRatio < 1./maxPixelAspectRatio || f.PixelAspectRatio > maxPixelAspectRatio {
		return formatError{fmt.Errorf("the pixel aspect ratio is %g, expected 1/%d to %[2]d", f.PixelAspectRatio, maxPixelAspectRatio)}
	}
	return nil
}

// job describes one pipeline. Its fields are exported because it is sent to other nodes as JSON.
type job struct {
	Channel string
	// Source describes the largest pictures of the input.
	Source sourceFormat
	// Rungs is the whole ladder. Decoded pictures have the size of the last one.
	Rungs []rung
	// IsHold asks only for the job's capacity.
	IsHold bool
}

func (j *job) validate() error {
	return cmp.Or(j.Source.validate(), validateRungs(j.Rungs, j.Source.displaySize()))
}

func validateRungs(rungs []rung, maxSize pictureSize) error {
	isInvalid := func(output rung) bool {
		return output.shortSide() < 1 || (output.Width|output.Height)%2 != 0 || output.Width > maxSize.Width || output.Height > maxSize.Height || output.VideoBitrate < 1
	}
	if len(rungs) == 0 || len(rungs) > media.MaxRungCount || slices.ContainsFunc(rungs, isInvalid) {
		return fmt.Errorf("the ladder is %v, expected 1 to %d rungs with a bitrate and even sides of up to %v", rungs, media.MaxRungCount, maxSize)
	}
	return nil
}

// accepts reports whether pictures differ from the job's source only in that they are smaller.
func (j *job) accepts(pictures *sourceFormat) bool {
	stretch := pictures.displaySize().aspectRatio()/j.Source.displaySize().aspectRatio() - 1
	return math.Abs(stretch) <= shapeTolerance && pictures.codedSize().megapixels() <= j.Source.codedSize().megapixels() &&
		pictures.QuarterTurnCount == j.Source.QuarterTurnCount && pictures.IsInterlaced == j.Source.IsInterlaced &&
		pictures.ColorDescription == j.Source.ColorDescription && pictures.Codec == j.Source.Codec && pictures.ForbidsReordering == j.Source.ForbidsReordering
}

func (j *job) topRung() rung { return j.Rungs[len(j.Rungs)-1] }

func sumMegapixels(rungs []rung) (sum float64) {
	for _, output := range rungs {
		sum += output.megapixels()
	}
	return sum
}

// isEquivalent reports whether other has the same output.
func (j *job) isEquivalent(other *job) bool {
	return j.Source == other.Source && slices.Equal(j.Rungs, other.Rungs)
}

// selectRungs returns the rungs whose indexes are in selected.
func (j *job) selectRungs(selected media.RungSet) (rungs []rung) {
	for index, output := range j.Rungs {
		if selected.Contains(index) {
			rungs = append(rungs, output)
		}
	}
	return rungs
}

func calculateMemoryLimit(input pictureSize, outputs []rung) uint64 {
	return baseMemorySize + uint64(memorySizePerMegapixel*(input.megapixels()+sumMegapixels(outputs)))
}
