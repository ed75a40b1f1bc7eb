package origin

import (
	"encoding/json"
	"slices"
	"time"

	"vaselka/internal/origin/packager"
)

// maxUnsentChannelCount keeps the answer to a probe within cueOptions.MaxMessageSize.
const maxUnsentChannelCount = 1000

// CueArrival is a command that has arrived at a control node. Until it is sent, writers hold the later commands of its channel.
type CueArrival struct {
	channel string
	packager.NodeArrival
	// The client's mutex guards these. connection is that of the attempt in progress, or nil.
	connection *cueConnection
	isDecided  bool
}

// cueBacklog holds a channel's registered commands.
type cueBacklog struct {
	arrivals []*CueArrival
	// connection is that of the newest attempt, or nil.
	connection *cueConnection
}

// findOldestUnsent returns the arrival of the oldest command that no writer has decided, and that connection does not carry.
func (b *cueBacklog) findOldestUnsent(connection *cueConnection) (arrivalTime time.Duration, isFound bool) {
	for _, arrival := range b.arrivals {
		if !arrival.isDecided && arrival.connection != connection && (!isFound || arrival.Latest < arrivalTime) {
			arrivalTime, isFound = arrival.Latest, true
		}
	}
	return arrivalTime, isFound
}

// RegisterArrival announces a command that has arrived between earliestTime and latestTime. The caller must call ReleaseArrival.
func (c *CueClient) RegisterArrival(channel string, earliestTime, latestTime time.Time) *CueArrival {
	arrival := &CueArrival{channel: channel, NodeArrival: packager.NodeArrival{
		ClockID: c.clockID, Earliest: c.clock.convertTime(earliestTime), Latest: c.clock.convertTime(latestTime),
	}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.backlogs[channel] == nil {
		c.backlogs[channel] = new(cueBacklog)
	}
	c.backlogs[channel].arrivals = append(c.backlogs[channel].arrivals, arrival)
	return arrival
}

// ReleaseArrival reports that a command will not be sent again.
func (c *CueClient) ReleaseArrival(arrival *CueArrival) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backlog := c.backlogs[arrival.channel]
	if backlog.arrivals = slices.DeleteFunc(backlog.arrivals, func(other *CueArrival) bool { return other == arrival }); len(backlog.arrivals) == 0 {
		delete(c.backlogs, arrival.channel)
	}
}

func (c *CueClient) endAttempt(arrival *CueArrival, isDecided bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	arrival.connection, arrival.isDecided = nil, arrival.isDecided || isDecided
}

func (c *CueClient) readClocks() (sendTime time.Duration, wallTime int64) {
	now := time.Now()
	return c.clock.convertTime(now), now.UnixNano()
}

// sendCall holds the mutex while it sends, so that no message reports a command as sent before that is in the connection's queue.
func (c *CueClient) sendCall(connection *cueConnection, call cueCall) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call.SendTime, call.WallTime = c.readClocks()
	if call.Command != nil {
		backlog := c.backlogs[call.Arrival.channel]
		call.Arrival.connection, backlog.connection = connection, connection
		call.Command = new(*call.Command)
		call.Command.NodeArrival, call.Command.RequestAge = call.Arrival.NodeArrival, call.SendTime-call.Arrival.Latest
	}
	if backlog := c.backlogs[call.Channel]; backlog != nil {
		if arrivalTime, isFound := backlog.findOldestUnsent(connection); isFound {
			call.UnsentArrivals = map[string]time.Duration{call.Channel: arrivalTime}
		}
	}
	return sendJSON(connection, call)
}

// answerProbe requires the mutex.
func (c *CueClient) answerProbe(connection *cueConnection, probeTime time.Duration) error {
	answer := cueCall{ProbeTime: probeTime, UnsentArrivals: map[string]time.Duration{}}
	answer.SendTime, answer.WallTime = c.readClocks()
	for channel, backlog := range c.backlogs {
		isOfThisWriter := backlog.connection == nil || backlog.connection == connection
		if arrivalTime, isFound := backlog.findOldestUnsent(connection); isFound && isOfThisWriter && len(answer.UnsentArrivals) < maxUnsentChannelCount {
			answer.UnsentArrivals[channel] = arrivalTime
		}
	}
	return sendJSON(connection, answer)
}

// sendJSON returns an error only if the message has not entered the connection's queue.
func sendJSON(connection *cueConnection, call cueCall) error {
	body, err := json.Marshal(call)
	if err != nil {
		return err
	}
	return connection.conn.Send(typeCueMessage, body)
}
