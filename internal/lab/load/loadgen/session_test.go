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
	inputStart time.Time
	readCount  int
}

func (c *queuedConn) FindQueuedInput() (time.Time, bool) { return c.inputStart, c.readCount == 0 }
func (c *queuedConn) HandleQueuedInput()                 { c.readCount++ }

func TestTimerRunsTheModelOnTimeAndReadsOnlyInputThatHasWaitedLong(t *testing.T) {
	const inputTime = 10 * time.Millisecond
	for actionTime, expectedReadCount := range map[time.Duration]int{inputTime + maxInputWait - 1: 0, inputTime + maxInputWait: 1} {
		w := &worker{config: &Config{Scenario: scenario.NewDefault(), StartTime: time.Unix(1000, 0)}, result: NewResult(), now: actionTime}
		conn := &queuedConn{inputStart: w.config.StartTime.Add(inputTime)}
		s := &session{worker: w, runsAhead: true, actionTime: actionTime, transport: transport{connections: []*connection{{conn: conn}}}}
		var err error
		s.Viewer, err = viewer.New(&s.scheduler, viewer.Config{Player: player.Config{URL: "http://edge/live/a/index.m3u8"}}, &s.transport, w.result.Viewers)
		require.NoError(t, err)
		s.wakeTimer = w.scheduler.NewTimer(s.wake)
		s.wakeTimer.Set(actionTime)
		w.scheduler.RunUntil(actionTime)
		require.Equal(t, expectedReadCount, conn.readCount)
		require.Equal(t, actionTime, s.scheduler.Now(), "the model's time")
	}
}
