package ingest

import (
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/status"
	"vaselka/internal/ingest/classifier"
	"vaselka/internal/ingest/muxer"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/bitstream"
)

const (
	// maxKeptSize bounds the pictures since their keyframes that a stream keeps for a repair. That is 8.3 s at 23 Mbit/s.
	maxKeptSize = 24 << 20
	// A repair ends at a keyframe after regularDuration without a pause, a late picture or a low frame rate.
	regularDuration = 30 * media.Timescale
	// minRepairBitrate replaces a lower one, which the probe may have measured on a still.
	minRepairBitrate = 200_000
	// repairRetryInterval separates the searches for transcoding capacity, and bounds a repair's wait for its first output.
	repairRetryInterval = 10 * time.Second
	// Health names the cause of lost video for lossReportDuration, and any other cause only while it recurs.
	lossReportDuration, causeReportDuration = 30 * time.Second, 2 * time.Second
)

// repairRequest is a muxer's, with the rungs of its session.
type repairRequest struct {
	muxer.Repair
	ladder media.Ladder
}

// repairState connects a host's muxer with its repairingSource and its report. It is safe for concurrent use.
type repairState struct {
	mutex   sync.Mutex
	request repairRequest
	// cause is reported until expiryTime, unless a repair is starting or has since begun to run.
	cause      string
	expiryTime time.Time
	// A repair is starting until its first output.
	isStarting, isRunning bool
}

func (s *repairState) addRequest(request repairRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expiryTime := time.Now().Add(causeReportDuration)
	if s.request = request; request.IsLost {
		expiryTime = time.Now().Add(lossReportDuration)
	}
	if expiryTime.After(s.expiryTime) {
		s.cause, s.expiryTime = request.Cause, expiryTime
	}
}

func (s *repairState) takeRequest() (request repairRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request, s.request = s.request, repairRequest{}
	return request
}

func (s *repairState) setStarting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStarting = true
}

func (s *repairState) setRunning(isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStarting, s.isRunning = false, isRunning; isRunning {
		s.expiryTime = time.Time{}
	}
}

func (s *repairState) fillReport(report *status.Ingest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if report.IsTranscoded = report.IsTranscoded || s.isRunning; !s.isStarting && time.Now().Before(s.expiryTime) {
		report.RepairProblem = s.cause + "; only an ingest node with free transcoding capacity can repair that"
	}
}

// repairingSource passes a host's stream through, and transcodes its video for as long as the muxer cannot publish it unchanged.
// The audio always passes through. See journal/classifier.md.
type repairingSource struct {
	*host
	config  transcoder.Config
	format  media.Format
	outputs []classifier.Output
	tracks  []passedTrack
	// repair is nil while the video passes through.
	repair    *videoRepair
	retryTime time.Time
}

type passedTrack struct {
	// pictures holds those since the newest keyframe, or none if they exceed maxKeptSize.
	pictures []media.Frame
	size     int
	// isReplaced reports that the muxer has missed a frame of the track since its newest keyframe.
	isReplaced bool
}

// videoRepair transcodes one track, from the presentation time startTime on.
type videoRepair struct {
	transcoder *transcoder.Transcoder
	// outputs ends with nil.
	outputs    chan *transcoder.Output
	trackIndex int
	startTime  int64
	// video is nil until the first output.
	video []media.VideoTrack
	// decodeTime is that of the track's newest frame, and irregularTime that of the newest that needed the repair.
	decodeTime, irregularTime int64
}

func (r *repairingSource) Format() media.Format { return r.format }

func (r *repairingSource) ReadFrames() ([]media.Frame, error) {
	if len(r.outputs) == 0 {
		if request := r.repairs.takeRequest(); request.Cause != "" && r.repair == nil && time.Now().After(r.retryTime) {
			r.startRepair(request)
		}
		frames, err := r.host.ReadFrames()
		if err != nil && r.repair == nil {
			return nil, err
		} else if err != nil {
			r.finishRepair() // The host returns its error again.
		}
		r.addFrames(frames)
	}
	output := r.outputs[0]
	r.format, r.outputs = output.Format, slices.Delete(r.outputs, 0, 1)
	return output.Frames, nil
}

// addFrames queues at least one output.
func (r *repairingSource) addFrames(frames []media.Frame) {
	declared, passed := r.host.Format(), make([]media.Frame, 0, len(frames))
	for len(r.tracks) < len(declared.Video) {
		r.tracks = append(r.tracks, passedTrack{})
	}
	for _, frame := range frames {
		if frame.Track == media.AudioTrack {
			passed = append(passed, frame)
			continue
		}
		track, isEntry := &r.tracks[frame.Track], isEntryPoint(&declared.Video[frame.Track], &frame)
		track.keepPicture(frame, isEntry, maxKeptSize/len(declared.Video))
		if repair := r.repair; repair != nil && (repair.trackIndex >= len(declared.Video) || isEntry && frame.DecodeTime-repair.irregularTime > regularDuration) {
			r.finishRepair()
		}
		if r.repair != nil {
			_ = r.repair.writeFrame(&declared, frame) // An error ends the outputs too.
			track.isReplaced = track.isReplaced || r.repair.video != nil || frame.DecodeTime+int64(frame.CompositionOffset) >= r.repair.startTime
		} else if track.isReplaced && isEntry && !frame.IsLate {
			track.isReplaced, frame.FollowsLoss = false, true
		}
		if !track.isReplaced {
			passed = append(passed, frame)
		}
	}
	if r.repair != nil && r.repair.video != nil {
		declared.Video = r.repair.video
	}
	r.outputs = append(r.outputs, classifier.Output{Format: declared, Frames: passed})
	r.takeRepairedOutputs(false)
}

// isEntryPoint reports a keyframe whose parameter sets are known without any earlier frame.
func isEntryPoint(declared *media.VideoTrack, frame *media.Frame) bool {
	isFirstSet := func(unit []byte) bool { return bitstream.ClassifyUnit(media.VideoH264, unit) == bitstream.UnitFirstSet }
	return frame.IsKeyframe && (len(declared.SPS) > 0 || slices.ContainsFunc(avc.SplitUnits(frame.Data, avc.LengthSize), isFirstSet))
}

func (t *passedTrack) keepPicture(frame media.Frame, isEntry bool, maxSize int) {
	if isEntry || frame.FollowsLoss || t.size > maxSize {
		t.pictures, t.size = nil, 0
	}
	if !frame.IsPause && (isEntry || t.pictures != nil) {
		t.pictures, t.size = append(t.pictures, frame), t.size+max(len(frame.Data), frameOverhead)
	}
}

// startRepair transcodes the track with the most bytes to the sizes and bitrates of the current rungs.
func (r *repairingSource) startRepair(request repairRequest) {
	declared := r.host.Format()
	repair := &videoRepair{outputs: make(chan *transcoder.Output, media.MaxRungCount), startTime: request.StartTime, irregularTime: request.StartTime}
	for index := range r.tracks[:min(len(r.tracks), len(declared.Video))] {
		if r.tracks[index].countBytes() > r.tracks[repair.trackIndex].countBytes() {
			repair.trackIndex = index
		}
	}
	pictures := r.tracks[repair.trackIndex].pictures
	if len(pictures) == 0 || len(request.ladder) == 0 {
		return
	}
	config := r.config
	config.StartTime = request.StartTime - int64(pictures[0].CompositionOffset)
	for _, rung := range request.ladder {
		config.Ladder = append(config.Ladder, media.RungTarget{ShortSide: min(rung.Width, rung.Height), Bitrate: max(rung.Bitrate, minRepairBitrate)})
	}
	repair.transcoder, r.retryTime = transcoder.New(config), time.Now().Add(repairRetryInterval)
	for _, picture := range pictures {
		if err := repair.writeFrame(&declared, picture); err != nil {
			config.Logger.Warn("the stream cannot be repaired", "channel", config.Channel, "cause", request.Cause, "error", err)
			repair.transcoder.Close()
			return
		}
	}
	config.Logger.Info("transcoding a stream that passes through", "channel", config.Channel, "cause", request.Cause)
	r.repair = repair
	r.repairs.setStarting()
	go func() {
		defer close(repair.outputs)
		for output, err := repair.transcoder.Read(); err == nil; output, err = repair.transcoder.Read() {
			repair.outputs <- new(output)
		}
		repair.outputs <- nil
	}()
}

func (t *passedTrack) countBytes() (size int) {
	for index := range t.pictures {
		size += len(t.pictures[index].Data)
	}
	return size
}

// writeFrame ignores the frames of other tracks.
func (v *videoRepair) writeFrame(declared *media.Format, frame media.Frame) error {
	if frame.Track != v.trackIndex {
		return nil
	}
	if frame.IsPause || frame.IsLate || frame.DecodeTime-v.decodeTime > muxer.MaxReorderedInterval {
		v.irregularTime = max(v.irregularTime, frame.DecodeTime)
	}
	v.decodeTime, frame.Track = frame.DecodeTime, 0
	_, err := v.transcoder.Write(media.Format{Video: declared.Video[v.trackIndex : v.trackIndex+1]}, []media.Frame{frame})
	return err
}

// takeRepairedOutputs queues the outputs that are ready, or with waits all of them. It ends a repair that has no further one.
func (r *repairingSource) takeRepairedOutputs(waits bool) {
	for r.repair != nil && (waits || len(r.repair.outputs) > 0) {
		if output := <-r.repair.outputs; output != nil {
			r.queueRepairedOutput(output)
		} else {
			r.stopRepair()
		}
	}
	if r.repair != nil && r.repair.video == nil && time.Now().After(r.retryTime) {
		r.stopRepair()
	}
}

func (r *repairingSource) queueRepairedOutput(output *transcoder.Output) {
	repair := r.repair
	for index := range output.Frames {
		output.Frames[index].FollowsLoss = output.Frames[index].FollowsLoss || repair.video == nil
	}
	for index := range r.tracks {
		r.tracks[index].isReplaced = true
	}
	format := r.host.Format()
	format.Video, repair.video = output.Format.Video, output.Format.Video
	r.outputs = append(r.outputs, classifier.Output{Format: format, Frames: output.Frames})
	r.repairs.setRunning(true)
}

// finishRepair queues the remaining outputs.
func (r *repairingSource) finishRepair() {
	r.repair.transcoder.CloseInput()
	r.takeRepairedOutputs(true)
}

// stopRepair returns when the transcoder's capacity is free.
func (r *repairingSource) stopRepair() {
	if r.repair == nil {
		return
	}
	r.repair.transcoder.Close()
	for isOpen := true; isOpen; {
		_, isOpen = <-r.repair.outputs
	}
	r.repair = nil
	r.repairs.setRunning(false)
}
