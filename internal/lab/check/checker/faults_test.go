package checker

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/lab/check/history"
)

// newOutageFixture returns a history in which a probe receives none of the parts from first to last.
func newOutageFixture(partCount, first, last int) *fixture {
	f := newFixture(partCount)
	f.events[0].Viewer.Client = history.ClientMinimal
	for number := first; number <= last; number++ {
		f.playlists[number].Status, f.parts[number].Status = http.StatusBadGateway, 0
		f.playlists[number].Path = "/live/shop/240p.m3u8"
	}
	return f
}

func TestMissedTargetFailsTheCheck(t *testing.T) {
	for name, test := range map[string]struct {
		limits      history.Limits
		first, last int
		isMissed    bool
	}{
		"long interval":              {history.Limits{PartInterval: 400 * millisecond}, 15, 16, true},
		"interval at the limit":      {history.Limits{PartInterval: 400 * millisecond}, 15, 15, false},
		"slow recovery":              {history.Limits{Recovery: time.Second}, 15, 25, true},
		"outage just after recovery": {history.Limits{Recovery: time.Second}, 25, 27, true},
		"outage long after recovery": {history.Limits{Recovery: time.Second}, 45, 47, false},
		"long outage after recovery": {history.Limits{Recovery: time.Second}, 45, 52, true},
	} {
		f := newOutageFixture(60, test.first, test.last)
		f.addFault(getPartTime(14), getPartTime(16), history.Fault{Limits: test.limits})
		report := f.check()
		assert.NoError(t, report.Err(), name)
		assert.Equal(t, test.isMissed, errors.Is(report.CheckTargets(), ErrMissedTarget), name)
	}
}

func TestTraceExplainsOnlyItsOwnChannel(t *testing.T) {
	for channel, isExplained := range map[string]bool{"shop": true, "other": false} {
		trace := history.Event{Fault: &history.Fault{ID: -1, UplinkChannel: channel, IsTrace: true}}
		f := newFixture(30)
		f.add(getPartTime(12), trace)
		f.shiftFrames(30)
		f.markDiscontinuity()
		f.addFault(getPartTime(10), getPartTime(16), history.Fault{Limits: history.Limits{IsLossless: true}})
		assert.Equal(t, isExplained, f.check().Err() == nil, "lost frames with a trace on %s", channel)

		f = newOutageFixture(60, 30, 59)
		f.add(fixtureStart, trace)
		assert.Equal(t, isExplained, f.check().Err() == nil, "final outage with a trace on %s", channel)

		f = newOutageFixture(200, 30, 199)
		f.add(fixtureStart, trace)
		assert.ErrorContains(t, f.check().Err(), "did not resume", channel)
	}
}

func TestLossOfARegionMayNotDisturbChannelsOfOthers(t *testing.T) {
	limits := history.Limits{PartInterval: 3500 * millisecond, OtherPartInterval: 400 * millisecond}
	for channel, isExplained := range map[string]bool{"shop": true, "other": false} {
		fault := history.Fault{Limits: limits, RegionChannels: []string{channel}}
		f := newOutageFixture(60, 15, 25)
		f.addFault(getPartTime(14), getPartTime(30), fault)
		assert.Equal(t, isExplained, f.check().CheckTargets() == nil, "an outage after the loss of the region of %s", channel)

		f = newFixture(30)
		f.shiftFrames(30)
		f.markDiscontinuity()
		f.addFault(getPartTime(10), getPartTime(16), fault)
		assert.Equal(t, isExplained, f.check().Err() == nil, "lost frames after the loss of the region of %s", channel)
	}
}
