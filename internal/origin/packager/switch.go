package packager

import "time"

// GetPublishedTime returns the capture time, on this node's clock, that the first frame of another encoder must not precede. It
// includes the frames that StartSession would flush.
func (p *Packager) GetPublishedTime() time.Time {
	if p.session != nil && p.session.isAnchored() {
		return selectLaterTime(p.publishedTime, p.session.captureTime)
	}
	return p.publishedTime
}
