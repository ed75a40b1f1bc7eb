package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// captionTimeout bounds the wait for etcd to have a caption. It covers two writes between continents.
const captionTimeout = time.Second

// captionTracker follows the captions of a writer's committed records, which etcd keeps for a new timeline.
type captionTracker struct {
	// position is that of the last committed record, and captions are that record's.
	position media.Position
	captions []media.Caption
	// starts has those of captions that have started, with the text that a record drops after their end.
	starts  []media.CaptionStart
	waiters []captionWaiter
}

type captionWaiter struct {
	caption  media.Caption
	deadline time.Duration
	done     func(isRecorded bool)
}

// observeCommit takes the last committed record, which may be nil.
func (t *captionTracker) observeCommit(header *media.Header) {
	if header == nil {
		return
	}
	t.position, t.captions = header.Position, header.Captions
	t.starts = slices.DeleteFunc(t.starts, func(start media.CaptionStart) bool {
		return !slices.ContainsFunc(t.captions, start.Caption.IsSameCaption)
	})
	for _, caption := range t.captions {
		isKnown := func(start media.CaptionStart) bool { return start.Caption.IsSameCaption(caption) }
		if caption.HasStarted && caption.Text != "" && !slices.ContainsFunc(t.starts, isKnown) {
			t.starts = append(t.starts, media.CaptionStart{Position: header.Position, Caption: caption})
		}
	}
}

// hasCaption reports whether Captions has the caption, and its start if it has started.
func (b Broadcast) hasCaption(caption media.Caption) bool {
	index := slices.IndexFunc(b.Captions, caption.IsSameCaption)
	return index >= 0 && (!caption.HasStarted || b.Captions[index].HasStarted)
}

// isRecorded reports whether state needs no write for the captions. The removal of one causes none.
func (t *captionTracker) isRecorded(state State) bool {
	return !slices.ContainsFunc(t.captions, func(caption media.Caption) bool { return !state.hasCaption(caption) })
}

// recordCaptions returns the state with the captions of the last committed record.
func (t *captionTracker) recordCaptions(state State) State {
	if t.position == (media.Position{}) {
		return state
	}
	for _, start := range t.starts {
		if !state.hasCaption(start.Caption) {
			state.unqueuedCaptions = append(state.unqueuedCaptions, start)
		}
	}
	return state.changeBroadcast(captionsCommitted{t.position, t.captions})
}

// AwaitCaption calls done once etcd has a committed caption, or with false if etcd is unavailable or captionTimeout has passed. It may
// not call it if the writer stops.
func (w *Writer) AwaitCaption(caption media.Caption, done func(isRecorded bool)) {
	w.captions.waiters = append(w.captions.waiters, captionWaiter{caption, w.node.readClock() + captionTimeout, done})
	w.answerCaptionWaiters()
}

func (w *Writer) answerCaptionWaiters() {
	w.captions.waiters = slices.DeleteFunc(w.captions.waiters, func(waiter captionWaiter) bool {
		isRecorded := slices.ContainsFunc(w.channel.state.Captions, waiter.caption.IsSameCaption)
		isDue := isRecorded || !w.node.areStatesFresh() || w.node.readClock() >= waiter.deadline
		if isDue {
			waiter.done(isRecorded)
		}
		return isDue
	})
}
