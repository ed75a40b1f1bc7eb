package transcoder

import (
	"fmt"
	"math"

	"vaselka/internal/media"
)

const (
	// A decoder or encoder gets a thread for each megapixelsPerThread, up to maxThreadCount.
	megapixelsPerThread = 1.1
	maxThreadCount      = 4

	// The input's header describes it fully, so there is nothing to analyze.
	commonOptions = "-nostdin -hide_banner -nostats -loglevel error -filter_threads 1 -filter_complex_threads 1 -copyts -max_error_rate 1 -probesize 32 -analyzeduration 0"
	inputOptions  = " -f matroska -i pipe:0"
	videoTiming   = " -fps_mode passthrough -enc_time_base 1:1000"
	flvOptions    = " -f flv -flvflags no_metadata+no_duration_filesize"
)

func formatOutput(outputIndex int, format string, values ...any) string {
	return fmt.Sprintf(" "+format, values...) + fmt.Sprintf(" -flush_packets 1 pipe:%d", firstOutputDescriptor+outputIndex)
}

func calculateThreadCount(size pictureSize, minCount int) int {
	return min(max(int(math.Ceil(size.megapixels()/megapixelsPerThread)), minCount), maxThreadCount)
}

// countDecoderThreads returns the number of frame threads. In H.264, avcEndOfSequence takes one between two pictures.
// VP8 has no packet that would push a picture through them.
func (j *job) countDecoderThreads() int {
	count := calculateThreadCount(j.Source.codedSize(), 1)
	return map[media.VideoCodec]int{media.VideoH264: 2*count - 1, media.VideoH265: count, media.VideoVP8: 1}[j.Source.Codec]
}

func (j *job) buildDecoderArguments() string {
	// A decoder pads each side by less than sidePadding. Larger pictures would cost more than was reserved.
	const sidePadding = 128
	arguments := fmt.Sprintf("%s -fflags +noparse+nofillin -thread_type frame -threads %d -max_pixels %d -noautorotate",
		commonOptions, j.countDecoderThreads(), (j.Source.Width+sidePadding)*(j.Source.Height+sidePadding))
	if j.Source.Codec == media.VideoH264 {
		// See avcEndOfSequence for "strict". recoveryPoints decides which pictures are intact, in place of the decoder.
		arguments += " -strict strict -flags2 +showall"
	}
	const rawOptions = "-c:v rawvideo -threads 1" + videoTiming
	return arguments + inputOptions + " -filter_complex " + j.buildDecoderGraph() +
		formatOutput(samplesOutput, "-map [samples] %s -avioflags direct -f rawvideo", rawOptions) +
		formatOutput(timesOutput, "-map [times] %s -f framecrc", rawOptions)
}

func (j *job) buildEncoderArguments(encoder string, selected encoding) string {
	rungs := j.selectRungs(selected.Rungs)
	arguments := commonOptions + " -threads 1" + inputOptions + " -filter_complex " + buildLadderGraph(rungs)
	for index, output := range rungs {
		// An even time in milliseconds asks for a keyframe.
		arguments += formatOutput(firstRungOutput+index, "-map [rung%d] -g 600 -bf 0 -force_key_frames expr:not(mod(round(t*1000),2)) %s"+videoTiming+flvOptions,
			index, selected.Effort.buildCodecOptions(encoder, output))
	}
	return arguments + formatOutput(thumbnailOutput, "-map 0:v -vf %s -c:v mjpeg -q:v 8 -threads 1 -f mpjpeg"+videoTiming, j.buildThumbnailGraph())
}

func buildAudioArguments() string {
	return commonOptions + inputOptions +
		formatOutput(0, "-af aformat=channel_layouts=mono|stereo:sample_rates=44100|48000 -c:a aac -b:a %d"+flvOptions, audioBitrate)
}
