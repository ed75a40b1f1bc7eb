package cmcd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// reportEachSecond sends the same report on one connection for durationSeconds, and returns the time of the last.
func reportEachSecond(counter *Counter, durationSeconds int, texts ...string) (now time.Time) {
	meters := make([]Meter, len(texts))
	for second := range durationSeconds {
		now = time.Unix(int64(second), 0)
		for index, text := range texts {
			report := Parse(text, "")
			meters[index].MeasureStartup(&report, now)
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

func TestConnectionReportsNoMoreTimeThanHasPassed(t *testing.T) {
	var meter Meter
	var total Report
	stallCount := 0
	for milliseconds := range int64(3001) {
		report := Parse("bs,su,com.vaselka-wt=60000", "")
		meter.LimitReport(&report, time.UnixMilli(milliseconds))
		total.WatchedTime, total.UnstartedTime = total.WatchedTime+report.WatchedTime, total.UnstartedTime+report.UnstartedTime
		if report.HasStalled {
			stallCount++
		}
	}
	assert.Equal(t, Report{WatchedTime: 3 * time.Second, UnstartedTime: 3 * time.Second}, total)
	assert.Equal(t, 7, stallCount)
}

func TestOutageBeforeAConnectionIsCountedInFull(t *testing.T) {
	var meter Meter
	var watchedTime, onTime time.Duration
	for second := range int64(11) {
		report := Parse("com.vaselka-ot=1000,com.vaselka-wt=1000", "")
		if second == 0 {
			report.WatchedTime += 2500 * time.Millisecond
		}
		meter.LimitReport(&report, time.Unix(second, 0))
		watchedTime, onTime = watchedTime+report.WatchedTime, onTime+report.OnTime
	}
	assert.Equal(t, 12500*time.Millisecond, watchedTime)
	assert.Equal(t, 10*time.Second, onTime)
}
