package player

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWaitForAFarEdgesPayloadIsNotTheLinks(t *testing.T) {
	const requestTime = time.Minute
	for _, test := range []struct{ upstreamDelay, wait, expectedLateness time.Duration }{
		{0, 300 * time.Millisecond, 300 * time.Millisecond},
		{175 * time.Millisecond, 300 * time.Millisecond, 0},
		{175 * time.Millisecond, time.Second, 300 * time.Millisecond},
	} {
		var s session
		s.clock.upstreamDelay, s.playlist = test.upstreamDelay, new(Playlist)
		transfer := &entry{requestTime: requestTime, hasHeaders: true, firstByteTime: requestTime + test.wait}
		sample := s.describeTransfer(requestTime+2*time.Second, transfer)
		assert.InDelta(t, test.expectedLateness.Seconds(), sample.FirstByteTime-sample.DueTime, 1e-6, "%+v", test)
	}
}
