package checker

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/lab/check/history"
)

func TestListedPartThatKeepsFailing(t *testing.T) {
	drain := history.Limits{PartInterval: 400 * millisecond, IsLossless: true}
	zone := history.Limits{PartInterval: 1500 * millisecond, IsLossless: true}
	for name, test := range map[string]struct {
		status        int
		duration      time.Duration
		fault         *history.Fault
		expectedCount int
	}{
		"503":              {http.StatusServiceUnavailable, maxFailureDuration, nil, 1},
		"500":              {http.StatusInternalServerError, maxFailureDuration, nil, 1},
		"truncated":        {0, maxFailureDuration, nil, 1},
		"during a drain":   {http.StatusServiceUnavailable, maxFailureDuration, &history.Fault{Limits: drain}, 1},
		"in a paused zone": {0, maxFailureDuration, &history.Fault{Limits: zone, UnreachableServers: []string{"edge:80"}}, 0},
		"in another zone":  {0, maxFailureDuration, &history.Fault{Limits: zone, UnreachableServers: []string{"other:80"}}, 1},
		"briefly":          {http.StatusServiceUnavailable, maxFailureDuration / 2, nil, 0},
		"in an outage":     {http.StatusServiceUnavailable, maxFailureDuration, &history.Fault{}, 0},
	} {
		f, start := newFixture(80), getPartTime(13)
		response := f.addResponse(formatPartName("240p", 12), start.Add(test.duration))
		response.Status, response.FailingSince = test.status, start
		if test.fault != nil {
			f.addFault(start, start.Add(time.Second), *test.fault)
		}
		assert.Equal(t, test.expectedCount, f.check().Promises[P1].ViolationCounts[ruleNotRetrievable.name], name)
	}
}

func TestBlockingRequestThatIsDeniedOrAborted(t *testing.T) {
	for name, test := range map[string]struct {
		status                   int
		isAborted, isServedAgain bool
		expectedCount            int
	}{
		"denied":       {http.StatusForbidden, false, true, 1},
		"aborted":      {0, true, true, 1},
		"access ended": {http.StatusForbidden, false, false, 0},
		"edge stopped": {0, true, false, 0},
		"canceled":     {0, false, true, 0},
	} {
		f := newFixture(30)
		refusal := f.addBlockingResponse(test.status, 10*millisecond)
		if refusal.IsAborted = test.isAborted; test.isServedAgain {
			addPlainReload(f, refusal.Viewer, 13, getPartTime(13).Add(20*millisecond))
		}
		assert.Equal(t, test.expectedCount, f.check().Promises[P3].ViolationCounts[ruleUnclearRefusal.name], name)
	}
}

func TestSummaryOfTheWholeRunIsJudged(t *testing.T) {
	f := newFixture(30)
	f.add(0, history.Event{Summary: &history.Summary{ViewerCount: 40, MedianStallRatio: 0.3}})
	assert.Equal(t, 1, f.check().Promises[P5].ViolationCounts[ruleManyStalls.name])

	f = newFixture(30)
	f.add(0, history.Event{Summary: &history.Summary{Violations: []string{"2 invalid bodies"}}})
	assert.EqualError(t, f.check().Err(), "the run had 2 invalid bodies")
}
