package ingest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

const (
	// A probe lasts from a keyframe to the next, within these limits of media time.
	minProbeDuration = 900 * media.Timescale / 1000
	maxProbeDuration = 2500 * media.Timescale / 1000
	// The other limits end a probe whose input has no keyframe, or no advancing timestamps.
	maxKeyframeWait    = 15 * media.Timescale
	maxProbeFrameCount = 20_000
	maxProbeSize       = native.MaxBacklogSize / 2
	bitrateGranularity = 10_000
)

// probe measures what RTMP and MP4 streams do not reliably declare: bitrates, keyframe interval and reordering delay.
type probe struct {
	// tracks is keyed by media.Frame.Track.
	tracks     map[int]*probedTrack
	frameCount int
	size       int
	// firstTime and latestTime are the decode times of the first and the newest frame.
	firstTime  int64
	latestTime int64
	// firstTrack is the track that had the first keyframe.
	firstTrack *probedTrack
}

type probedTrack struct {
	startTime int64
	duration  int64
	size      int
	// reorderDelay is the composition offset of the first keyframe, which is not 0 with B-frames.
	reorderDelay int32
	isComplete   bool
}

func (p *probe) addFrames(frames []media.Frame) error {
	for index := range frames {
		p.addFrame(&frames[index])
	}
	if p.firstTrack == nil && p.latestTime-p.firstTime > maxKeyframeWait {
		return fmt.Errorf("the first %v of the stream have no video keyframe", media.TicksToDuration(maxKeyframeWait))
	}
	if !p.isComplete() && (p.frameCount > maxProbeFrameCount || p.size > maxProbeSize) {
		return fmt.Errorf("the first %d frames (%d bytes) have no video keyframe followed by 2 s of video", p.frameCount, p.size)
	}
	return nil
}

func (p *probe) addFrame(frame *media.Frame) {
	if p.latestTime = frame.DecodeTime; p.frameCount == 0 {
		p.firstTime = frame.DecodeTime
	}
	p.frameCount, p.size = p.frameCount+1, p.size+len(frame.Data)
	track, isVideo := p.tracks[frame.Track], frame.Track != media.AudioTrack
	if track == nil {
		if isVideo && !frame.IsKeyframe {
			return
		}
		track = &probedTrack{startTime: frame.DecodeTime, reorderDelay: frame.CompositionOffset}
		p.tracks[frame.Track] = track
		if isVideo && p.firstTrack == nil {
			p.firstTrack = track
		}
	}
	if track.isComplete {
		return
	}
	// The next keyframe is left out, because it would count twice in the bitrate.
	elapsed := frame.DecodeTime - track.startTime
	track.isComplete = elapsed >= maxProbeDuration || (isVideo && frame.IsKeyframe && elapsed >= minProbeDuration)
	if !track.isComplete {
		track.duration, track.size = elapsed+int64(frame.Duration), track.size+len(frame.Data)
	}
}

// isComplete reports whether the track that had the first keyframe has been measured.
func (p *probe) isComplete() bool { return p.firstTrack != nil && p.firstTrack.isComplete }

// track returns a zero probedTrack for a track without a keyframe.
func (p *probe) track(index int) *probedTrack { return cmp.Or(p.tracks[index], &probedTrack{}) }

func (t *probedTrack) bitrate() int {
	return int(int64(t.size) * 8 * media.Timescale / max(t.duration, minProbeDuration))
}

// trackMapping converts the frames of one of a source's video tracks to those of a rung.
type trackMapping struct {
	rungIndex int
	// decodeShift moves decode times earlier, and keeps presentation times. It gives all rungs the same reordering
	// delay, so that their keyframes have equal decode times although only some have B-frames.
	decodeShift int32
}

// buildFormat returns the session's format, and a mapping for each video track of the source's format.
func (p *probe) buildFormat(source media.Format) (media.Format, []trackMapping, error) {
	format := media.Format{AudioConfig: source.AudioConfig, KeyframeInterval: media.TicksToDuration(p.firstTrack.duration)}
	audioCodec, err := formatAudioCodec(source.AudioConfig)
	if err != nil {
		return format, nil, err
	}
	tracks, order := slices.Clone(source.Video), make([]int, len(source.Video))
	var maxReorderDelay int32
	for index := range tracks {
		videoBitrate := max(tracks[index].Rung.Bitrate, p.track(index).bitrate())
		tracks[index].Rung, err = describeRung(tracks[index].SPS, videoBitrate+p.track(media.AudioTrack).bitrate())
		if err != nil {
			return format, nil, fmt.Errorf("video track %d: %w", index, err)
		}
		tracks[index].Rung.Codecs += audioCodec
		order[index], maxReorderDelay = index, max(maxReorderDelay, p.track(index).reorderDelay)
	}
	slices.SortStableFunc(order, func(a, b int) int {
		first, second := tracks[a].Rung, tracks[b].Rung
		return cmp.Or(cmp.Compare(first.Width*first.Height, second.Width*second.Height), cmp.Compare(first.Bitrate, second.Bitrate))
	})
	mappings := make([]trackMapping, len(tracks))
	for rungIndex, sourceIndex := range order {
		format.Video = appendRung(format.Video, tracks[sourceIndex])
		mappings[sourceIndex] = trackMapping{rungIndex, maxReorderDelay - p.track(sourceIndex).reorderDelay}
	}
	return format, mappings, format.Validate()
}

// appendRung keeps names unique, and bitrates ascending although the probe may have measured a still picture.
func appendRung(ladder []media.VideoTrack, track media.VideoTrack) []media.VideoTrack {
	baseName, duplicateCount := track.Rung.Name, 0
	for _, lower := range ladder {
		track.Rung.Bitrate = max(track.Rung.Bitrate, lower.Rung.Bitrate+bitrateGranularity)
		if lower.Rung.Name == track.Rung.Name {
			duplicateCount++
			track.Rung.Name = fmt.Sprintf("%s-%d", baseName, duplicateCount+1)
		}
	}
	return append(ladder, track)
}

// describeRung names a rung after its shorter side, so that 720x1280 portrait video is "720p" too.
func describeRung(encodedSPS []byte, bitrate int) (media.Rung, error) {
	var sps h264.SPS
	if err := sps.Unmarshal(encodedSPS); err != nil {
		return media.Rung{}, fmt.Errorf("H.264 SPS: %w", err)
	}
	return media.Rung{
		Name:    fmt.Sprintf("%dp", min(sps.Width(), sps.Height())),
		Width:   sps.Width(),
		Height:  sps.Height(),
		Bitrate: (bitrate/bitrateGranularity + 1) * bitrateGranularity,
		Codecs:  fmt.Sprintf("avc1.%x", encodedSPS[1:4]),
	}, nil
}

// formatAudioCodec returns the suffix of a rung's CODECS attribute.
func formatAudioCodec(encoded []byte) (string, error) {
	if encoded == nil {
		return "", nil
	}
	var config mpeg4audio.AudioSpecificConfig
	if err := config.Unmarshal(encoded); err != nil {
		return "", fmt.Errorf("AAC configuration %.32x: %w", encoded, err)
	}
	return fmt.Sprintf(",mp4a.40.%d", cmp.Or(config.ExtensionType, config.Type)), nil
}
