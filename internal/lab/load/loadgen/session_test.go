package loadgen

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/lab/load/viewer"
	"vaselka/player"
)

// queuedConn has input that waits for its turn until HandleQueuedInput.
type queuedConn struct {
	httpclient.Conn
	inputStart            time.Time
	readCount, flushCount int
}

func (c *queuedConn) FindQueuedInput() (time.Time, bool) { return c.inputStart, c.readCount == 0 }
func (c *queuedConn) HandleQueuedInput()                 { c.readCount++ }
func (c *queuedConn) Flush()                             { c.flushCount++ }

func TestTimerLeavesAViewerToItsQueuedInputForABoundedTime(t *testing.T) {
	const inputTime, actionTime, flushTime = 10 * time.Millisecond, 30 * time.Millisecond, 50 * time.Millisecond
	w := &worker{config: &Config{Scenario: scenario.NewDefault(), StartTime: time.Unix(1000, 0)}, result: NewResult()}
	conn := &queuedConn{inputStart: w.config.StartTime.Add(inputTime)}
	s := &session{worker: w, runsAhead: true, actionTime: actionTime, transport: transport{connections: []*connection{{conn: conn}}}}
	var err error
	s.Viewer, err = viewer.New(&s.scheduler, viewer.Config{Player: player.Config{URL: "http://edge/live/a/index.m3u8"}}, &s.transport, w.result.Viewers)
	require.NoError(t, err)
	s.lookahead.queue(conn, flushTime)
	s.wakeTimer = w.scheduler.NewTimer(s.wake)
	s.wakeTimer.Set(actionTime)
	runUntil := func(now time.Duration) {
		w.now = now
		w.scheduler.RunUntil(now)
	}

	runUntil(actionTime)
	require.Zero(t, conn.flushCount, "the request is not due")
	runUntil(flushTime)
	require.Equal(t, 1, conn.flushCount)
	runUntil(inputTime + maxInputWait - 1)
	require.Zero(t, conn.readCount)
	require.Zero(t, s.scheduler.Now(), "the model has run past its input")
	runUntil(inputTime + maxInputWait)
	require.Equal(t, 1, conn.readCount)
	require.Equal(t, w.now, s.scheduler.Now())
}
