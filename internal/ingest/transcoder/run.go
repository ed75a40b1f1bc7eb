package transcoder

import (
	"cmp"
	"context"
	"time"

	"vaselka/internal/media"
)

// minSilenceDuration is the time without a frame after which the writer may have listed a gap: its loss timeout, less one part.
const minSilenceDuration = 1300 * time.Millisecond

// run gives one pipeline the commands for the frames and the audio that have not been output. The Transcoder's mutex guards it.
type run struct {
	*placement
	// The end of ctx kills the pipeline. The closing of commands lets it finish.
	ctx      context.Context
	stop     context.CancelCauseFunc
	commands chan *command
	isClosed bool
	// needsNextJob reports that commands was closed before a picture that needs another job.
	needsNextJob bool
	// startTime is the newest decode time at the start.
	startTime int64

	// These describe the next commands. nextPictureID is valid if hasFrame.
	hasFrame                                         bool
	nextPictureID, nextFrameIndex, nextAudioPosition int64
	audioFormat                                      *audioFormat
	// audience is nil until the first command. initialRungs are those of this command.
	audience     *media.Audience
	initialRungs media.RungSet
	// resultIndex is the highest of any frame's result. passedPictureID is that frame's picture, which the decoder has passed.
	resultIndex, passedPictureID int64
}

// sendCommands sends everything that is due to the current pipeline. The caller holds the mutex.
func (t *Transcoder) sendCommands(now time.Time) {
	r := t.run
	if r == nil || r.isClosed || r.ctx.Err() != nil {
		return
	}
	if audience := t.audience.getAudience(now); r.audience == nil || audience != *r.audience {
		r.audience = &audience
		r.send(&command{Audience: &audienceCommand{audience, r.initialRungs}})
	}
	for _, frame := range t.audio.frames[t.audio.findFrame(r.nextAudioPosition):] {
		next := &audioCommand{Position: frame.position}
		if frame.format != r.audioFormat {
			next.Format, r.audioFormat = frame.format, frame.format
		}
		r.nextAudioPosition = frame.position + 1
		r.send(&command{Audio: next, data: frame.data})
	}
	for position, _ := t.video.findFrame(r.nextFrameIndex); position < len(t.video.frames) && !r.needsNextJob; {
		if frame := &t.video.frames[position]; r.canDecode(frame.picture, t.video.firstPictureID) {
			t.sendFrame(frame, now)
			position++
		} else {
			t.video.removeFrame(position) // Its keyframe is gone.
		}
	}
	if r.isClosed = r.needsNextJob || t.isInputClosed; r.isClosed {
		close(r.commands)
	}
	if oldest := t.findDueFrame(); oldest != nil && (now.Sub(oldest.planTime) > maxBacklogAge+t.config.Pool.ExtraTimeout || r.hasFrame && r.passedPictureID < t.video.firstPictureID-1) {
		r.stop(errBehind)
	}
}

// canDecode reports whether the pictures that shown needs have been sent, or still exist.
func (r *run) canDecode(shown *picture, firstPictureID int64) bool {
	return shown.keyframeID >= firstPictureID || r.hasFrame && (shown.id < r.nextPictureID || r.nextPictureID >= firstPictureID)
}

// sendFrame first sends the pictures that the frame needs. Those that the pacer has omitted by then cost no more than their decoding.
func (t *Transcoder) sendFrame(frame *plannedFrame, now time.Time) {
	r, shown := t.run, frame.picture
	next := &frameCommand{
		Index: frame.index, PictureID: shown.id, StartTime: frame.startTime, Duration: frame.duration, FollowsLoss: frame.followsLoss, Age: now.Sub(frame.planTime),
		FollowsSilence: frame.idleDuration > minSilenceDuration+t.config.Pool.ExtraTimeout,
	}
	if !r.hasFrame {
		r.hasFrame, r.nextPictureID, r.passedPictureID, next.Keyframes = true, shown.keyframeID, shown.keyframeID, new(t.keyframes)
	}
	for r.nextPictureID = max(r.nextPictureID, t.video.firstPictureID); r.nextPictureID <= shown.id; r.nextPictureID++ {
		encoded := t.video.pictures[r.nextPictureID-t.video.firstPictureID]
		if r.needsNextJob = encoded.isKeyframe && (!r.accepts(encoded.source) || t.needsRefit(encoded.source)); r.needsNextJob {
			return
		}
		if isHeld := !encoded.isOmitted && encoded.presentationTime >= shown.presentationTime; isHeld || encoded.isReference {
			needsReset := encoded.needsReset && (next.Keyframes == nil || encoded.id != shown.keyframeID) // A new decoder has no references.
			r.send(&command{Picture: &pictureCommand{encoded.id, encoded.presentationTime, encoded.isKeyframe, isHeld, needsReset}, data: encoded.data})
		}
	}
	r.nextFrameIndex = frame.index + 1
	r.send(&command{Frame: next})
}

// needsRefit reports whether the ladder has been too large for the source, or has lacked capacity, for refitDelay.
func (t *Transcoder) needsRefit(source *sourceFormat) bool {
	return (*source != t.run.Source || t.run.problem != "") && t.video.decodeTime-max(t.run.startTime, t.video.sourceChangeTime) >= refitDelay
}

// findDueFrame returns the first frame after maxHeldFrameCount others without a result, or nil. Since it was planned, the pipeline
// has had all that it needs for its next result.
func (t *Transcoder) findDueFrame() *plannedFrame {
	if position, _ := t.video.findFrame(t.run.resultIndex + 1); position+maxHeldFrameCount < len(t.video.frames) {
		return &t.video.frames[position+maxHeldFrameCount]
	}
	return nil
}

func (r *run) send(next *command) {
	select {
	case r.commands <- next:
	default:
		r.stop(errBehind)
	}
}

// execute returns when the pipeline has ended and every result has been handled.
func (r *run) execute(handleResult func(*result)) error {
	defer r.stop(nil)
	err := r.run(r.ctx, r.commands, handleResult)
	return cmp.Or(context.Cause(r.ctx), err)
}
