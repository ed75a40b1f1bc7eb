package ingest

import (
	"slices"
	"time"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

const (
	// A backlog has drained once the stream has gained less than minBacklogGain on real time for backlogQuietPeriod.
	minBacklogGain     = 100 * time.Millisecond
	backlogQuietPeriod = 500 * time.Millisecond
	// minVideoPause is the duration of audio without a picture, in ticks, that counts as a pause of the video.
	minVideoPause = media.Timescale / 2
	// The least lead of the audio over leadWindow is that without bursts. The video's timestamps have stood still if it grows by minLeadChange.
	leadWindow, minLeadChange = media.Timescale * 6 / 5, media.Timescale * 4 / 5
)

var errAbandoned = native.NewRefusal(native.ReasonUnavailable, "the stream ended while the ingest node was paused")

// backlogReader discards the frames that a new connection has buffered while the node was paused.
type backlogReader struct {
	// liveTime is the last time at which the connection is known to have had no backlog.
	liveTime time.Time
	pauses   *pauseMonitor
	// pendingReads is the rest of a backlog. dueTime is that of the newest read, or zero if that has its true arrival time.
	pendingReads []backlogRead
	dueTime      time.Time
	// videoShift is added to the video's timestamps. It is the time for which they stood still in the discarded frames.
	videoShift int64
}

// readLiveFrames returns the source's next frames. The arrival of the first ones decides the stream's dates, and
// after a pause it says nothing about their age. The backlog is then read to its end, and only its last keyframe interval kept.
func (h *host) readLiveFrames() ([]media.Frame, error) {
	frames, err := h.skipBacklog()
	for index := range frames {
		if frames[index].Track != media.AudioTrack {
			frames[index].DecodeTime += h.backlog.videoShift
		}
	}
	return frames, err
}

func (h *host) skipBacklog() ([]media.Frame, error) {
	reader := &h.backlog
	if reader.dueTime = (time.Time{}); len(reader.pendingReads) > 0 {
		return reader.takePendingRead(), nil
	}
	frames, err := h.source.ReadFrames()
	if err != nil || reader.pauses == nil || h.classifier.HasStarted() {
		return frames, err
	}
	if !reader.pauses.hasPausedSince(reader.liveTime) {
		return frames, nil
	}
	var backlog pauseBacklog
	for !backlog.addFrames(frames, time.Now()) {
		if frames, err = h.source.ReadFrames(); err != nil {
			return nil, errAbandoned
		}
	}
	if change := backlog.keptLead.ticks - backlog.firstLead.ticks; backlog.firstLead.isKnown && backlog.keptLead.isKnown && change > minLeadChange {
		reader.videoShift += change
	}
	reader.liveTime = time.Now()
	reader.pendingReads = backlog.listReads(reader.liveTime)
	return reader.takePendingRead(), nil
}

func (r *backlogReader) takePendingRead() []media.Frame {
	read := r.pendingReads[0]
	r.pendingReads[0] = backlogRead{}
	r.pendingReads, r.dueTime = r.pendingReads[1:], read.dueTime
	return read.frames
}

// pauseBacklog finds the end of the frames that arrive faster than real time. It has no I/O and no clock.
type pauseBacklog struct {
	// reads starts with the one that had the newest keyframe, whose decode time is keyframeTime.
	reads        []backlogRead
	size         int
	keyframeTime int64
	// A track's origin time is its arrival time less its decode time, as of its last gain. gainTime is that of either track.
	videoOriginTime, audioOriginTime, gainTime time.Time
	// audioTime is the newest audio timestamp, and audioDuration the sum of its steps without jumps and pauses.
	audioTime, audioDuration int64
	// videoTime and videoDuration describe the first video track in the same way.
	videoTime, videoDuration int64
	hasAudio, hasVideo       bool
	videoArrivalTime         time.Time
	// firstLead is that of the first leadWindow of video, and keptLead that of reads.
	firstLead, keptLead audioLead
}

// audioLead is the least difference of the newest audio timestamp to that of a picture.
type audioLead struct {
	ticks   int64
	isKnown bool
}

func (l *audioLead) addSample(ticks int64) {
	if !l.isKnown || ticks < l.ticks {
		*l = audioLead{ticks, true}
	}
}

type backlogRead struct {
	frames      []media.Frame
	hasAudio    bool
	arrivalTime time.Time
	// audioDuration and videoDuration are those of the backlog up to the end of this read.
	audioDuration, videoDuration int64
	// dueTime is zero, or the latest time at which the read would have arrived without a backlog.
	dueTime time.Time
}

func (b *pauseBacklog) addFrames(frames []media.Frame, now time.Time) (isDrained bool) {
	isNewKeyframe := func(frame media.Frame) bool {
		return frame.Track != media.AudioTrack && frame.IsKeyframe && media.TicksToDuration(frame.DecodeTime-b.keyframeTime).Abs() > media.PartTarget
	}
	if index := slices.IndexFunc(frames, isNewKeyframe); index >= 0 {
		b.reads, b.size, b.keyframeTime, b.keptLead = nil, 0, frames[index].DecodeTime, audioLead{}
	} else if b.size > maxLeadInSize {
		b.reads, b.size = nil, 0
	}
	read := backlogRead{arrivalTime: now}
	for _, frame := range frames {
		frame.Data = slices.Clone(frame.Data) // The slice would keep a whole read alive.
		read.frames, b.size = append(read.frames, frame), b.size+max(len(frame.Data), frameOverhead)
		switch frame.Track {
		case 0:
			b.recordGain(&b.videoOriginTime, frame.DecodeTime, now)
			b.videoArrivalTime = now
			b.videoTime, b.videoDuration = frame.DecodeTime, b.videoDuration+measureStep(b.videoTime, frame.DecodeTime)
			if b.hasVideo = true; b.hasAudio {
				b.keptLead.addSample(b.audioTime - b.videoTime)
			}
		case media.AudioTrack:
			b.recordGain(&b.audioOriginTime, frame.DecodeTime, now)
			b.audioTime, b.audioDuration = frame.DecodeTime, b.audioDuration+measureStep(b.audioTime, frame.DecodeTime)
			b.hasAudio, read.hasAudio = true, true
		}
		if b.hasAudio && b.hasVideo && b.videoDuration <= leadWindow {
			b.firstLead.addSample(b.audioTime - b.videoTime)
		}
	}
	if read.audioDuration, read.videoDuration = b.audioDuration, b.videoDuration; len(frames) > 0 {
		b.reads = append(b.reads, read)
	}
	if b.gainTime.IsZero() {
		b.gainTime = now
	}
	return now.Sub(b.gainTime) >= backlogQuietPeriod
}

// measureStep returns 0 for a jump or a pause.
func measureStep(previousTime, nextTime int64) int64 {
	if step := nextTime - previousTime; step >= -classifier.MaxJitter && step <= classifier.MaxJitter {
		return step
	}
	return 0
}

func (b *pauseBacklog) recordGain(trackOriginTime *time.Time, decodeTime int64, now time.Time) {
	if originTime := now.Add(-media.TicksToDuration(decodeTime)); trackOriginTime.IsZero() || trackOriginTime.Sub(originTime) > minBacklogGain {
		*trackOriginTime, b.gainTime = originTime, now
	}
}

// listReads returns the backlog as one read, unless its video pauses. The classifier would take a pause in which no time
// passes for a jump of the timestamps, so the reads then stay separate, and the audio that followed each gives its dueTime.
func (b *pauseBacklog) listReads(now time.Time) []backlogRead {
	var age int64
	for index, read := range slices.Backward(b.reads) {
		if read.hasAudio {
			// Audio may arrive in bursts. Later pictures correct a date that is too recent at once, but not one that is too old.
			age = max(age, b.audioDuration-read.audioDuration-classifier.MaxJitter)
		}
		b.reads[index].dueTime = now.Add(-media.TicksToDuration(age))
	}
	// Only the tracks' durations show every pause, because the video's timestamps may stand still in it. Bursts of audio cancel out.
	if len(b.reads) > 0 && b.audioDuration-b.reads[0].audioDuration-(b.videoDuration-b.reads[0].videoDuration) > minVideoPause {
		return b.reads
	}
	// The reads after the newest picture keep their arrival times, because a pause may have started there.
	reads := make([]backlogRead, 1)
	for _, read := range b.reads {
		if read.arrivalTime.After(b.videoArrivalTime) {
			read.dueTime, reads[0].dueTime = read.arrivalTime, b.videoArrivalTime
			reads = append(reads, read)
		} else {
			reads[0].frames = append(reads[0].frames, read.frames...)
		}
	}
	return reads
}
