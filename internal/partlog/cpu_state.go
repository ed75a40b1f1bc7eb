package partlog

// CPUState is the one answer to the question whether a node's own work fits its CPU time. Stalls that leave it time for that work do
// not count: they only lengthen timeouts. Lower is better.
type CPUState uint8

const (
	// cpuSpare means that no work has waited for several seconds.
	cpuSpare CPUState = iota
	// cpuRecovering means that work has waited for busyDelay in the last seconds, but not within pingInterval.
	cpuRecovering
	// cpuBusy means that it has within pingInterval.
	cpuBusy
	// cpuShedding means that the node has spare CPU time only because it has suspended channels.
	cpuShedding
	// cpuExhausted means that work waits for SaturatedDelay, or that the node is busy although it has suspended channels.
	cpuExhausted
)

// permissions is the work that a node takes on besides its running channels and the takeovers of failed writers.
type permissions struct {
	// acceptsHandovers is that of channels from a working writer, and balancesLoad that of third stores and of moves for balance.
	acceptsHandovers, balancesLoad bool
	// copiesRecords is that of records for which no viewer waits.
	copiesRecords bool
	// replacesStores is that of failed members without which a channel can commit. They are dropped in any state.
	replacesStores bool
	// acceptsStores is that of third copies of further channels. The channels that it stores already stay in any state.
	acceptsStores    bool
	startsBroadcasts bool
}

var permissionsByState = [...]permissions{
	cpuSpare:      {acceptsHandovers: true, balancesLoad: true, copiesRecords: true, replacesStores: true, acceptsStores: true, startsBroadcasts: true},
	cpuRecovering: {acceptsHandovers: true, copiesRecords: true, replacesStores: true, acceptsStores: true, startsBroadcasts: true},
	cpuBusy:       {acceptsStores: true, startsBroadcasts: true},
	cpuShedding:   {replacesStores: true},
	cpuExhausted:  {},
}

func (n *Node) getPermissions() permissions { return permissionsByState[n.cpuState] }

// updateCPUState runs after each sample of the queue delay, and after each change of the suspensions.
func (n *Node) updateCPUState() {
	s := &n.saturation
	isBusy, hasSuspensions := n.readClock()-s.busyAt <= pingInterval, n.shedding.suspendedCount > 0
	switch {
	case s.saturatedSince != 0, hasSuspensions && isBusy:
		n.cpuState = cpuExhausted
	case hasSuspensions:
		n.cpuState = cpuShedding
	case isBusy:
		n.cpuState = cpuBusy
	case n.GetLoadDelay() > 0:
		n.cpuState = cpuRecovering
	default:
		n.cpuState = cpuSpare
	}
}
