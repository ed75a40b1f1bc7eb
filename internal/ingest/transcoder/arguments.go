package transcoder

import (
	"fmt"
	"math"
	"strings"
)

const (
	// A decoder or encoder gets a thread for each megapixelsPerThread, up to maxThreadCount.
	megapixelsPerThread = 1.1
	maxThreadCount      = 4

	// keyframeExpression has a tolerance of under one frame at 60 frames/s, for rounded timestamps.
	keyframeExpression = "expr:isnan(prev_forced_t)+gte(t-prev_forced_t,0.985)"
)

// The output pipes of ffmpeg. Each has one stream, so that no muxer delays a frame to interleave it.
const (
	thumbnailPipe = iota
	audioPipe
	firstRungPipe
	// firstPipeDescriptor follows the standard streams.
	firstPipeDescriptor = 3
)

func (j *job) buildArguments(encoder string) []string {
	// A decoder pads each side by less than sidePadding. Larger pictures would cost more than was reserved.
	const sidePadding = 128
	// The input's header describes it fully, so there is nothing to analyze.
	arguments := fmt.Sprintf("-nostdin -hide_banner -loglevel error -copyts -max_error_rate 1 -probesize 32 -analyzeduration 0"+
		" %s -max_pixels %d -noautorotate -f matroska -i pipe:0 -filter_threads 1 -filter_complex_threads 1 -filter_complex %s",
		j.formatThreadOptions(j.Source.codedSize(), 1), (j.Source.Width+sidePadding)*(j.Source.Height+sidePadding), j.buildLadderGraph())
	addOutput := func(pipe int, format string, values ...any) {
		arguments += fmt.Sprintf(" "+format, values...) + fmt.Sprintf(" -flush_packets 1 pipe:%d", firstPipeDescriptor+pipe)
	}
	const videoTiming, container = " -fps_mode passthrough -enc_time_base 1:1000", " -f flv -flvflags no_metadata+no_duration_filesize"
	for index, output := range j.Rungs {
		// A buffer of half a second keeps the part with the keyframe small.
		addOutput(firstRungPipe+index,
			"-map [rung%d] -b:v %d -maxrate %[2]d -bufsize %d -g 600 -bf 0 -force_key_frames %s %s -c:v %s"+videoTiming+container,
			index, output.VideoBitrate, output.VideoBitrate/2, keyframeExpression, j.formatThreadOptions(output.pictureSize, 2), encoder)
	}
	if j.HasAudio {
		addOutput(audioPipe, "-map 0:a -af aformat=channel_layouts=mono|stereo:sample_rates=44100|48000 -c:a aac -b:a %d"+container, audioBitrate)
	}
	addOutput(thumbnailPipe, "-map 0:v -vf %s -c:v mjpeg -q:v 8 -threads 1 -f mpjpeg"+videoTiming, j.buildThumbnailGraph())
	return strings.Fields(arguments)
}

// formatThreadOptions selects frame threads, without which ffmpeg 5 encodes one rung after another. Each thread but the
// first delays the output by one frame, so a sparse stream gets none. See journal/transcoder.md.
func (j *job) formatThreadOptions(size pictureSize, minCount int) string {
	if j.IsSparse {
		return "-threads 1"
	}
	return fmt.Sprint("-thread_type frame -threads ", min(max(int(math.Ceil(size.megapixels()/megapixelsPerThread)), minCount), maxThreadCount))
}
