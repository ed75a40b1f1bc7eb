package origin

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"vaselka/internal/transport/wire"
)

const (
	probeInterval = 20 * time.Millisecond
	// maxHoldDuration bounds a command's wait for earlier ones. It outlasts TCP's retransmission of a lost packet.
	maxHoldDuration = 500 * time.Millisecond
	// channelUseTimeout is how long after a client's last request for a channel the commands of other clients wait for it.
	channelUseTimeout = 30 * time.Second
)

var errClockUnknown = errors.New("the control node has not answered a probe of its clock")

// cueSequencer serves cueService. It starts a channel's commands in the order of their arrival at control nodes: it holds each until
// all clients of that channel have sent their earlier ones. That only makes refusals rare, since the packager refuses an update
// that is out of order. See journal/order-of-updates.md.
type cueSequencer struct {
	startRequest func(CueRequest, timeRange) (waitForAnswer func() (CueAnswer, error))
	// reportLostClient is called for each channel that a closed connection has used within channelUseTimeout.
	reportLostClient func(channel string)
	clock            monotonicClock

	mutex   sync.Mutex
	clients map[*cueClientState]bool
	queues  map[string]*cueQueue
}

// cueClientState describes the peer of one connection. The sequencer's mutex guards the fields after conn.
type cueClientState struct {
	conn     *wire.Conn
	clock    clientClock
	channels map[string]channelUse
}

type channelUse struct {
	requestTime time.Time
	// The client has sent all commands that have arrived there before watermark, which is on its clock.
	watermark time.Duration
}

// cueQueue holds the commands of one channel. It has a goroutine, which removes it once it is empty.
type cueQueue struct {
	calls   []heldCall
	changes chan struct{}
}

type heldCall struct {
	cueCall
	client   *cueClientState
	deadline time.Time
}

// findArrival has a zero lower bound unless the client's clock has one.
func (c heldCall) findArrival() timeRange {
	epoch, arrival := c.client.clock.estimateEpoch(), c.Command.NodeArrival
	if !c.client.clock.hasLowerBound() {
		return timeRange{latest: epoch.latest.Add(arrival.Latest)}
	}
	return timeRange{epoch.earliest.Add(arrival.Earliest), epoch.latest.Add(arrival.Latest)}
}

func newCueSequencer(startRequest func(CueRequest, timeRange) func() (CueAnswer, error), reportLostClient func(string)) *cueSequencer {
	return &cueSequencer{
		startRequest: startRequest, reportLostClient: reportLostClient, clock: newMonotonicClock(), clients: map[*cueClientState]bool{}, queues: map[string]*cueQueue{},
	}
}

func (s *cueSequencer) serveConnection(conn *wire.Conn) {
	client := &cueClientState{conn: conn, channels: map[string]channelUse{}}
	defer s.removeClient(client)
	// The client repeats a request that gets no valid reply, so failures need no handling.
	_ = conn.ReceiveAll(func(message wire.Message) error {
		var call cueCall
		if err := json.Unmarshal(message.Body, &call); err != nil {
			return err
		}
		now := time.Now()
		if call.SendTime != 0 {
			s.addCall(client, call, now)
		}
		if call.ProbeTime != 0 || call.SendTime != 0 && call.Command != nil {
			return nil
		}
		if call.Command != nil { // An earlier release has sent it, and its time in transit is unknown.
			now = now.Add(-call.Command.RequestAge)
		}
		go func() { client.sendReply(call.CallID, s.startRequest(call.CueRequest, timeRange{now, now})) }()
		return nil
	})
}

func (c *cueClientState) sendReply(callID uint64, waitForAnswer func() (CueAnswer, error)) {
	answer, err := waitForAnswer()
	reply := cueReply{CueAnswer: answer, CallID: callID}
	if err != nil {
		reply.Error = &cueError{Message: err.Error(), CauseIndex: findRefusalCause(err), IsUncommitted: errors.Is(err, ErrUncommitted)}
	}
	body, _ := json.Marshal(reply)
	_ = c.conn.Send(typeCueMessage, body)
}

func (s *cueSequencer) sendProbes(conn *wire.Conn) {
	for ticks := time.Tick(probeInterval); ; {
		body, _ := json.Marshal(cueReply{ProbeTime: s.clock.convertTime(time.Now())})
		_ = conn.Send(typeCueMessage, body) // A failure closes the connection.
		select {
		case <-conn.Done():
			return
		case <-ticks:
		}
	}
}

// addCall takes the clock reading and the watermarks of a message, and queues any command.
func (s *cueSequencer) addCall(client *cueClientState, call cueCall, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.clients[client] {
		s.clients[client] = true
		go s.sendProbes(client.conn)
	}
	client.clock.addWallTime(call.SendTime, call.WallTime, now)
	findWatermark := func(channel string) time.Duration {
		if arrivalTime, isUnsent := call.UnsentArrivals[channel]; isUnsent {
			return arrivalTime
		}
		return call.SendTime
	}
	if call.ProbeTime != 0 {
		client.clock.addReading(call.SendTime, s.clock.epoch.Add(call.ProbeTime), now)
		for channel, use := range client.channels {
			client.channels[channel] = channelUse{use.requestTime, findWatermark(channel)}
			s.signalQueue(channel)
		}
		maps.DeleteFunc(client.channels, func(_ string, use channelUse) bool { return now.Sub(use.requestTime) > channelUseTimeout })
		return
	}
	client.clock.addReading(call.SendTime, time.Time{}, now)
	client.channels[call.Channel] = channelUse{now, findWatermark(call.Channel)}
	if call.Command != nil {
		queue := s.queues[call.Channel]
		if queue == nil {
			queue = &cueQueue{changes: make(chan struct{}, 1)}
			s.queues[call.Channel] = queue
			go s.runQueue(call.Channel, queue)
		}
		queue.calls = append(queue.calls, heldCall{call, client, now.Add(maxHoldDuration)})
	}
	s.signalQueue(call.Channel)
}

func (s *cueSequencer) removeClient(client *cueClientState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.clients, client)
	for channel := range client.channels {
		s.signalQueue(channel)
		go s.reportLostClient(channel)
	}
}

// signalQueue requires the mutex.
func (s *cueSequencer) signalQueue(channel string) {
	if queue := s.queues[channel]; queue != nil {
		select {
		case queue.changes <- struct{}{}:
		default:
		}
	}
}

func (s *cueSequencer) runQueue(channel string, queue *cueQueue) {
	for {
		s.mutex.Lock()
		if len(queue.calls) == 0 {
			delete(s.queues, channel)
			s.mutex.Unlock()
			return
		}
		deadline := queue.calls[0].deadline // The calls are in the order of their receipt.
		index := queue.findOldestCall()
		call := queue.calls[index]
		arrival, isReady := call.findArrival(), !time.Now().Before(deadline) || s.isReadyToStart(call)
		if isReady {
			queue.calls = slices.Delete(queue.calls, index, index+1)
		}
		s.mutex.Unlock()
		switch {
		case !isReady:
			select {
			case <-queue.changes:
			case <-time.After(time.Until(deadline)):
			}
		case arrival.earliest.IsZero():
			call.client.sendReply(call.CallID, func() (CueAnswer, error) { return CueAnswer{}, errClockUnknown })
		default:
			waitForAnswer := s.startRequest(call.CueRequest, arrival)
			go call.client.sendReply(call.CallID, waitForAnswer)
		}
	}
}

// findOldestCall requires the sequencer's mutex.
func (q *cueQueue) findOldestCall() (oldestIndex int) {
	for index, call := range q.calls {
		if call.findArrival().latest.Before(q.calls[oldestIndex].findArrival().latest) {
			oldestIndex = index
		}
	}
	return oldestIndex
}

// isReadyToStart reports whether the clock of call's client is measured, and every client has sent the commands that precede call.
// It requires the mutex.
func (s *cueSequencer) isReadyToStart(call heldCall) bool {
	if s.clients[call.client] && !call.client.clock.isMeasured() {
		return false
	}
	arrivalTime := call.findArrival().latest
	for client := range s.clients {
		if use, isUsed := client.channels[call.Channel]; isUsed && client.clock.estimateEpoch().latest.Add(use.watermark).Before(arrivalTime) {
			return false
		}
	}
	return true
}
