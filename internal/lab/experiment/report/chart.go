package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The plot area of every chart, in SVG units. The template leaves a margin around it for the labels.
const (
	plotWidth  = 400
	plotHeight = 180
)

type point struct{ x, y float64 }

type series struct {
	name   string
	points []point
}

// chart is a line chart in the coordinates of the plot area.
type chart struct {
	Title, XLabel  string
	XTicks, YTicks []tick
	Lines          []line
}

type tick struct {
	Position float64
	Label    string
}

type line struct {
	Name, Points, Color string
}

// lineColors is the palette of Okabe and Ito, which colour-blind readers can tell apart.
var lineColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#777777"}

// buildChart scales both axes from 0 to the data. It clips values above yLimit.
func buildChart(title, xLabel string, yLimit float64, data ...series) chart {
	var xMaximum, yMaximum float64
	for _, current := range data {
		for _, p := range current.points {
			xMaximum, yMaximum = max(xMaximum, p.x), max(yMaximum, p.y)
		}
	}
	result := chart{Title: title, XLabel: xLabel}
	xMaximum, result.XTicks = buildAxis(xMaximum, plotWidth)
	isClipped := yMaximum > yLimit
	yMaximum, result.YTicks = buildAxis(min(yMaximum, yLimit), plotHeight)
	if top := &result.YTicks[len(result.YTicks)-1]; isClipped {
		top.Label = "≥" + top.Label
	}
	for index := range result.YTicks {
		result.YTicks[index].Position = plotHeight - result.YTicks[index].Position
	}
	for index, current := range data {
		var points strings.Builder
		for _, p := range current.points {
			fmt.Fprintf(&points, "%.1f,%.1f ", plotWidth*p.x/xMaximum, plotHeight*(1-min(1, p.y/yMaximum)))
		}
		result.Lines = append(result.Lines, line{current.name, points.String(), lineColors[index%len(lineColors)]})
	}
	return result
}

// buildAxis rounds maximum up to at most six steps of 1, 2 or 5 times a power of ten.
func buildAxis(maximum, length float64) (float64, []tick) {
	const maxStepCount = 6
	if maximum < 1e-3 {
		maximum = 1
	}
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/maxStepCount)))
	step := 10 * magnitude
	for _, factor := range []float64{5, 2, 1} {
		if maximum <= maxStepCount*factor*magnitude {
			step = factor * magnitude
		}
	}
	ticks := make([]tick, int(math.Ceil(maximum/step-0.02))+1)
	for index := range ticks {
		label := strconv.FormatFloat(float64(index)*step, 'g', 7, 64)
		ticks[index] = tick{Position: math.Round(length * float64(index) / float64(len(ticks)-1)), Label: label}
	}
	return step * float64(len(ticks)-1), ticks
}
