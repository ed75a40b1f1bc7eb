package shaper

import "time"

// initialWindow is in packets, as every window is.
const initialWindow = 10

// recoveryState is the sender's reaction to loss.
type recoveryState uint8

const (
	stateOpen recoveryState = iota
	// stateRecovery repairs holes that later acknowledgements have revealed.
	stateRecovery
	// stateLoss follows a retransmission timeout.
	stateLoss
)

// acknowledgement describes the acknowledgement of one burst to a congestion controller. Counts are in packets.
type acknowledgement struct {
	now, rtt time.Duration
	state    recoveryState
	// acknowledgedCount and lostCount are new; the totals count from the start of the connection.
	acknowledgedCount, lostCount int
	deliveredTotal, lostTotal    int
	// priorDeliveredTotal is deliveredTotal at the time that the burst was sent.
	priorDeliveredTotal     int
	inFlight, priorInFlight int
	// deliveryRate is in packets per second. It is only a lower bound if isApplicationLimited is set.
	deliveryRate         float64
	isApplicationLimited bool
	// hasUnsentData reports that the window, and not the application, limits the sender.
	hasUnsentData bool
	// startsApplicationLimit is set by a controller that has reduced the window on purpose.
	startsApplicationLimit bool
}

// congestionController decides how much a sender may have in flight, and how fast it sends.
type congestionController interface {
	congestionWindow() int
	// currentPacingRate returns packets per second, or 0 for no pacing.
	currentPacingRate() float64
	handleAcknowledgement(*acknowledgement)
	// handleRestart is called before a packet is sent with nothing in flight.
	handleRestart(now, idleDuration, timeout time.Duration)
	// handleTimeout is called at the first of a series of retransmission timeouts.
	handleTimeout()
	// undoTimeout is called when that timeout proves spurious.
	undoTimeout()
}
