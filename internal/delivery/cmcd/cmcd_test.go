package cmcd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// reportEachSecond sends the same report on one connection for durationSeconds, and returns the time of the last.
func reportEachSecond(counter *Counter, durationSeconds int, texts ...string) (now time.Time) {
	timers := make([]StartupTimer, len(texts))
	for second := range durationSeconds {
		now = time.Unix(int64(second), 0)
		for index, text := range texts {
			report := Parse(text, "")
			timers[index].CompleteReport(&report, now)
			counter.Add(report, now)
		}
	}
	return now
}

func TestCounterAveragesViewingTime(t *testing.T) {
	var counter Counter
	now := reportEachSecond(&counter, 18,
		"com.vaselka-ot=1000,com.vaselka-wt=1000", "com.vaselka-ot=500,com.vaselka-wt=1000,bs", "com.vaselka-ot=0,com.vaselka-wt=1000,su",
		"su", "bl=900")
	audience := counter.Summarize(now.Add(time.Second))
	assert.InDelta(t, 3, audience.TimedViewerCount, 0.01)
	assert.InDelta(t, 0.5, *audience.EstimateDealReach(), 0.01)
	assert.InDelta(t, 2, audience.UnstartedViewerCount, 0.01, "one reports its viewing time, and one is a stock player")
	assert.Zero(t, counter.Summarize(now.Add(10*time.Second)))
}

func TestRareReportCountsAsOneViewerForTheTimeThatItCovers(t *testing.T) {
	var counter Counter
	now := reportEachSecond(&counter, 1, "com.vaselka-wt=30000,su")
	for _, age := range []time.Duration{10 * time.Second, 20 * time.Second, 30 * time.Second} {
		assert.InDelta(t, 1, counter.Summarize(now.Add(age-time.Millisecond)).UnstartedViewerCount, 0.01, age)
		assert.LessOrEqual(t, counter.Summarize(now.Add(age)).UnstartedViewerCount, 1.01, age)
	}
	assert.Zero(t, counter.Summarize(now.Add(40*time.Second)))
}

func TestUsualStartupIsNotCounted(t *testing.T) {
	var counter Counter
	audience := counter.Summarize(reportEachSecond(&counter, 3, "su", "com.vaselka-wt=0,su"))
	assert.Zero(t, audience.UnstartedViewerCount)
	assert.Nil(t, audience.EstimateDealReach())
}

func TestReportedTimesAreBounded(t *testing.T) {
	for text, expected := range map[string][2]time.Duration{
		"com.vaselka-wt=9999999,com.vaselka-ot=9999999": {maxReportedTime, maxReportedTime},
		"com.vaselka-wt=100,com.vaselka-ot=900":         {100 * time.Millisecond, 100 * time.Millisecond},
		"com.vaselka-wt=-5,com.vaselka-ot=oops":         {},
	} {
		report := Parse(text, "")
		assert.Equal(t, expected, [2]time.Duration{report.WatchedTime, report.OnTime}, text)
	}
}
