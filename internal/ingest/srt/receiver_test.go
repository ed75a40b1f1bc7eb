package srt

import (
	"fmt"
	"testing"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"
)

// firstSequence makes the numbers wrap after packet 2.
const firstSequence = int64(packet.MAX_SEQUENCENUMBER) - 2

// receiverTest numbers packets from 0, and counts time in milliseconds.
type receiverTest struct{ receiver }

func newReceiverTest() *receiverTest {
	return &receiverTest{receiver{nextSequence: firstSequence}}
}

// receive returns the packets that become ready, each after "!" if it follows a loss.
func (r *receiverTest) receive(now int64, indexes ...int64) (ready string) {
	for _, index := range indexes {
		r.addPacket(wrapSequence(firstSequence+index), 0, fmt.Append(nil, index), time.UnixMilli(now+500))
	}
	for {
		payload, followsLoss, isReady := r.takePacket(time.UnixMilli(now))
		if !isReady {
			return ready
		}
		ready += map[bool]string{true: "!"}[followsLoss] + string(payload)
	}
}

func (r *receiverTest) request(now int64) []circular.Number {
	return r.listRequests(time.UnixMilli(now), 100*time.Millisecond)
}

func TestReceiverWaitsOnlyForMissingPackets(t *testing.T) {
	r := newReceiverTest()
	require.Equal(t, "01", r.receive(0, 0, 1, 1))
	require.Empty(t, r.receive(10, 5, 6))
	require.Equal(t, []circular.Number{wrapSequence(firstSequence + 2), wrapSequence(firstSequence + 4)}, r.request(10))
	require.Empty(t, r.request(109))
	require.Equal(t, "2", r.receive(110, 2, 4))
	require.Equal(t, []circular.Number{wrapSequence(firstSequence + 3), wrapSequence(firstSequence + 3)}, r.request(110))
	require.Empty(t, r.receive(509))
	require.Equal(t, "!456", r.receive(510))
	require.Equal(t, "7", r.receive(520, 3, 7))
}

func TestReceiverSkipsWhatTheSenderDropped(t *testing.T) {
	r := newReceiverTest()
	require.Equal(t, "0", r.receive(0, 0, 5))
	r.dropPackets(wrapSequence(firstSequence + 3))
	require.Equal(t, []circular.Number{wrapSequence(firstSequence + 4), wrapSequence(firstSequence + 4)}, r.request(0))
	require.Equal(t, "!45", r.receive(1, 4))
}

func TestReceiverHoldsAtMostItsWindow(t *testing.T) {
	r := newReceiverTest()
	for index := range int64(3 * windowSize) {
		r.receive(0, 2*index+1)
		require.Less(t, len(r.queue), windowSize)
	}
}
