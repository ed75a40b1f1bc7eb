package usage

import (
	"context"
	"time"
)

// SampleSeconds is the time between readings. It bounds the consumption that is missed when a node is killed.
const SampleSeconds = 2

// Measurement is the consumption of all processes of a node during a run, with the largest resident size.
type Measurement struct {
	Usage
	Series Series `json:"series,omitempty"`
}

// MeasureNode samples the node at baseURL from startTime, which has passed, until ctx ends. It returns false if the
// node never answered.
func MeasureNode(ctx context.Context, startTime time.Time, baseURL string) (_ Measurement, hasAnswered bool) {
	return measure(ctx, startTime, func() (Reading, error) { return Read(context.WithoutCancel(ctx), baseURL) })
}

// MeasureOwnProcess is like MeasureNode for the calling process. Its Series also has the machine's CPU times.
func MeasureOwnProcess(ctx context.Context, startTime time.Time) Measurement {
	measured, _ := measure(ctx, startTime, func() (Reading, error) {
		own := Reading{Usage: ReadOwnProcess(), values: ReadMachineTimes()}
		own.values[MetricCPUSeconds] = own.CPUSeconds
		return own, nil
	})
	return measured
}

func measure(ctx context.Context, startTime time.Time, read func() (Reading, error)) (total Measurement, hasAnswered bool) {
	total.Series = Series{}
	var previous Reading
	for previousSecond := 0; ; {
		isLast := ctx.Err() != nil
		reading, err := read()
		second := int(time.Since(startTime).Round(time.Second) / time.Second)
		if err == nil {
			if !hasAnswered {
				previous, previousSecond = reading, second
			} else if reading.StartTimeSeconds != previous.StartTimeSeconds {
				previous, previousSecond = Reading{}, max(previousSecond, second-SampleSeconds)
			}
			peakResidentBytes := max(total.ResidentBytes, reading.ResidentBytes)
			total.Usage = total.Add(reading.Since(previous.Usage))
			total.Series.addInterval(previousSecond, second, previous.values, reading.values)
			total.ResidentBytes, previous, previousSecond, hasAnswered = peakResidentBytes, reading, second, true
		}
		if isLast {
			return total, hasAnswered
		}
		select {
		case <-time.After(time.Until(startTime.Add(time.Duration(second+SampleSeconds) * time.Second))):
		case <-ctx.Done():
		}
	}
}
