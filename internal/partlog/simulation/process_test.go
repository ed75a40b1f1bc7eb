package simulation

import (
	"cmp"
	"math/rand/v2"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store"
	"vaselka/internal/partlog/store/storetest"
)

// host is what outlives a process: a node's name and its disk.
type host struct {
	world              *world
	index, regionIndex int
	identity           topology.Node
	fileSystem         *storetest.FileSystem
	// process is nil while the node is down.
	process *process
	// refusesConnections distinguishes a killed process from a machine without power.
	refusesConnections bool
	// refusedUntil is the end of a fault in which a firewall refuses the connections to a running process.
	refusedUntil  time.Duration
	isGoneForGood bool
	// isUnregistered makes the process read etcd without a registration, as while its region is drained.
	isUnregistered bool
	syncDelay      time.Duration
	areReadsHung   bool
	// isCutOffFromChildren keeps the workload's barriers from the process.
	isCutOffFromChildren bool
	// egressDelay is added to the messages that the process sends to other regions.
	egressDelay time.Duration
	// capacity is that of the next process, or 0 for a random one.
	capacity int
	// coreCount is that of the next process.
	coreCount float64
}

// process is one run of a node. It is the partlog.Environment of its Node.
type process struct {
	*host
	node      *partlog.Node
	bootID    uint64
	startedAt time.Duration
	// clockRate and wallOffset make the process's clocks disagree with all others.
	clockRate  float64
	wallOffset time.Duration

	processor processor
	isPaused  bool
	// backlog holds the events that arrived during a pause.
	backlog []func()

	isWatching         map[string]bool
	broadcastRevisions map[string]int64
	isPollRequested    bool
	// keyRevisions is the cache of the channels' configurations.
	keyRevisions map[string]int64
	// requests are the Acquire calls that await their result.
	requests []*partlog.AcquireRequest

	store   *store.Store
	queued  []pendingWrite
	syncing []pendingWrite
	writers map[*partlog.Writer]*broadcast
}

type pendingWrite struct {
	entry partlog.Entry
	done  func(error)
}

func (h *host) start() {
	w := h.world
	if h.process != nil || h.isGoneForGood {
		return
	}
	p := &process{
		host: h, bootID: w.random.Uint64(), startedAt: w.now, writers: map[*partlog.Writer]*broadcast{},
		isWatching: map[string]bool{}, broadcastRevisions: map[string]int64{}, keyRevisions: map[string]int64{},
		clockRate: 0.9 + 0.2*w.random.Float64(), wallOffset: time.Duration(w.random.IntN(2000)-1000) * time.Second,
	}
	if h.identity.BootID == 0 {
		p.startedAt -= time.Minute // A process that has just started is no arbiter, and most runs are short.
	}
	var err error
	p.store, err = store.Open(h.fileSystem, p.Uptime())
	if err != nil { // A flipped bit can make a file look like a later version's. The operator replaces the disk.
		h.fileSystem = storetest.NewFileSystem()
		w.require(w.hasLostData, "an undamaged store did not open: %v", err)
		h.start()
		return
	}
	w.outcomes["damaged file"] += p.store.DamagedFileCount()
	h.process, h.identity.BootID = p, p.bootID
	p.node = partlog.NewNode(partlog.Config{
		Self: h.identity, Capacity: cmp.Or(h.capacity, choose(w, []int{1, 100, 100, 100})), Environment: p, Observer: p,
		LocatorCount: w.locatorCount, Random: rand.New(rand.NewPCG(p.bootID, 0)),
	})
	w.printEvent("%s starts", h.identity.Name)
	if p.processor.coreCount = h.coreCount; w.measuresQueueDelay {
		p.sampleQueueDelay(0)
	}
	p.repeat(partlog.TickInterval, p.node.Tick)
	p.repeat(time.Second, func() {
		p.store.DiscardUncommitted(p.node.FindEndIndex)
		p.store.StartRetentions(p.Uptime(), p.node.MayBeListed)
		w.require(p.store.RemoveExpiredFiles(p.Uptime()) == nil, "expiry failed")
		p.node.SetDiskFull(p.store.IsFull())
		p.pollEtcd()
	})
	p.pollEtcd()
}

// kill ends the process. A batch that it was syncing is in the page cache, where a power loss can tear it.
func (h *host) kill(isPowerLost bool) {
	if p := h.process; p != nil && len(p.syncing) > 0 {
		h.fileSystem.IsSyncSkipped = true
		_ = p.store.WriteBatch(listEntries(p.syncing), p.Uptime()) // Nothing is acknowledged either way.
		h.fileSystem.IsSyncSkipped = false
	}
	if isPowerLost {
		h.fileSystem.LosePower(h.world.random)
	}
	h.process, h.refusesConnections = nil, !isPowerLost
}

func (p *process) isRunning() bool { return p.process == p }

// execute runs a function inside the process: now, when its pause ends, or never if it is dead.
func (p *process) execute(run func()) {
	switch {
	case !p.isRunning():
	case p.isPaused:
		p.backlog = append(p.backlog, run)
	case p.processor.coreCount > 0:
		p.enqueue(&p.processor.tasks, run)
	default:
		run()
	}
}

func (p *process) executeAfter(delay time.Duration, run func()) {
	p.world.schedule(delay, func() { p.execute(run) })
}

func (p *process) repeat(interval time.Duration, run func()) {
	var step, fire func()
	fire = func() { p.executeFirst(step) }
	step = func() {
		run()
		p.world.schedule(interval, fire)
	}
	p.world.schedule(p.world.drawDuration(time.Millisecond, interval), fire)
}

func (p *process) resume() {
	backlog := p.backlog
	p.isPaused, p.backlog = false, nil
	for _, run := range backlog {
		p.execute(run)
	}
}

func (p *process) Uptime() time.Duration {
	return time.Duration(float64(p.world.now-p.startedAt) * p.clockRate)
}

var wallEpoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func (p *process) WallTime() time.Time { return wallEpoch.Add(p.world.now + p.wallOffset) }

func (p *process) WriteEntry(entry partlog.Entry, done func(error)) {
	p.queued = append(p.queued, pendingWrite{entry, done})
	p.startBatch()
}

func (p *process) startBatch() {
	if len(p.syncing) > 0 || len(p.queued) == 0 {
		return
	}
	p.syncing, p.queued = p.queued, nil
	p.executeAfter(2*p.world.drawLatency()+p.syncDelay, func() {
		batch := p.syncing
		err := p.store.WriteBatch(listEntries(batch), p.Uptime())
		if p.node.SetDiskFull(p.store.IsFull()); p.store.IsFull() {
			p.node.ObserveLackOfSpace()
		}
		for _, write := range batch {
			p.verifyCopy(write.entry)
			write.done(err)
		}
		p.syncing = nil
		p.startBatch()
	})
}

func listEntries(writes []pendingWrite) []partlog.Entry {
	entries := make([]partlog.Entry, len(writes))
	for index, write := range writes {
		entries[index] = write.entry
	}
	return entries
}

// verifyCopy counts a copy only if the file returns it, whatever WriteBatch or the index claims.
func (p *process) verifyCopy(entry partlog.Entry) {
	if record, _ := p.store.ReadRecord(entry.Key, entry.Record.Index); record != nil {
		p.world.findChannel(entry.Key.Channel).recordCopy(record, p.identity.Machine)
	}
}

func (p *process) ListPositions(key partlog.Key) []partlog.EntryPosition {
	p.listVerifiedEntries(key)
	return p.store.ListPositions(key)
}

func (p *process) ListEntries(key partlog.Key) []partlog.Entry {
	p.world.decodedListCount++
	return p.listVerifiedEntries(key)
}

func (p *process) listVerifiedEntries(key partlog.Key) []partlog.Entry {
	entries := p.store.ListEntries(key)
	for _, entry := range entries {
		p.verifyCopy(entry) // Recovery finds entries whose write never returned.
	}
	return entries
}

func (p *process) ReadRecord(key partlog.Key, index uint64, done func(*media.Record)) {
	if p.areReadsHung {
		return
	}
	p.executeAfter(p.world.drawLatency()/4, func() {
		record, _ := p.store.ReadRecord(key, index) // A missing or corrupt record is nil.
		done(record)
	})
}
