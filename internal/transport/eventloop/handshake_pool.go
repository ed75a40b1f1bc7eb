package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// HandshakePool computes the TLS handshakes of any number of loops on threads of its own. With a lower priority than the
// loops, these threads use every idle core, and a bounded share of a busy one (journal/handshake-threads.md).
type HandshakePool struct {
	threads   []*handshakeThread
	nextIndex atomic.Uint64
	running   sync.WaitGroup
}

// handshakeThread runs tasks in order. The runtime resumes a coroutine of a locked thread only on that thread, so all
// steps of one handshake go to the same one.
type handshakeThread struct {
	mutex   sync.Mutex
	hasWork sync.Cond
	// tasks holds at most one step and one stop per connection. A nil task ends the thread.
	tasks queue[func()]
}

// NewHandshakePool starts threadCount threads, each of which first calls prepareThread.
func NewHandshakePool(threadCount int, prepareThread func()) *HandshakePool {
	pool := new(HandshakePool)
	for range threadCount {
		thread := new(handshakeThread)
		thread.hasWork.L = &thread.mutex
		pool.threads = append(pool.threads, thread)
		pool.running.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine, so no other one inherits its settings.
			prepareThread()
			for task := thread.takeTask(); task != nil; task = thread.takeTask() {
				task()
			}
		})
	}
	return pool
}

// Close waits for the threads. Every loop that uses the pool must have stopped.
func (p *HandshakePool) Close() {
	for _, thread := range p.threads {
		thread.addTask(nil)
	}
	p.running.Wait()
}

// selectThread returns nil if p is nil.
func (p *HandshakePool) selectThread() *handshakeThread {
	if p == nil {
		return nil
	}
	return p.threads[p.nextIndex.Add(1)%uint64(len(p.threads))]
}

func (t *handshakeThread) addTask(task func()) {
	t.mutex.Lock()
	t.tasks.push(task)
	t.mutex.Unlock()
	t.hasWork.Signal()
}

func (t *handshakeThread) takeTask() func() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.tasks.len() == 0 {
		t.hasWork.Wait()
	}
	return t.tasks.pop()
}

// SetHandshakePool must be called before Run. Without a pool, the loop computes its handshakes itself.
func (l *Loop) SetHandshakePool(pool *HandshakePool) { l.handshakePool = pool }
