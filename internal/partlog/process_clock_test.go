package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritersProcessClockIsIndependentOfWallClocks(t *testing.T) {
	t.Parallel()
	c, request := startLargeCluster(t, 3, 1), buildRequest(0)
	c.runFor(time.Second)
	writer, successor := c.node(0), c.node(1)
	expected := writer.readZeroTime().Add(-time.Hour)
	writer.wallOffset, writer.isDown, successor.wallOffset = time.Minute, true, -time.Hour
	c.runFor(suspicionTimeout)
	require.NoError(t, successor.acquire(request))
	require.WithinDuration(t, expected, successor.channel(request.Channel).writer.ProcessClocks[writer.self.BootID].ZeroTime, 10*time.Millisecond)
}

func TestArbiterPassesOnTheClockOfALostRegionsWriter(t *testing.T) {
	const writerOffset, oneWayDelay = time.Hour, 100 * time.Millisecond
	environment, writer := new(manualEnvironment), Member{Name: "lost", BootID: 77}
	arbiter, successor := buildRegionalNode(environment), buildRegionalNode(environment)
	for _, queueDelay := range []time.Duration{0, 5 * time.Second} {
		arbiter.observeClocks(&Message{Type: TypeRegionLeaseRequest, Sender: writer, Probe: Probe{SentAt: arbiter.readClock() + writerOffset - queueDelay}})
	}
	for _, replyDelay := range []time.Duration{5 * time.Second, oneWayDelay} {
		require.NotContains(t, successor.processClocks, writer.BootID, "a late reply proves nothing")
		request, response := &Message{Members: []Member{writer}, Probe: Probe{SentAt: successor.readClock()}}, &Message{Type: TypeFenceReply}
		environment.uptime += oneWayDelay
		arbiter.addMemberClock(request, response)
		environment.uptime += replyDelay
		fields, _ := response.Marshal()
		received, err := UnmarshalMessage(TypeFenceReply, fields)
		require.NoError(t, err)
		successor.observeClocks(received)
	}
	require.Equal(t, writerOffset, successor.processClocks[writer.BootID].offset)
}
