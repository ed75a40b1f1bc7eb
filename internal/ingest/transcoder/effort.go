package transcoder

import (
	"fmt"
	"math"

	"vaselka/internal/media"
)

// effort selects the settings of x264. The high one gives the picture of the normal one in fewer bits. The low one gives a
// worse picture, and is for a lack of CPU time. See journal/encoder-effort.md and journal/rate-factors.md.
type effort int

const (
	effortLow effort = iota
	effortNormal
	effortHigh
)

type effortSettings struct {
	name, preset, parameters string
	// rateFactor is x264's CRF for a rung of referenceMegapixels. The rung's bitrate is only a cap.
	rateFactor float64
	// coresPerMegapixel is the cost of ordinary video at 30 frames/s.
	coresPerMegapixel float64
}

var efforts = [...]effortSettings{
	effortLow:    {"low", "superfast", "chroma-me=0:partitions=none:subme=0", 24, 0.14},
	effortNormal: {"normal", "superfast", "chroma-me=0", 17.5, 0.22},
	effortHigh:   {"high", "medium", "subme=6:aq-mode=2:aq-strength=0.6", 19, 0.55},
}

const (
	// commonParameters gives all efforts the same SPS and PPS, so that a change needs no other init section.
	commonParameters = "stitchable=1:ref=1:psy=0:aq-mode=1:aq-strength=0:qcomp=0.3:mbtree=1"
	// largeRungParameters lets three threads encode moving 1080p at the high effort in real time, for 2% more bits.
	largeRungParameters = "subme=7:weightp=1:chroma-me=0:me=dia:partitions=i8x8"
	// encoderDelay is the number of frames that the threads and the lookahead of x264 hold together, up to 1080p.
	encoderDelay = 3
	// A rung of up to maxTinyMegapixels costs so little that it has the next higher effort.
	maxTinyMegapixels = 0.12
	// customCoresPerMegapixel is that of x264's veryfast preset.
	customCoresPerMegapixel = 0.4

	// The CRF rises by rateFactorPerSizeDoubling with each doubling of the pixel count from minRatedMegapixels, because the finest detail of a
	// large picture is mostly noise, and a small picture's errors are magnified.
	referenceMegapixels, minRatedMegapixels, rateFactorPerSizeDoubling = 0.9216, 0.2304, 1.5
	// Under a cap of minCapPerPixel bit/s, the CRF rises by rateFactorPerBitrateHalving with each halving of the cap. At its cap, x264 empties
	// its buffer on the predicted frames, and the keyframes that they depend on get too few bits.
	minCapPerPixel, rateFactorPerBitrateHalving = 2, 6
	// maxRateFactor is the limit of x264.
	maxRateFactor = 51
)

// encoding says what a pipeline encodes.
type encoding struct {
	Rungs  media.RungSet
	Effort effort
}

func (e effort) adaptToRung(output rung) effort {
	if output.megapixels() <= maxTinyMegapixels {
		return min(e+1, effortHigh)
	}
	return e
}

func (s effortSettings) calculateRateFactor(output rung) float64 {
	sizeDoublings := math.Log2(max(output.megapixels(), minRatedMegapixels) / referenceMegapixels)
	capHalvings := max(math.Log2(minCapPerPixel*float64(output.Width*output.Height)/float64(output.VideoBitrate)), 0)
	return min(s.rateFactor+rateFactorPerSizeDoubling*sizeDoublings+rateFactorPerBitrateHalving*capHalvings, maxRateFactor)
}

// buildCodecOptions returns the options of one rung. encoder is Pool.Encoder, and any but DefaultEncoder has a constant bitrate.
// A buffer of half a second keeps the part with the keyframe small. Frame threads let ffmpeg 5 encode the rungs side by side, and each
// but the first delays the output by one frame.
func (e effort) buildCodecOptions(encoder string, output rung) string {
	const format = "-maxrate %d -bufsize %d -thread_type frame -threads %d -c:v %s"
	threadCount := calculateThreadCount(output.pictureSize, 2)
	if encoder != DefaultEncoder {
		return fmt.Sprintf("-b:v %d "+format, output.VideoBitrate, output.VideoBitrate, output.VideoBitrate/2, threadCount, encoder)
	}
	settings := efforts[e.adaptToRung(output)]
	if e == effortHigh && output.megapixels() > megapixelsPerThread {
		threadCount, settings.parameters = min(threadCount+1, maxThreadCount), settings.parameters+":"+largeRungParameters
	}
	return fmt.Sprintf(format+" -preset %s -tune zerolatency -sc_threshold 0 -crf %.1f -x264-params %s:rc-lookahead=%d:%s", output.VideoBitrate, output.VideoBitrate/2,
		threadCount, encoder, settings.preset, settings.calculateRateFactor(output), commonParameters, max(encoderDelay+1-threadCount, 1), settings.parameters)
}

// estimateCores returns the cost of ordinary video. encoder is Pool.Encoder.
func (j *job) estimateCores(encoder string, selected encoding) float64 {
	cores := decodeCoresPerMegapixel * j.Source.codedSize().megapixels()
	if j.Source.needsColorConversion() {
		cores += toneMappingCoresPerMegapixel * j.topRung().megapixels()
	}
	for index, output := range j.Rungs {
		if selected.Rungs.Contains(index) && encoder == DefaultEncoder {
			cores += efforts[selected.Effort.adaptToRung(output)].coresPerMegapixel * output.megapixels()
		} else if selected.Rungs.Contains(index) {
			cores += customCoresPerMegapixel * output.megapixels()
		}
	}
	return cores
}
