//go:build linux && !portable

package eventloop

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEventThatADeferredReadHasServedDoesNotAgeLaterInput(t *testing.T) {
	loop, handler := newManualLoop(t), newRecordingHandler()
	conn, peer := adoptSocketPair(t, loop, time.Now(), nil, handler)
	loop.runFirstEvent()
	conn.remainingSetupEventCount = 0
	sendAndPoll := func(text string) {
		_, err := unix.Write(peer, []byte(text))
		require.NoError(t, err)
		_, err = loop.poll()
		require.NoError(t, err)
	}

	conn.lastBurst = loop.burstNumber
	sendAndPoll("a")
	conn.lastBurst = 0
	secondPollStart := time.Now()
	sendAndPoll("b")
	loop.runDeferredRead()
	require.Equal(t, "ab", string(handler.received))
	conn.lastBurst = loop.burstNumber
	loop.runEvent()
	sendAndPoll("c")
	loop.runTasks()
	require.Equal(t, "abc", string(handler.received))
	require.False(t, loop.EarliestArrival().Before(secondPollStart))
}

func TestCrowdOfNewConnectionsGetsAnEighthOfALateBurst(t *testing.T) {
	loop := newManualLoop(t)
	crowdArrival := loop.Now().Add(-time.Second)
	loop.listeners = []*Listener{{backlogStart: crowdArrival}}
	defer func() { loop.listeners = nil }()
	loop.firstEvents.push(queuedConn{start: crowdArrival})
	loop.scheduledWrites.push(queuedConn{start: loop.Now().Add(-DefaultBudget / 2)})
	// Each task is charged one slice, so that the result does not depend on the machine.
	countWrites := func(taskCount int) (writeCount int) {
		for range taskCount {
			class, _ := loop.selectTask()
			if loop.chargeClass(class, workSlice); class == classBurst {
				writeCount++
			} else {
				loop.chargeSetup(workSlice)
			}
		}
		return writeCount
	}
	require.InDelta(t, 60, countWrites(660), 2, "the viewers of a lost zone use the setup credit")
	require.InDelta(t, 700, countWrites(800), 2)
}

func TestHandshakesGetAnEighthOfAStarvedLoopsLateBurst(t *testing.T) {
	loop := newManualLoop(t)
	loop.SetBudget(StarvedBudget / 2)
	loop.handshakes.push(queuedConn{start: loop.Now()})
	loop.scheduledWrites.push(queuedConn{start: loop.Now().Add(-DefaultBudget / 2)})
	writeCount := 0
	for range 800 {
		if class, _ := loop.selectTask(); class == classBurst {
			loop.chargeClass(class, workSlice)
			writeCount++
		} else {
			loop.chargeClass(class, workSlice/100) // The computation is on another thread.
			loop.chargeHandshakeStep(workSlice)
		}
	}
	require.InDelta(t, 700, writeCount, 3)
}

func TestLongQueueStartsItsNewestHandshake(t *testing.T) {
	for waitTime, expectedIndex := range map[time.Duration]int{maxHandshakeWait / 2: 1, maxHandshakeWait: 0} {
		loop := newManualLoop(t)
		oldest, _ := adoptSocketPair(t, loop, loop.Now().Add(-waitTime), new(tls.Config), newRecordingHandler())
		newest, _ := adoptSocketPair(t, loop, loop.Now(), new(tls.Config), newRecordingHandler())
		loop.runFirstEvent()
		loop.runFirstEvent()
		loop.runHandshake()
		require.Same(t, []*Conn{oldest, newest}[expectedIndex], loop.handshakes.peek().conn)
	}
}

func TestHandshakeThatWaitedTooLongIsReset(t *testing.T) {
	loop, expired, recent := newManualLoop(t), newRecordingHandler(), newRecordingHandler()
	adoptSocketPair(t, loop, loop.Now().Add(-maxHandshakeWait-time.Millisecond), new(tls.Config), expired)
	adoptSocketPair(t, loop, loop.Now().Add(-maxHandshakeWait), new(tls.Config), recent)
	for loop.hasQueuedWork() {
		loop.runTasks()
	}
	require.ErrorIs(t, <-expired.closed, ErrHandshakeBacklog)
	require.Empty(t, recent.closed)
}

func TestOldBacklogIsAcceptedFirstAndDoesNotAgeLaterConnections(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	descriptor, err := DetachSocket(socket)
	require.NoError(t, err)
	loop := newManualLoop(t)
	var arrival time.Time
	listener, err := loop.Listen(descriptor, func(accepted Socket, _ error) {
		arrival = accepted.EarliestArrival
		unix.Close(accepted.Descriptor)
	})
	require.NoError(t, err)
	start := time.Now()
	client, err := net.Dial("tcp", socket.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	_, err = loop.poll()
	require.NoError(t, err)

	// A request is due, and the listener's queue has not been empty for longer than that.
	adoptSocketPair(t, loop, start.Add(-time.Minute), nil, newRecordingHandler())
	listener.backlogStart = start.Add(-time.Hour)
	_, runTask := loop.selectTask()
	runTask(loop)
	require.WithinRange(t, arrival, start.Add(-time.Minute), loop.Now())
}

func TestRequestThatWaitedForAcceptOvertakesYoungerInput(t *testing.T) {
	loop, established, accepted := newManualLoop(t), newRecordingHandler(), newRecordingHandler()
	conn, peer := adoptSocketPair(t, loop, time.Now(), nil, established)
	loop.runFirstEvent()
	conn.remainingSetupEventCount = 0
	_, err := unix.Write(peer, []byte("young"))
	require.NoError(t, err)
	_, err = loop.poll()
	require.NoError(t, err)
	_, peer = adoptSocketPair(t, loop, time.Now().Add(-time.Hour), nil, accepted)
	_, err = unix.Write(peer, []byte("old"))
	require.NoError(t, err)
	_, runTask := loop.selectTask()
	runTask(loop)
	require.Equal(t, "old", string(established.received)+string(accepted.received))
}

// newManualLoop returns a loop whose steps the test runs.
func newManualLoop(t *testing.T) *Loop {
	loop, err := New()
	require.NoError(t, err)
	t.Cleanup(loop.release)
	return loop
}

func adoptSocketPair(t *testing.T, loop *Loop, arrival time.Time, config *tls.Config, handler Handler) (conn *Conn, peer int) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(sockets[1]) })
	conn = new(Conn)
	require.NoError(t, loop.Adopt(conn, Socket{sockets[0], arrival}, config, handler))
	return conn, sockets[1]
}

// turnRecorder records a handler's calls, and whether each was ahead of the queue.
type turnRecorder struct {
	*recordingHandler
	name  string
	calls *[]string
}

func (r turnRecorder) recordCall(kind string) {
	if r.conn.loop.IsAheadOfQueue() {
		kind += " ahead"
	}
	*r.calls = append(*r.calls, r.name+" "+kind)
}

func (r turnRecorder) HandleWritable() { r.recordCall("write") }

func (r turnRecorder) HandleData(data []byte) int {
	r.recordCall("read")
	return len(data)
}

// openRecordedConn returns an established connection, and a function that makes input wait in its socket.
func openRecordedConn(t *testing.T, loop *Loop, name string, calls *[]string) (conn *Conn, sendInput func()) {
	conn, peer := adoptSocketPair(t, loop, loop.Now(), nil, turnRecorder{newRecordingHandler(), name, calls})
	loop.runFirstEvent()
	conn.remainingSetupEventCount = 0
	return conn, func() {
		_, err := unix.Write(peer, []byte("request"))
		require.NoError(t, err)
		conn.hasUnreadInput = true
	}
}

func runAllTasks(loop *Loop) {
	for loop.hasQueuedWork() {
		loop.runTasks()
	}
}

func TestDeferredReadWaitsOnlyForEarlierWrites(t *testing.T) {
	loop, calls := newManualLoop(t), new([]string)
	earlier, _ := openRecordedConn(t, loop, "earlier", calls)
	reader, sendInput := openRecordedConn(t, loop, "reader", calls)
	later, _ := openRecordedConn(t, loop, "later", calls)
	earlier.ScheduleWrite()
	sendInput()
	loop.deferRead(reader, loop.now.Add(time.Millisecond))
	loop.now = loop.now.Add(2 * time.Millisecond)
	later.ScheduleWrite()
	runAllTasks(loop)
	require.Equal(t, []string{"earlier write", "reader read", "later write"}, *calls)
}

func TestQueuedInputSharesTheScheduledWrite(t *testing.T) {
	loop, calls := newManualLoop(t), new([]string)
	conn, sendInput := openRecordedConn(t, loop, "viewer", calls)
	conn.ScheduleWrite()
	sendInput()
	loop.deferRead(conn, loop.now)
	runAllTasks(loop)
	require.Equal(t, []string{"viewer read ahead", "viewer write"}, *calls)
}

func TestCanceledWriteLosesItsPosition(t *testing.T) {
	loop, calls := newManualLoop(t), new([]string)
	served, _ := openRecordedConn(t, loop, "served", calls)
	waiting, _ := openRecordedConn(t, loop, "waiting", calls)
	served.ScheduleWrite()
	waiting.ScheduleWrite()
	served.CancelScheduledWrite()
	loop.now = loop.now.Add(time.Millisecond)
	served.ScheduleWrite()
	loop.runScheduledWrite()
	require.True(t, loop.isReadDeferrable(served), "it has had its turn in this burst")
	runAllTasks(loop)
	require.Equal(t, []string{"waiting write", "served write"}, *calls)
}

// A write with each due read would shorten the rounds of an overloaded loop, which needs long ones to serve all viewers.
func TestDueReadLeavesTheWriteToTheQueue(t *testing.T) {
	loop, calls := newManualLoop(t), new([]string)
	conn, sendInput := openRecordedConn(t, loop, "viewer", calls)
	sendInput()
	loop.deferRead(conn, loop.now.Add(-DefaultBudget/2))
	runAllTasks(loop)
	require.Equal(t, []string{"viewer read ahead"}, *calls)
}

func TestOpenConnectionsRequestIsDueAfterTheSetupCreditEnds(t *testing.T) {
	loop, calls := newManualLoop(t), new([]string)
	joined, sendInput := openRecordedConn(t, loop, "joined", calls)
	playing, _ := openRecordedConn(t, loop, "playing", calls)
	adoptSocketPair(t, loop, loop.now.Add(-time.Second), nil, newRecordingHandler())
	joined.remainingSetupEventCount = setupEventCount
	sendInput()
	loop.addConditions(joined, conditionReadable, loop.now)
	playing.ScheduleWrite()
	loop.now = loop.now.Add(DefaultBudget / 2)
	loop.chargeSetup(2 * maxSetupCredit)
	require.Equal(t, classThrottled, loop.selectSetupClass())

	class, runTask := loop.selectTask()
	require.Equal(t, classDue, class)
	runTask(loop)
	require.Equal(t, []string{"joined read"}, *calls)
	require.Nil(t, loop.selectDueTask(), "the older new connection must not be due")
}
