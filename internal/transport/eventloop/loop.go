// Package eventloop runs many non-blocking TCP and TLS connections on one goroutine.
//
// A Loop owns its connections, timers and buffers, so handlers need no locks and an idle connection holds no
// buffer. Only Post and Stop may be called from other goroutines, and no callback may block. A busy loop never
// yields its processor, so GOMAXPROCS should exceed the number of loops.
package eventloop

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// scheduleTaskCount bounds the tasks between two runs of a Schedule.
	scheduleTaskCount = 64
	// defaultReadSize suits a client, whose input is mostly bodies.
	defaultReadSize = 256 << 10
	// An idle loop lets frequent events accumulate for a time that grows with its connections. In a virtual machine,
	// waking a thread costs more than serving a request, and a sleeping thread is not woken by each sender.
	coalescingDelayPerConn = 4 * time.Microsecond
	maxCoalescingDelay     = 2 * time.Millisecond
)

// ErrStopped is passed to HandleClose for the connections that are open when their loop stops.
var ErrStopped = errors.New("event loop stopped")

// epoch is the origin of the times that are stored in atomic integers.
var epoch = time.Now()

// Loop is one event loop.
type Loop struct {
	poller *poller
	// connections is indexed by file descriptor.
	connections     []*Conn
	connectionCount int
	listeners       []*Listener
	timers          timerHeap
	schedule        Schedule
	taskLimit       int
	// readSize is the most that one connection reads before the next one has its turn.
	readSize int

	scheduler

	now time.Time
	// lastPoll is the start of the last poll that was not interrupted.
	lastPoll        time.Time
	earliestArrival time.Time
	latestArrival   time.Time
	eventTime       time.Time
	spareDuration   time.Duration
	setupDuration   time.Duration
	// hasFrequentEvents reports that events were less than the coalescing delay apart when the loop was last idle.
	hasFrequentEvents bool

	// These buffers are shared by all connections, which keeps them in the processor's cache.
	input, encryptedInput, encryptedOutput []byte
	writer                                 vectorWriter

	mutex       sync.Mutex
	postedTasks []func()
	isStopping  bool
	spareTasks  []func()
	// wakeMutex keeps the poller open during a wake-up. That system call often makes the kernel deschedule its caller,
	// so the running loop must not need a lock that is held during it.
	wakeMutex  sync.RWMutex
	isReleased bool
	// wakeTime is that of the last wake-up, since epoch.
	wakeTime atomic.Int64
}

// New returns a loop that does nothing until Run is called.
func New() (*Loop, error) {
	reserveDescriptors()
	poller, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create poller: %w", err)
	}
	now := time.Now()
	return &Loop{
		poller: poller, taskLimit: math.MaxInt, readSize: defaultReadSize,
		scheduler: scheduler{burstNumber: 1, budget: DefaultBudget, handshakeWaitLimit: maxHandshakeWait},
		now:       now, lastPoll: now, earliestArrival: now,
	}, nil
}

// Schedule is a source of timed work besides the loop's own timers.
type Schedule interface {
	// RunUntil is called after each poll, before any event is handled.
	RunUntil(now time.Time)
	// Timeout returns the time from now until the next work is due.
	Timeout(now time.Time) time.Duration
}

// SetSchedule must be called before Run. Handlers may then rely on the schedule having reached Now.
func (l *Loop) SetSchedule(schedule Schedule) {
	l.schedule, l.taskLimit = schedule, scheduleTaskCount
}

// SetReadSize bounds the bytes that one connection reads in one turn. It must be called before Run.
func (l *Loop) SetReadSize(size int) { l.readSize = size }

// Now returns the time at which the current iteration's poll returned.
func (l *Loop) Now() time.Time { return l.now }

// EarliestArrival returns a lower bound of the time at which the data being handled reached the kernel. A
// deadline that counts from it includes the time for which the loop was busy or the process was paused.
func (l *Loop) EarliestArrival() time.Time { return l.earliestArrival }

// SpareDuration returns the total time spent waiting for events. It excludes the time spent waiting for a core.
func (l *Loop) SpareDuration() time.Duration { return l.spareDuration }

// SetupDuration returns the total time that the loop has spent on opening and closing connections.
func (l *Loop) SetupDuration() time.Duration { return l.setupDuration }

// IsSetupTask reports that the time of the running task counts towards SetupDuration.
func (l *Loop) IsSetupTask() bool { return l.isSetupTask }

// PostSetup is Post for a task that counts towards SetupDuration.
func (l *Loop) PostSetup(task func()) bool {
	return l.Post(func() {
		start := time.Now()
		l.isSetupTask = true
		task()
		l.isSetupTask = false
		l.chargeSetup(time.Since(start))
	})
}

// Post runs task on the loop, after the tasks posted earlier. It returns false if the loop has been stopped.
// Callers bound the number of tasks that they have outstanding.
func (l *Loop) Post(task func()) bool {
	l.mutex.Lock()
	isAccepted, isFirst := !l.isStopping, len(l.postedTasks) == 0
	if isAccepted {
		l.postedTasks = append(l.postedTasks, task)
	}
	l.mutex.Unlock()
	if isAccepted && isFirst {
		l.wake()
	}
	return isAccepted
}

// Stop makes Run finish the posted tasks, close every connection and return.
func (l *Loop) Stop() {
	l.mutex.Lock()
	l.isStopping = true
	l.mutex.Unlock()
	l.wake()
}

func (l *Loop) wake() {
	l.wakeMutex.RLock()
	defer l.wakeMutex.RUnlock()
	if !l.isReleased {
		l.wakeTime.Store(int64(time.Since(epoch)))
		l.poller.wake()
	}
}

// Run handles events until Stop is called. It must be called exactly once.
func (l *Loop) Run() error {
	defer l.release()
	for {
		isWoken, err := l.poll()
		if err != nil {
			return fmt.Errorf("poll: %w", err)
		}
		if isWoken && !l.runPostedTasks() {
			return nil
		}
		l.runTimers()
		l.runTasks()
	}
}

// poll moves all events from the kernel to the queues, which bounds their arrival however long they then wait.
func (l *Loop) poll() (isWoken bool, err error) {
	start := time.Now()
	timeout := l.pollTimeout(start)
	coalescingDelay := min(time.Duration(l.connectionCount)*coalescingDelayPerConn, maxCoalescingDelay)
	isCoalescing := timeout > 0 && l.hasFrequentEvents
	var result pollResult
	if isCoalescing {
		timeout = min(timeout, coalescingDelay)
		sleep(timeout)
		result, err = l.poller.wait(0)
	} else {
		timeout = time.Duration(roundUpToMilliseconds(timeout)) * time.Millisecond // The whole wait is spare time.
		result, err = l.poller.wait(timeout)
	}
	if err != nil {
		return false, err
	}
	l.now = time.Now()
	if waitTime := l.now.Sub(start); timeout > 0 || isCoalescing {
		// The time from the end of the timeout and its slack, or from a wake-up, was spent waiting for a core.
		timeout += timerSlack
		if result.isWoken && !isCoalescing {
			timeout = min(timeout, max(time.Duration(l.wakeTime.Load())-start.Sub(epoch), 0))
		}
		l.spareDuration += min(waitTime, timeout)
		l.hasFrequentEvents = len(result.events) > 0 && (isCoalescing || waitTime < coalescingDelay)
	}
	// Data that had arrived when the last poll began was reported by that poll.
	for _, event := range result.events {
		l.queueEvent(event, l.lastPoll)
	}
	if !result.isInterrupted {
		l.lastPoll = start
	}
	if l.schedule != nil {
		l.schedule.RunUntil(l.now)
	}
	return result.isWoken, nil
}

func (l *Loop) queueEvent(event event, earliestArrival time.Time) {
	for _, listener := range l.listeners {
		if listener.descriptor == event.descriptor {
			if listener.backlogStart.IsZero() {
				listener.backlogStart = earliestArrival
			}
			return
		}
	}
	conn := l.connections[event.descriptor]
	if event.conditions == conditionReadable && l.isReadDeferrable(conn) {
		l.deferRead(conn, earliestArrival)
	} else {
		l.addConditions(conn, event.conditions, earliestArrival)
	}
	conn.lastEventTime = l.now
	conn.hasInputEnded = conn.hasInputEnded || event.conditions&(conditionInputEnded|conditionFailed) != 0
	if event.conditions&(conditionReadable|conditionFailed) != 0 && !conn.hasUnreadInput {
		conn.hasUnreadInput, conn.inputStart = true, earliestArrival
	}
}

func (l *Loop) pollTimeout(now time.Time) time.Duration {
	if l.hasQueuedWork() {
		return 0
	}
	timeout := l.budget / 4 // Input must not be due on arrival, which counts from the start of the previous poll.
	if len(l.timers) > 0 {
		timeout = min(timeout, l.timers[0].deadline.Sub(now))
	}
	if l.scheduledWrites.len() > 0 || l.window.isFull {
		timeout = min(timeout, l.calculateWriteDelay(now))
	}
	if l.schedule != nil {
		timeout = min(timeout, l.schedule.Timeout(now))
	}
	return max(timeout, 0)
}

// runPostedTasks returns false if the loop must stop.
func (l *Loop) runPostedTasks() bool {
	l.mutex.Lock()
	tasks, isStopping := l.postedTasks, l.isStopping
	l.postedTasks = l.spareTasks
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	l.spareTasks = tasks[:0]
	return !isStopping
}

func (l *Loop) release() {
	l.Stop()
	for _, conn := range l.connections {
		if conn != nil {
			conn.fail(ErrStopped)
		}
	}
	for l.closedConns.len() > 0 {
		l.runClose()
	}
	for len(l.listeners) > 0 {
		l.listeners[0].Close()
	}
	l.wakeMutex.Lock()
	defer l.wakeMutex.Unlock()
	l.isReleased = true
	l.poller.close()
}
