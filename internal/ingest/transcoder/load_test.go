package transcoder

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheSheddersOmissionsCountAsDropped(t *testing.T) {
	for name, test := range map[string]struct {
		skipStartIndex, skipEndIndex int
		isDropped                    bool
	}{"no skip": {}, "earlier skip": {1, 10, false}, "this skip": {30, 60, true}, "this skip and a later one": {61, 99, true}} {
		synctest.Test(t, func(t *testing.T) {
			var host testHost
			host.addPictures(100, 0)
			subject := New(Config{})
			defer subject.Close()
			subject.history, subject.outputs = host.history, make(chan Output, 1)
			subject.history.skipStartTime, subject.history.skipEndTime = host.pictures[test.skipStartIndex].sourceTime, host.pictures[test.skipEndIndex].sourceTime
			outputs := newCollector(subject.startProcess(&placement{job: job{Rungs: make([]rung, 1)}}, host.format))
			outputs.addVideo(0, packet{time: host.pictures[29].time})
			<-subject.outputs
			time.Sleep(31 * nominalFrameDuration)
			outputs.addVideo(0, packet{time: host.pictures[60].time})
			output := <-subject.outputs
			assert.InDelta(t, 0.5, output.DroppedShare+output.UndecodableShare, 0.01, name)
			assert.Equal(t, test.isDropped, output.DroppedShare > 0, name)
			assert.Equal(t, !test.isDropped, output.UndecodableShare > 0, name)
		})
	}
}
