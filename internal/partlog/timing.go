package partlog

import "time"

// Safety depends on these five. They assume that monotonic clocks differ in rate by less than a quarter.
const (
	// leaseDuration is how long a writer continues after it has lost both etcd and one of its members, and
	// arbitratedLeaseDuration how long if it has lost its arbiters too. lease.go has the rules.
	leaseDuration           = 6 * time.Second
	arbitratedLeaseDuration = 800 * time.Millisecond
	// regionLeaseDuration is how long a writer continues after it has lost the other regions. region_lease.go has the rules.
	regionLeaseDuration = time.Second
	// maxGrantExtension is the most that an arbiter adds to regionLeaseDuration while the other regions answer late.
	maxGrantExtension = 3 * time.Second
	// StateRetention is how long a node or etcd keeps an unused State, which refuses the writers of earlier generations.
	// Only replicas that have existed throughout can renew a lease that is half as old.
	StateRetention = time.Minute
)

// The others affect only liveness. Timeouts apply to Node.measureSilence, so they grow when all nodes are slow.
const (
	// TickInterval is how often Node.Tick must be called.
	TickInterval = 20 * time.Millisecond
	// probeInterval is the period of a writer's probes and of maintenance, and the time in which a member normally answers.
	probeInterval = 100 * time.Millisecond
	// delayLimit is the interval between ticks from which a node was paused, and the round trip from which it is slow.
	delayLimit = 200 * time.Millisecond
	// pingInterval is the period of pings, and of repeated requests to nodes that need not be members.
	pingInterval = 250 * time.Millisecond
	// suspicionTimeout is the silence after which a node is replaced if a channel cannot commit without it.
	suspicionTimeout = 300 * time.Millisecond
	// barrierTimeout is the age at which a barrier is of no use to an edge.
	barrierTimeout = 600 * time.Millisecond
	// failureTimeout is the silence, or the duration of a fault, after which a node is replaced in any case.
	failureTimeout = time.Second
	// ProgressTimeout bounds work that may be queued behind other work: a commit, a copy, or a request to etcd.
	ProgressTimeout = 2 * time.Second
	// HoldDownPeriod is how long a node avoids work after a fault or an overload, and keeps a watch or a connection after
	// its last use.
	HoldDownPeriod = 10 * time.Second
	// RecoveryPeriod is how long lost machines are expected to take to return.
	RecoveryPeriod = time.Minute
)
