package transcoder

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// maxPixelCount admits 4K in any orientation.
	maxPixelCount = 4096 * 2304
	// The thumbnail has the size of the highest rung up to thumbnailShortSide.
	thumbnailShortSide       = 360
	thumbnailIntervalSeconds = 4
	// A decoder or encoder gets a thread for each megapixelsPerThread, up to maxThreadCount.
	megapixelsPerThread = 1.1
	maxThreadCount      = 4

	// keyframeExpression has a tolerance of under one frame at 60 frames/s, for rounded timestamps.
	keyframeExpression = "expr:isnan(prev_forced_t)+gte(t-prev_forced_t,0.985)"
	// frameSelection passes the pictures without decodeOnlyFlag, if their times increase. Variable 0 is the recent share of
	// intervals under 24 ms: a source of 50 or 60 frames/s is halved, and a slower one with jitter loses nothing.
	frameSelection = "select='st(0,0.9*ld(0)+0.1*lt(t-prev_t,0.024));" +
		"not(mod(pts,2))*not(lte(t,prev_selected_t))*not(gt(ld(0),0.7)*lt(t-prev_selected_t,0.024))'"
)

// The output pipes of ffmpeg. Each has one stream, so that no muxer delays a frame to interleave it.
const (
	thumbnailPipe = iota
	audioPipe
	firstRungPipe
	// firstPipeDescriptor follows the standard streams.
	firstPipeDescriptor = 3
)

// job describes one run of ffmpeg.
type job struct {
	encoder string
	format  inputFormat
	source  pictureSize
	rungs   []rung
}

func (j *job) buildArguments() []string {
	// The input's header describes it fully, so there is nothing to analyze.
	arguments := fmt.Sprintf("-nostdin -hide_banner -loglevel error -copyts -max_error_rate 1 -probesize 32 -analyzeduration 0"+
		" %s -max_pixels %d -f matroska -i pipe:0 -filter_complex_threads 1 -filter_complex %s",
		j.formatThreadOptions(j.source, 1), maxPixelCount, j.buildFilterGraph())
	addOutput := func(pipe int, format string, values ...any) {
		arguments += fmt.Sprintf(" "+format, values...) + fmt.Sprintf(" -flush_packets 1 pipe:%d", firstPipeDescriptor+pipe)
	}
	const videoTiming, container = " -fps_mode passthrough -enc_time_base 1:1000", " -f flv -flvflags no_metadata+no_duration_filesize"
	for index, output := range j.rungs {
		// A buffer of half a second keeps the part with the keyframe small.
		addOutput(firstRungPipe+index,
			"-map [rung%d] -b:v %d -maxrate %[2]d -bufsize %d -g 600 -bf 0 -force_key_frames %s %s -c:v %s"+videoTiming+container,
			index, output.videoBitrate, output.videoBitrate/2, keyframeExpression, j.formatThreadOptions(output.pictureSize, 2), j.encoder)
	}
	if j.format.audio != (audioFormat{}) {
		addOutput(audioPipe, "-map 0:a -af aformat=channel_layouts=mono|stereo -c:a aac -b:a %d"+container, audioBitrate)
	}
	addOutput(thumbnailPipe, "-map [thumbnail] -c:v mjpeg -q:v 8 -threads 1 -f mpjpeg"+videoTiming)
	return strings.Fields(arguments)
}

// formatThreadOptions selects frame threads, without which ffmpeg 5 encodes one rung after another. Each thread but the
// first delays the output by one frame, so a sparse stream gets none. See journal/transcoder.md.
func (j *job) formatThreadOptions(size pictureSize, minCount int) string {
	if j.format.isSparse {
		return "-threads 1"
	}
	return fmt.Sprint("-thread_type frame -threads ", min(max(int(math.Ceil(size.megapixels()/megapixelsPerThread)), minCount), maxThreadCount))
}

// buildFilterGraph scales each rung from the next higher one, which costs less than from the source. A picture whose
// shape changes gets borders.
func (j *job) buildFilterGraph() string {
	top := j.rungs[len(j.rungs)-1]
	graph := "sws_flags=area;[0:v]" + frameSelection
	// A side that is within 1% of the rung's is stretched.
	graph += fmt.Sprintf(",scale=w='if(gt(a,0.99*%[1]d/%[2]d),%[1]d,2*round(a*%[2]d/2))':h='if(lt(a,1.01*%[1]d/%[2]d),%[2]d,2*round(%[1]d/a/2))'"+
		",format=yuv420p,pad=%[1]d:%[2]d:-1:-1", top.width, top.height)
	thumbnailIndex := 0
	for index, output := range j.rungs {
		if output.shortSide() <= thumbnailShortSide {
			thumbnailIndex = index
		}
	}
	for index, output := range slices.Backward(j.rungs) {
		if index < len(j.rungs)-1 {
			graph += fmt.Sprintf(",split[rung%d][lower%[1]d];[lower%[1]d]scale=%d:%d", index+1, output.width, output.height)
		}
		if index == thumbnailIndex {
			graph += ",split[still][moving];[moving]null"
		}
	}
	return graph + fmt.Sprintf("[rung0];[still]select='not(lt(t-prev_selected_t,%d))',scale=out_range=full,format=yuvj420p[thumbnail]",
		thumbnailIntervalSeconds)
}
