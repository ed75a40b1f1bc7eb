package native_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

func TestPublisherHoldsOnlyTheFramesThatCannotCompleteAPart(t *testing.T) {
	const interval = 10 * time.Millisecond
	partDuration := media.DurationToTicks(media.PartTarget)
	for name, test := range map[string]struct {
		holdDuration int64
		indexes      []int
		expectedAges []time.Duration
	}{
		"whole part":     {partDuration, []int{0, 1, 2, 3, 4, 5, 6}, []time.Duration{5 * interval, 4 * interval, 3 * interval, 2 * interval, interval, 0, 0}},
		"short part":     {partDuration / 3, []int{0, 1, 2}, []time.Duration{interval, 0, 0}},
		"stalled source": {partDuration, []int{0, 1}, []time.Duration{native.MaxHoldDuration, native.MaxHoldDuration - interval}},
		"timestamp jump": {partDuration, []int{0, 100, 2}, []time.Duration{interval, 0, 0}},
		"no permission":  {0, []int{0, 1}, []time.Duration{0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				origin := startOrigin(t)
				publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{origin.address}})
				conn := origin.accept(native.Acceptance{})
				conn.Acknowledge(native.Acknowledgement{HoldDuration: test.holdDuration})
				for _, index := range test.indexes {
					time.Sleep(interval)
					writeFrames(t, publisher, index)
				}
				for index, expected := range test.expectedAges {
					require.Equal(t, expected, receiveInput(t, conn).Age, "batch %d", index)
				}
			})
		})
	}
}

func TestPublisherHoldsTheFramesOfAWatchedChannelOnlyOnAFastLink(t *testing.T) {
	for _, test := range []struct{ linkDelay, commitDelay, expectedAge time.Duration }{
		{time.Millisecond, 0, native.MaxHoldDuration},
		{time.Millisecond, 40 * time.Millisecond, native.MaxHoldDuration},
		{20 * time.Millisecond, 0, 0},
		{20 * time.Millisecond, 40 * time.Millisecond, 0},
	} {
		memnet.RunTest(t, func(t *testing.T) {
			origin := startOrigin(t)
			publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{origin.address}})
			conn := origin.accept(native.Acceptance{})
			writeFrames(t, publisher, 0)
			endTime := int64(receiveInput(t, conn).Frames[0].Duration)
			time.Sleep(test.linkDelay + test.commitDelay)
			conn.Acknowledge(native.Acknowledgement{NextEntry: 1, EndTime: endTime, HoldDuration: 6 * endTime, IsUrgent: true, CommitDelay: test.commitDelay})
			time.Sleep(time.Millisecond)
			writeFrames(t, publisher, 1)
			require.Equal(t, test.expectedAge, receiveInput(t, conn).Age, "%+v", test)
		})
	}
}
