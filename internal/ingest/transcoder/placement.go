package transcoder

import (
	"context"
	"errors"
	"fmt"
)

// placement is a job that has capacity reserved for it.
type placement struct {
	job
	run runner
	// peerName is empty on this node.
	peerName string
	// problem says why the job lacks the ladder's highest rungs, if it does.
	problem string
}

// placeJob prefers this node, then any other, and then, if mayOmitRungs is set, the lowest rungs that fit on this node.
func (p *Pool) placeJob(ctx context.Context, work job, reserved *reservation, mayOmitRungs bool) (*placement, error) {
	if err := work.validate(); err != nil {
		return nil, err
	}
	run, localError := p.newLocalRunner(&work, reserved)
	if localError == nil || errors.Is(localError, errChannelBusy) {
		return &placement{job: work, run: run}, localError
	}
	if placed := p.placeOnPeer(ctx, work); placed != nil {
		p.release(reserved)
		return placed, nil
	}
	for mayOmitRungs && len(work.Rungs) > 1 {
		work.Rungs = work.Rungs[:len(work.Rungs)-1]
		if run, err := p.newLocalRunner(&work, reserved); err == nil {
			return &placement{job: work, run: run, problem: fmt.Sprintf("the ladder ends at %dp: %v", work.topRung().shortSide(), localError)}, nil
		}
	}
	return nil, localError
}

// placeOnPeer returns nil if no other node takes the job in time.
func (p *Pool) placeOnPeer(ctx context.Context, work job) *placement {
	if p.ListPeers == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for _, peer := range p.ListPeers(work.Channel) {
		if run, err := p.newRemoteRunner(ctx, &work, peer.PeerAddress); err == nil {
			return &placement{job: work, run: run, peerName: peer.Name}
		}
	}
	return nil
}
