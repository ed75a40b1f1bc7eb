package simulation

import (
	"time"

	"vaselka/internal/partlog"
)

// The CPU times of the modelled work have the proportions of a profile of origins with small channels.
const (
	taskCost      = 10 * time.Microsecond
	sendCost      = 15 * time.Microsecond
	partCost      = 700 * time.Microsecond
	handshakeCost = 500 * time.Microsecond
	swapCost      = 500 * time.Microsecond
)

// processor runs the tasks of a process one at a time, each for the CPU time that it is charged.
type processor struct {
	// coreCount is the CPU time per second, or 0 if tasks take no time.
	coreCount float64
	// urgentTasks run first, as the real loop's ticks and its messages to itself do.
	urgentTasks, tasks []func()
	isBusy             bool
	usedTime           time.Duration
	// stalledUntil is the end of a period in which the host runs no task and no timer.
	stalledUntil time.Duration
}

func (p *process) charge(cost time.Duration) { p.processor.usedTime += cost }

func (p *process) enqueue(queue *[]func(), run func()) {
	if *queue = append(*queue, run); !p.processor.isBusy {
		p.runNextTask()
	}
}

func (p *process) runNextTask() {
	cpu := &p.processor
	queue := &cpu.urgentTasks
	if len(*queue) == 0 {
		queue = &cpu.tasks
	}
	if cpu.isBusy = len(*queue) > 0 && p.isRunning(); !cpu.isBusy {
		return
	}
	if remaining := cpu.stalledUntil - p.world.now; remaining > 0 {
		p.world.schedule(remaining, p.runNextTask)
		return
	}
	run, usedTime := (*queue)[0], cpu.usedTime
	*queue = (*queue)[1:]
	p.charge(taskCost)
	run()
	p.world.schedule(time.Duration(float64(cpu.usedTime-usedTime)/cpu.coreCount), p.runNextTask)
}

func (p *process) executeFirst(run func()) {
	if p.processor.coreCount == 0 {
		p.execute(run)
	} else if p.isRunning() {
		p.enqueue(&p.processor.urgentTasks, run)
	}
}

// sampleQueueDelay does what package replication does, for a timer that has fired timerDelay late.
func (p *process) sampleQueueDelay(timerDelay time.Duration) {
	w, postedAt := p.world, p.world.now
	switch remaining := p.processor.stalledUntil - w.now; {
	case !p.isRunning():
	case remaining > 0:
		w.schedule(remaining, func() { p.sampleQueueDelay(timerDelay + remaining) })
	default:
		p.execute(func() { p.node.ObserveQueueDelay(timerDelay, w.now-postedAt) })
		w.schedule(partlog.TickInterval, func() { p.sampleQueueDelay(0) })
	}
}
