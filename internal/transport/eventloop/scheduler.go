package eventloop

import (
	"cmp"
	"slices"
	"time"
)

// This file decides the order of a loop's work; tasks.go does the work.
//
// Reading a request and writing its answer are due at fixed fractions of the loop's budget after the request's
// arrival, and due tasks run oldest first. Until then they wait for their turn, where they cost less: an answer shares
// a write with its media, and a read does not prolong a burst. A connection gets one write per round, also if its answer
// is due. Only answers that have exceeded the budget leave without their media (journal/one-turn-per-connection.md).
//
// The classes of work share the processor by start-time fair queueing, so none can starve another, and each may use
// all the time that the others leave.

const (
	// DefaultBudget is the time in which a loop aims to answer a request, until SetBudget changes it.
	DefaultBudget = 400 * time.Millisecond
	// StarvedBudget is the budget below which a loop has stalled repeatedly.
	StarvedBudget = 300 * time.Millisecond
	// workSlice is the longest run of tasks between two polls, and so between two runs of the timers.
	workSlice = time.Millisecond
	// New connections go first until a loop that is behind has spent maxSetupCredit on them. That covers the viewers of a
	// lost zone, whose buffers are running out, and delays the others' media by far less than theirs last. The credit grows
	// by 1/setupRefillDivisor of the time.
	maxSetupCredit     = 600 * time.Millisecond
	setupRefillDivisor = 32
	// setupEventCount covers a handshake, the first playlist and the first media.
	setupEventCount = 8
)

type workClass int

const (
	// classDue is the accepts, the input and the answers whose deadline has come.
	classDue workClass = iota
	// classCredited, classSetup and classThrottled are the accepts, handshakes and first events of new connections: while
	// the loop has setup credit, without it, and without it while the loop is behind.
	classCredited
	classSetup
	classThrottled
	// classEvent is the sockets that have become writable or readable.
	classEvent
	// classBurst is the scheduled writes, and then the input that they caused.
	classBurst
	// classClose is the release of closed connections, each of which costs as much as several requests.
	classClose
	classCount
)

var classWeights = [classCount]time.Duration{
	classDue: 35, classCredited: 70, classSetup: 7, classThrottled: 1, classEvent: 7, classBurst: 7, classClose: 1,
}

// queuedConn is a connection with the time from which its work has been waiting.
type queuedConn struct {
	conn  *Conn
	start time.Time
}

// scheduler holds a loop's waiting work.
type scheduler struct {
	// Each queue is in order of age. firstEvents is for new connections, and starts with their wait in the listener's queue.
	firstEvents, events, scheduledWrites, deferredReads, handshakes queue[queuedConn]
	urgentWrites, closedConns                                       queue[*Conn]
	answers                                                         answerHeap
	// creditedEvents holds the events of open connections that may use the setup credit. Unlike firstEvents, they become
	// due while the loop is behind, so their requests are not stranded when the credit ends.
	creditedEvents queue[queuedConn]
	// A burst is a period in which scheduled writes are waiting, as when one part goes to thousands of viewers.
	// burstNumber identifies the current or next one, and is never 0.
	burstNumber uint64

	budget             time.Duration
	handshakeWaitLimit time.Duration
	handshakePool      *HandshakePool
	runningStepCount   int
	pacer              *Pacer
	window             interfaceWindow
	isAheadOfQueue     bool
	// isSetupTask is set by a task that opens or closes a connection.
	isSetupTask bool
	// setupDebtEnd is the time at which the setup credit is full again.
	setupDebtEnd time.Time
	// virtualTimes holds each class's running time divided by its weight. virtualNow is that of the running class.
	virtualTimes [classCount]time.Duration
	virtualNow   time.Duration
}

// SetBudget changes the time in which the loop aims to answer a request, also for the work that is waiting.
func (l *Loop) SetBudget(budget time.Duration) { l.budget = budget }

// SetHandshakeWaitLimit replaces maxHandshakeWait, unless limit is zero. It must be called before Run.
func (l *Loop) SetHandshakeWaitLimit(limit time.Duration) {
	l.handshakeWaitLimit = cmp.Or(limit, maxHandshakeWait)
}

// IsAheadOfQueue reports that the handler is being called ahead of the scheduled writes, to meet a deadline or while
// they wait for the pacer, or just before its own. It should then write only what it has announced with ScheduleAnswer, and schedule the rest.
func (l *Loop) IsAheadOfQueue() bool { return l.isAheadOfQueue }

// Delay returns the time for which the oldest event, scheduled write or unread input has waited.
func (l *Loop) Delay() time.Duration {
	return max(l.queueDelay(&l.events), l.queueDelay(&l.scheduledWrites), l.queueDelay(&l.deferredReads))
}

// CanAddMedia reports that a write ahead of the queue may take a little media along. It may not on a busy link, or
// while a request has waited unread for three quarters of the default budget.
func (l *Loop) CanAddMedia() bool {
	inputDelay := max(l.queueDelay(&l.firstEvents), l.queueDelay(&l.creditedEvents), l.queueDelay(&l.events), l.queueDelay(&l.deferredReads))
	return !l.isLinkBusy() && inputDelay <= DefaultBudget*3/4
}

func (l *Loop) queueDelay(waiting *queue[queuedConn]) time.Duration {
	if waiting.len() == 0 {
		return 0
	}
	return l.now.Sub(waiting.peek().start)
}

func (l *Loop) runTasks() {
	start := time.Now()
	var elapsed time.Duration
	for taskCount := 0; elapsed < workSlice && taskCount < l.taskLimit; taskCount++ {
		l.updateWindow()
		class, runTask := l.selectTask()
		if runTask == nil {
			return
		}
		l.isAheadOfQueue = class == classDue || l.isLinkBusy()
		runTask(l)
		l.isAheadOfQueue = false
		duration := time.Since(start) - elapsed
		if elapsed += duration; l.isSetupTask {
			l.chargeSetup(duration)
			l.isSetupTask = false
		}
		l.chargeClass(class, duration)
	}
}

func (l *Loop) chargeSetup(duration time.Duration) {
	if l.setupDuration += duration; !l.isBehind() {
		return
	}
	debt := max(l.setupDebtEnd.Sub(l.now), 0) + duration*setupRefillDivisor
	l.setupDebtEnd = l.now.Add(min(debt, (maxSetupCredit+workSlice)*setupRefillDivisor))
}

// hasSetupCredit is false for a starved loop. Its stalls make its own players connect again, and it has no time to repay
// the delay (journal/starved-edges.md).
func (l *Loop) hasSetupCredit() bool {
	return !l.isStarved() && l.setupDebtEnd.Sub(l.now) < maxSetupCredit*setupRefillDivisor
}

func (l *Loop) isStarved() bool { return l.budget < StarvedBudget }

func (l *Loop) selectSetupClass() workClass {
	switch {
	case l.hasSetupCredit():
		return classCredited
	case l.isBehind():
		return classThrottled
	}
	return classSetup
}

// chargeHandshakeStep counts a step on another thread as the loop's own work if the loop is starved, because no core is idle then.
func (l *Loop) chargeHandshakeStep(duration time.Duration) {
	if class := l.selectSetupClass(); l.isStarved() {
		l.virtualTimes[class] = max(l.virtualNow, l.virtualTimes[class]) + min(duration, workSlice)/classWeights[class]
	}
}

func (l *Loop) chargeClass(class workClass, duration time.Duration) {
	l.virtualNow = max(l.virtualNow, l.virtualTimes[class])
	// No media may come between two due answers. Each needs a read first, which bounds their share.
	if class != classDue || l.dueAnswerAge() == 0 {
		// A longer task has most likely included a stall of the process.
		l.virtualTimes[class] = l.virtualNow + min(duration, workSlice)/classWeights[class]
	}
}

// selectTask returns the next task of the class with the lowest virtual time, or nil if there is no work.
func (l *Loop) selectTask() (selected workClass, task func(*Loop)) {
	consider := func(class workClass, isReady bool, candidate func(*Loop)) {
		if isReady && (task == nil || max(l.virtualTimes[class], l.virtualNow) < l.virtualTimes[selected]) {
			selected, task = class, candidate
		}
	}
	selected, task = classDue, l.selectDueTask()
	setupClass := l.selectSetupClass()
	consider(setupClass, l.isHandshakeReady(), (*Loop).runHandshake)
	isCreditedOlder := l.queueDelay(&l.creditedEvents) >= l.queueDelay(&l.firstEvents)
	consider(setupClass, l.creditedEvents.len() > 0 && isCreditedOlder, (*Loop).runCreditedEvent)
	consider(setupClass, l.firstEvents.len() > 0, (*Loop).runFirstEvent)
	consider(setupClass, slices.ContainsFunc(l.listeners, (*Listener).isReady), (*Loop).runAccepts)
	consider(classEvent, l.events.len() > 0, (*Loop).runEvent)
	// On a saturated loop a burst never ends, so a deferred read waits only for the writes that were scheduled before it.
	isReadOlder := l.queueDelay(&l.deferredReads) > l.queueDelay(&l.scheduledWrites)
	consider(classBurst, l.scheduledWrites.len() > 0 && !isReadOlder && l.calculateWriteDelay(l.now) == 0, (*Loop).runScheduledWrite)
	consider(classBurst, l.deferredReads.len() > 0, (*Loop).runDeferredRead)
	consider(classClose, l.closedConns.len() > 0, (*Loop).runClose)
	return selected, task
}

// isBehind reports that open connections have waited for the processor for half of a part. New ones are then never due,
// because a crowd of them is always the oldest work (journal/bugs/hang-16-crowd-stalls-admitted-viewers.md).
func (l *Loop) isBehind() bool {
	return l.queueDelay(&l.events) > DefaultBudget/4 || l.queueDelay(&l.scheduledWrites) > DefaultBudget/4 && l.calculateWriteDelay(l.now) == 0
}

// selectDueTask returns the due task of the oldest request, or nil.
func (l *Loop) selectDueTask() func(*Loop) {
	eventAge, readAge, answerAge := l.queueDelay(&l.events), l.queueDelay(&l.deferredReads), l.dueAnswerAge()
	firstEventAge, acceptAge := l.queueDelay(&l.firstEvents), time.Duration(0)
	for _, listener := range l.listeners {
		if listener.isReady() {
			acceptAge = max(acceptAge, l.now.Sub(listener.backlogStart))
		}
	}
	if l.isBehind() {
		firstEventAge, acceptAge = 0, 0
	}
	creditedEventAge := l.queueDelay(&l.creditedEvents)
	switch oldest := max(eventAge, creditedEventAge, readAge, answerAge, firstEventAge, acceptAge); {
	case l.urgentWrites.len() > 0:
		return (*Loop).runUrgentWrites
	case oldest < l.budget/2:
		return nil
	case oldest == answerAge:
		return (*Loop).runAnswer
	case oldest == eventAge:
		return (*Loop).runEvent
	case oldest == creditedEventAge:
		return (*Loop).runCreditedEvent
	case oldest == firstEventAge:
		return (*Loop).runFirstEvent
	case oldest == acceptAge:
		return (*Loop).runAccepts
	}
	return (*Loop).runDeferredRead
}

// dueAnswerAge returns the age of the oldest request whose answer is due, or 0. The last sixth of the budget is for
// writing the answers that become due together.
func (l *Loop) dueAnswerAge() time.Duration {
	if len(l.answers) > 0 {
		if age := l.now.Sub(l.answers[0].start); age >= l.budget-l.budget/6 {
			return age
		}
	}
	return 0
}

func (l *Loop) hasQueuedWork() bool {
	_, task := l.selectTask()
	return task != nil
}
