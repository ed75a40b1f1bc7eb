package usage

import (
	"context"
	"time"
)

// sampleInterval bounds the consumption that is missed when a node is killed.
const sampleInterval = 2 * time.Second

// MeasureNode samples the node at baseURL until ctx ends. It returns the consumption of all the node's processes in
// that time with the largest resident size, or false if the node never answered.
func MeasureNode(ctx context.Context, baseURL string) (total Usage, hasAnswered bool) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var previous Reading
	for {
		isLast := ctx.Err() != nil
		if reading, err := Read(context.WithoutCancel(ctx), baseURL); err == nil {
			if !hasAnswered {
				previous = reading
			} else if reading.StartTimeSeconds != previous.StartTimeSeconds {
				previous = Reading{}
			}
			peakResidentBytes := max(total.ResidentBytes, reading.ResidentBytes)
			total = total.Add(reading.Since(previous.Usage))
			total.ResidentBytes, previous, hasAnswered = peakResidentBytes, reading, true
		}
		if isLast {
			return total, hasAnswered
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}
