package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Parse(pageText))

type section struct {
	Title  string
	Charts []chart
}

const timeLabel = "time (s)"

var noLimit = math.Inf(1)

func (r *Report) writePage(writer io.Writer, title string) error {
	sections := []section{r.buildDistributions()}
	for _, link := range r.result.Links {
		sections = append(sections, buildLinkSection(link, partitionGroups(r.result.Groups, getLink)[link.Name]))
	}
	for _, timeline := range r.result.Timelines {
		sections = append(sections, buildTimelineSection(timeline))
	}
	return pageTemplate.Execute(writer, map[string]any{
		"Title": title, "Tables": r.buildTables(), "Sections": sections,
	})
}

func (r *Report) buildDistributions() section {
	fractions := make([]float64, 101)
	for index := range fractions {
		fractions[index] = float64(index) / 100
	}
	partitions := partitionGroups(r.result.Groups, getSet)
	buildDistribution := func(title string, scale, limit float64, getHistogram func(*Group) Histogram) chart {
		var data []series
		for _, name := range sortKeys(partitions) {
			current := series{name: name}
			for index, value := range getHistogram(sumGroups(partitions[name], nil)).Quantiles(fractions...) {
				current.points = append(current.points, point{float64(index), scale * value})
			}
			data = append(data, current)
		}
		return buildChart(title, "percentile of viewers", limit, data...)
	}
	reach := series{name: "all viewers"}
	for index, value := range r.DealReachBySecond {
		if value != nil {
			reach.points = append(reach.points, point{float64(index), 100 * *value})
		}
	}
	return section{Title: "Distributions per trace set", Charts: []chart{
		buildDistribution("Missed announcements (%)", 100, 50, func(group *Group) Histogram { return group.MissRatios }),
		buildDistribution("Mean bitrate (kbit/s)", 1, noLimit, func(group *Group) Histogram { return group.Bitrates }),
		buildDistribution("Median latency (s)", 1, 6, func(group *Group) Histogram { return group.Latencies }),
		buildDistribution("Stall ratio (%)", 100, 50, func(group *Group) Histogram { return group.StallRatios }),
		buildDistribution("Startup time (s)", 1, 5, func(group *Group) Histogram { return group.StartupTimes }),
		buildChart("Deal reach by second of capture (%)", timeLabel, noLimit, reach),
	}}
}

func buildSeries(name string, count int, getPoint func(index int) point) series {
	result := series{name: name, points: make([]point, count)}
	for index := range count {
		result.points[index] = getPoint(index)
	}
	return result
}

func buildLinkSection(link Link, groups []*Group) section {
	seconds := sumGroups(groups, nil).Seconds
	build := func(name string, getValue func(index int) float64) series {
		return buildSeries(name, min(len(seconds), len(link.Seconds)), func(index int) point {
			return point{float64(index), getValue(index)}
		})
	}
	const mbpsPerByte = 8 / 1e6
	return section{Title: "Shared link " + link.Name, Charts: []chart{
		buildChart("Demand (Mbit/s)", timeLabel, noLimit,
			build("capacity", func(index int) float64 { return link.Seconds[index].CapacityBytes * mbpsPerByte }),
			build("offered", func(index int) float64 {
				return (link.Seconds[index].CarriedBytes + link.Seconds[index].DroppedBytes) * mbpsPerByte
			}),
			build("displayed", func(index int) float64 { return seconds[index].BitrateSum / 1000 })),
		buildChart("Viewers (%)", timeLabel, noLimit,
			build("stepping up", func(index int) float64 {
				return 100 * divide(seconds[index].StepUpCount, seconds[index].ScheduledTime)
			}),
			build("stalled", func(index int) float64 { return 100 * seconds[index].peakStalledShare() })),
		buildChart("Queue delay (ms)", timeLabel, noLimit,
			build("maximum", func(index int) float64 { return 1000 * link.Seconds[index].MaxQueueDelay.Seconds() })),
	}}
}

func buildTimelineSection(timeline Timeline) section {
	build := func(name string, getValue func(Sample) float64) series {
		return buildSeries(name, len(timeline.Samples), func(index int) point {
			return point{timeline.Samples[index].Time, getValue(timeline.Samples[index])}
		})
	}
	const maxKbps, maxSeconds = 10_000, 6
	title := fmt.Sprintf("One viewer: %s on %s/%s", timeline.Algorithm, timeline.Set, timeline.Trace)
	return section{Title: title, Charts: []chart{
		buildChart("Bandwidth and rung (kbit/s)", timeLabel, maxKbps,
			build("bandwidth", func(sample Sample) float64 { return sample.Bandwidth }),
			build("displayed rung", func(sample Sample) float64 { return sample.Bitrate })),
		buildChart("Player's estimate (kbit/s)", timeLabel, maxKbps,
			build("bandwidth", func(sample Sample) float64 { return sample.Bandwidth }),
			build("estimate", func(sample Sample) float64 { return sample.Estimate })),
		buildChart("Buffer and latency (s)", timeLabel, maxSeconds,
			build("buffer", func(sample Sample) float64 { return sample.Buffer }),
			build("latency", func(sample Sample) float64 { return sample.Latency })),
	}}
}
