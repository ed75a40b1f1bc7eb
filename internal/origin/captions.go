package origin

import (
	"errors"
	"fmt"

	"vaselka/internal/origin/packager"
)

// A caption is a write to etcd, and adds to the parts of every viewer.
const (
	captionsPerSecond = 5
	captionBurst      = 32
)

// runCaptionRequest waits until the record that decides the request is committed, which also proves that this origin is the writer. It then
// waits for etcd, from which a new timeline inherits the caption, unless that is unavailable.
func (b *broadcast) runCaptionRequest(request CueRequest) (CueAnswer, error) {
	var result *packager.CaptionResult
	submit := func() (err error) {
		switch err := b.checkAddressee(request); {
		case err != nil:
			return err
		case b.isSuspended:
			return errors.New(errSuspended.Message) // No record would decide the request.
		case !b.packager.HasCaption(request.Caption.ID) && !b.cueLimiters.captions.AllowN(b.time(), 1):
			return fmt.Errorf("%w: the limit is %d per second, in bursts of %d", packager.ErrTooManyCaptions, captionsPerSecond, captionBurst)
		}
		result, err = b.packager.AddCaption(*request.Caption)
		return err
	}
	if err := b.callAndWait(submit, func() bool { return result.IsDecided && b.isCommitted(result.Position) }); err != nil {
		return CueAnswer{}, err
	}
	// A writer without etcd may be in a region that is about to be fenced.
	isPending := result.Err == nil && !b.writer.WaitForCaption(result.Accepted.Caption)
	if isPending {
		if err := b.confirmWriter(); err != nil {
			return CueAnswer{}, err
		}
	}
	return CueAnswer{Caption: &result.Accepted, IsCaptionPending: isPending, BroadcastID: b.getBroadcastID()}, result.Err
}
