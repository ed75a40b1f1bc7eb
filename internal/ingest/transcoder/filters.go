package transcoder

import (
	"cmp"
	"fmt"
	"slices"

	"vaselka/internal/media/bitstream"
)

const (
	// The thumbnail has the size of the highest rung up to thumbnailShortSide.
	thumbnailShortSide       = 360
	thumbnailIntervalSeconds = 4
	// ladderScaler is a cubic filter with B=0 and C=1. It is as sharp as Lanczos for half of its CPU time. See journal/rate-factors.md.
	ladderScaler = "flags=bicubic:param0=0:param1=1"
	// These are codes of ITU-T H.273.
	bt709Color, unspecifiedColor = 1, 2

	// toneCurve turns linear light into an SDR signal. It keeps everything up to half of HDR's reference white, which is
	// 203 cd/m² (ITU-R BT.2408), and compresses what is brighter.
	toneCurve = "st(0,ld(0)/0.203);pow(if(lt(ld(0),0.5),ld(0),1-exp(1-2*ld(0))/2),1/2.4)"
)

// linearLightExpressions turn an HDR signal in variable 0 into a share of 1,000 cd/m² (ITU-R BT.2100).
var linearLightExpressions = map[uint8]string{
	bitstream.TransferHLG: "pow(if(lt(ld(0),0.5),ld(0)*ld(0)/3,(exp((ld(0)-0.55991073)/0.17883277)+0.28466892)/12),1.2)",
	bitstream.TransferPQ:  "st(0,pow(ld(0),1/78.84375));10*pow(max(ld(0)-0.8359375,0)/(18.8515625-18.6875*ld(0)),1/0.15930176)",
}

// gamutConversions are the matrices in linear light from other primaries to those of BT.709.
var gamutConversions = map[uint8]string{
	bitstream.PrimariesBT2020: "colorchannelmixer=rr=1.6605:rg=-0.5876:rb=-0.0728:gr=-0.1246:gg=1.1329:gb=-0.0083:br=-0.0182:bg=-0.1006:bb=1.1187",
	bitstream.PrimariesP3:     "colorchannelmixer=rr=1.2249:rg=-0.2249:gr=-0.0421:gg=1.0421:br=-0.0196:bg=-0.0786:bb=1.0983",
}

var rotationFilters = map[int]string{1: ",transpose=cclock", 2: ",hflip,vflip", 3: ",transpose=clock"}

// buildDecoderGraph passes the pictures without decodeOnlyFlag, with the size of the highest rung.
func (j *job) buildDecoderGraph() string {
	graph := "[0:v]select='not(mod(pts,2))',"
	if j.Source.IsInterlaced {
		graph += "kerndeint," // yadif would hold each picture until the next.
	}
	return graph + j.buildConversion(j.topRung().pictureSize) + ",split[samples][corner];[corner]crop=2:2:0:0[times]"
}

// buildLadderGraph scales each rung from the next higher one, which costs less than from the source.
func buildLadderGraph(rungs []rung) string {
	graph, scaler := "[0:v]", ladderScaler
	if len(rungs) == 1 {
		// Such a channel usually has no viewer, so it gets the cheapest scaler.
		scaler = "flags=area"
	}
	for index, output := range slices.Backward(rungs) {
		if graph += fmt.Sprintf("scale=%d:%d:%s,setsar=1", output.Width, output.Height, scaler); index > 0 {
			graph += fmt.Sprintf(",split[rung%d][lower%[1]d];[lower%[1]d]", index)
		}
	}
	return graph + "[rung0]"
}

// buildThumbnailGraph is separate from the ladder's, in which ffmpeg 7 would hold every rung back for this sparse output.
func (j *job) buildThumbnailGraph() string {
	size := j.Rungs[0].pictureSize
	for _, output := range j.Rungs {
		if output.shortSide() <= thumbnailShortSide {
			size = output.pictureSize
		}
	}
	// JPEG always has the matrix of BT.601.
	return fmt.Sprintf("select='not(lt(t-prev_selected_t,%d))',scale=%d:%d:flags=area,setsar=1,format=yuv420p,scale,format=rgb24,scale=out_range=full:out_color_matrix=bt601,format=yuvj420p",
		thumbnailIntervalSeconds, size.Width, size.Height)
}

// buildConversion returns the filters that make a picture of the source upright, 8-bit SDR of the given size.
func (j *job) buildConversion(size pictureSize) string {
	if j.Source.QuarterTurnCount%2 == 1 {
		size.Width, size.Height = size.Height, size.Width
	}
	filters := fmt.Sprintf("scale=%d:%d:flags=area", size.Width, size.Height)
	if j.Source.needsColorConversion() {
		filters += j.Source.buildColorConversion()
	} else {
		filters += ":out_range=limited,format=yuv420p"
	}
	return filters + rotationFilters[j.Source.QuarterTurnCount] + ",setsar=1"
}

// describeOutputColors returns the description of the decoder's pictures. A source without a matrix gets the one that players
// assume for its size, because they would assume another for a smaller rung.
func (f *sourceFormat) describeOutputColors() bitstream.ColorDescription {
	const minHighDefinitionHeight = 720
	if f.needsColorConversion() {
		return bitstream.ColorDescription{Primaries: bt709Color, Transfer: bt709Color, Matrix: bt709Color}
	}
	// A matrix of 0 is RGB, which the decoder converts with the default matrix, or else undeclared.
	colors := bitstream.ColorDescription{
		Primaries: cmp.Or(f.Primaries, unspecifiedColor), Transfer: cmp.Or(f.Transfer, unspecifiedColor), Matrix: cmp.Or(f.Matrix, unspecifiedColor),
	}
	if (f.Matrix == unspecifiedColor || f.Matrix == 0 && f.Primaries == 0) && f.Height >= minHighDefinitionHeight {
		colors.Matrix = bt709Color
	}
	return colors
}

// buildColorConversion continues a scale filter, and ends in BT.709. Lookup tables take the place of zscale and tonemap,
// because many builds lack zscale.
func (f *sourceFormat) buildColorConversion() string {
	matrix, toLinear, fromLinear := "auto", "pow(ld(0),2.4)", "pow(ld(0),1/2.4)"
	if f.isHDR() {
		toLinear, fromLinear = linearLightExpressions[f.Transfer], toneCurve
	}
	if f.Matrix == unspecifiedColor {
		matrix = "bt2020"
	}
	gamut := cmp.Or(gamutConversions[f.Primaries], gamutConversions[bitstream.PrimariesBT2020])
	return fmt.Sprintf(":in_color_matrix=%s,format=gbrp14,%s,%s,%s,setparams=color_primaries=bt709:color_trc=bt709,"+
		"scale=flags=area:out_range=limited:out_color_matrix=bt709,format=yuv420p,setparams=colorspace=bt709",
		matrix, buildLookupTable(toLinear), gamut, buildLookupTable(fromLinear))
}

// buildLookupTable applies an expression to each color component, which it gets in variable 0 as a value from 0 to 1.
func buildLookupTable(expression string) string {
	return fmt.Sprintf("lutrgb=r=%s:g=%[1]s:b=%[1]s", "'st(0,min(val/maxval,1));maxval*("+expression+")'")
}
