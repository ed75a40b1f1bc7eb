package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnswerToAnEarlierProcessDoesNotKeepADeadMember(t *testing.T) {
	t.Parallel()
	c, name := startLargeCluster(t, 6, 1), buildRequest(0).Channel
	c.runFor(time.Second)
	member := c.nodes[c.states[name].Members[1].Name]
	c.node(0).Receive(&Message{Type: TypePong, Sender: member.self, Probe: Probe{SentAt: c.node(0).readClock() + time.Hour}})
	c.runFor(pingInterval)
	member.isDown = true
	c.runFor(2 * suspicionTimeout)
	require.Equal(t, HealthFailed, c.node(0).channel(name).writer.assessMember(member.self))
}
