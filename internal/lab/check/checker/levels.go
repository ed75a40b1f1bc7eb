package checker

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
)

const (
	// levelPeriod is the time over which samples are averaged.
	levelPeriod = 10 * time.Minute
	// minLevelPeriodCount is the number of periods that shows a trend.
	minLevelPeriodCount = 3
)

// LevelTrend is the mean of one quantity over the nodes of a role, in each 10 minutes of a long run.
type LevelTrend struct {
	Role     string    `json:"role"`
	Quantity string    `json:"quantity"`
	Means    []float64 `json:"means"`
}

type levelKey struct{ role, quantity string }

type levelSeries struct {
	startTime history.Time
	sums      []float64
	counts    []int
}

type levelSamples map[levelKey]*levelSeries

func (l levelSamples) add(level *history.Level, at history.Time) {
	for quantity, value := range level.Values {
		key := levelKey{level.Role, quantity}
		if l[key] == nil {
			l[key] = &levelSeries{startTime: at}
		}
		series := l[key]
		index := int(at.Sub(series.startTime) / levelPeriod)
		for len(series.sums) <= index {
			series.sums, series.counts = append(series.sums, 0), append(series.counts, 0)
		}
		series.sums[index] += value
		series.counts[index]++
	}
}

func (l levelSamples) summarize() []LevelTrend {
	var trends []LevelTrend
	for key, series := range l {
		if len(series.sums) < minLevelPeriodCount {
			continue
		}
		trend := LevelTrend{Role: key.role, Quantity: key.quantity}
		for index, sum := range series.sums {
			trend.Means = append(trend.Means, sum/float64(max(series.counts[index], 1)))
		}
		trends = append(trends, trend)
	}
	slices.SortFunc(trends, func(a, b LevelTrend) int {
		return cmp.Or(cmp.Compare(a.Quantity, b.Quantity), cmp.Compare(a.Role, b.Role))
	})
	return trends
}

func writeLevels(table io.Writer, trends []LevelTrend) {
	if len(trends) > 0 {
		fmt.Fprintln(table, "\nmean per node\trole\tin each 10 minutes")
	}
	for _, trend := range trends {
		fmt.Fprintf(table, "%s\t%s\t%.1f\n", trend.Quantity, trend.Role, trend.Means)
	}
}
