package player

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestParseSendTime(t *testing.T) {
	for field, expected := range map[string]time.Duration{
		"sent;dur=1234":                    1234 * time.Millisecond,
		"cdn-cache;desc=HIT, sent;dur=7":   7 * time.Millisecond,
		"":                                 0,
		"unsent;dur=7":                     0,
		"sent;dur=-7":                      0,
		"sent;dur=99999999999999999999999": 0,
	} {
		assert.Equal(t, expected, ParseSendTime(field), field)
	}
}

func TestParseUpstreamDelay(t *testing.T) {
	for field, expected := range map[string]time.Duration{
		"upstream;dur=175":             175 * time.Millisecond,
		"sent;dur=7, upstream;dur=175": 175 * time.Millisecond,
		"upstream;dur=86400000":        time.Second,
		"upstream;dur=-5":              0,
		"sent;dur=7":                   0,
	} {
		assert.Equal(t, expected, ParseUpstreamDelay(field), field)
	}
}

func TestSendClockSeparatesServerDelayFromLinkLag(t *testing.T) {
	const ms = time.Millisecond
	var clock sendClock
	for index, step := range []struct {
		name                                        string
		connection                                  ConnectionID
		clockOffset, serverDelay, linkLag, expected time.Duration
	}{
		{"idle", 1, time.Hour, 0, 0, 0},
		{"late edge", 1, time.Hour, 150 * ms, 0, 0},
		{"late edge and a queue", 1, time.Hour, 100 * ms, 40 * ms, 40 * ms},
		{"overloaded edge", 1, time.Hour, 500 * ms, 0, 200 * ms},
		{"a new edge hides no queue", 2, 5 * time.Hour, 0, 80 * ms, 80 * ms},
		{"the queue drains", 2, 5 * time.Hour, 30 * ms, 0, 0},
		{"the edge's clock steps back", 2, time.Hour, 0, 0, 0},
		{"late edge after the step", 2, time.Hour, 150 * ms, 0, 0},
	} {
		sendTime := time.Duration(index)*time.Second + step.serverDelay
		answered := reload{connection: step.connection, sendTime: sendTime + step.clockOffset}
		assert.Equal(t, step.expected, clock.measureLinkLag(sendTime+step.linkLag, answered, step.serverDelay+step.linkLag, time.Second), step.name)
	}
	assert.Equal(t, 90*ms, clock.measureLinkLag(time.Minute, reload{connection: 2}, 90*ms, time.Second), "no send time")
}

// The live clock would otherwise move earlier by that lag, and every later playlist would seem to have met a queue.
func TestLagOnANewConnectionIsNotRemovedFromLaterPlaylists(t *testing.T) {
	var clock sendClock
	clock.measureLinkLag(time.Second, reload{connection: 2, sendTime: time.Hour}, 80*time.Millisecond, time.Second)
	assert.Equal(t, 2*time.Second, clock.removeQueueingDelay(2*time.Second, reload{connection: 2, sendTime: time.Hour + time.Second}))
}
