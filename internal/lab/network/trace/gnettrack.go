package trace

import (
	"fmt"
	"sort"
	"time"
)

const (
	gNetTrackTimeLayout = "2006.01.02_15.04.05"
	// The logger pauses its download to run each ping, so the rates around a result do not measure the link.
	pauseBeforePing, pauseAfterPing = 2 * time.Second, time.Second
)

// loggedValue is one column of one line of a G-NetTrack log.
type loggedValue struct {
	time  time.Time
	value float64
}

// gNetTrackLog holds the columns of a log in order of time: kbit/s, milliseconds and percent.
type gNetTrackLog struct{ rates, rtts, losses []loggedValue }

// parseGNetTrack reads the CSV of G-NetTrack Pro. Each row takes its RTT and loss from the nearest ping result.
func parseGNetTrack(text string) ([]Row, error) {
	var log gNetTrackLog
	if err := readTable(text, []string{"Timestamp", "DL_bitrate", "PINGAVG", "PINGLOSS"}, log.addLine); err != nil {
		return nil, err
	}
	var rows []Row
	for index := 1; index < len(log.rates); index++ {
		rate := log.rates[index]
		if log.isPaused(rate.time) {
			continue
		}
		rows = append(rows, Row{
			Duration: rate.time.Sub(log.rates[index-1].time), Bandwidth: rate.value * 1000,
			RTT: convertMilliseconds(findNearest(log.rtts, rate.time)), LossRate: findNearest(log.losses, rate.time) / 100,
		})
	}
	return rows, nil
}

func (l *gNetTrackLog) addLine(current record) error {
	timestamp, err := time.Parse(gNetTrackTimeLayout, current.values[0])
	if err != nil {
		return fmt.Errorf("line %d: Timestamp is %q, expected YYYY.MM.DD_hh.mm.ss", current.lineNumber, current.values[0])
	}
	if last := len(l.rates) - 1; last >= 0 {
		if step := timestamp.Sub(l.rates[last].time); step < 0 || step > maxDurationMilliseconds*time.Millisecond {
			return fmt.Errorf("line %d: Timestamp is %s, expected one within a day after the previous line's",
				current.lineNumber, current.values[0])
		}
	}
	columns := []struct {
		values  *[]loggedValue
		parse   func(columnIndex int, minimum, maximum float64) (float64, error)
		maximum float64
	}{
		{&l.rates, current.parseInteger, maxBandwidthKbps},
		{&l.rtts, current.parseNumber, maxRTTMilliseconds},
		{&l.losses, current.parseNumber, 100},
	}
	for index, column := range columns {
		if text := current.values[index+1]; text == "-" || text == "" {
			continue
		}
		value, err := column.parse(index+1, 0, column.maximum)
		if err != nil {
			return err
		}
		if isUnanswered := column.values == &l.rtts && value == 0; !isUnanswered {
			*column.values = addValue(*column.values, loggedValue{timestamp, value})
		}
	}
	return nil
}

// addValue keeps the last of the values that share a timestamp.
func addValue(values []loggedValue, added loggedValue) []loggedValue {
	if last := len(values) - 1; last >= 0 && values[last].time.Equal(added.time) {
		values = values[:last]
	}
	return append(values, added)
}

// isPaused is also true before the first ping result, while the download has not started.
func (l *gNetTrackLog) isPaused(now time.Time) bool {
	index := findFirstAt(l.losses, now.Add(-pauseAfterPing))
	return index < len(l.losses) && (index == 0 || l.losses[index].time.Sub(now) <= pauseBeforePing)
}

func findFirstAt(values []loggedValue, now time.Time) int {
	return sort.Search(len(values), func(index int) bool { return !values[index].time.Before(now) })
}

// findNearest returns 0 if there are no values.
func findNearest(values []loggedValue, now time.Time) float64 {
	if len(values) == 0 {
		return 0
	}
	index := findFirstAt(values, now)
	if index == len(values) || index > 0 && now.Sub(values[index-1].time) <= values[index].time.Sub(now) {
		index--
	}
	return values[index].value
}
