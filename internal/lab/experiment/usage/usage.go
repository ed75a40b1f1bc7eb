// Package usage measures the CPU time, memory and fan-out traffic of nodes, from their /metrics endpoints.
package usage

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/node/launcher"
)

// Usage is the consumption of one or more processes.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// ResidentBytes is a level. The other fields are counters.
	ResidentBytes float64 `json:"resident_bytes"`
	// ReceivedBytes, SentBytes and ReceivedRecordCount cover a node's links in the fan-out tree.
	ReceivedBytes       float64 `json:"received_bytes"`
	SentBytes           float64 `json:"sent_bytes"`
	ReceivedRecordCount float64 `json:"received_record_count,omitempty"`
}

// Add returns the consumption of both sets of processes.
func (u Usage) Add(other Usage) Usage {
	return Usage{
		CPUSeconds:          u.CPUSeconds + other.CPUSeconds,
		ResidentBytes:       u.ResidentBytes + other.ResidentBytes,
		ReceivedBytes:       u.ReceivedBytes + other.ReceivedBytes,
		SentBytes:           u.SentBytes + other.SentBytes,
		ReceivedRecordCount: u.ReceivedRecordCount + other.ReceivedRecordCount,
	}
}

// Since returns the growth of the counters after an earlier reading of the same process, and u's resident size.
func (u Usage) Since(earlier Usage) Usage {
	return Usage{
		CPUSeconds:          u.CPUSeconds - earlier.CPUSeconds,
		ResidentBytes:       u.ResidentBytes,
		ReceivedBytes:       u.ReceivedBytes - earlier.ReceivedBytes,
		SentBytes:           u.SentBytes - earlier.SentBytes,
		ReceivedRecordCount: u.ReceivedRecordCount - earlier.ReceivedRecordCount,
	}
}

// Reading is the consumption of one process since its start.
type Reading struct {
	Usage
	// StartTimeSeconds distinguishes the processes of a node that was restarted.
	StartTimeSeconds float64
	// values holds the metrics of a Series.
	values map[string]float64
}

var metricsClient = &http.Client{Timeout: 2 * time.Second}

// Read fetches the metrics of the node at baseURL.
func Read(ctx context.Context, baseURL string) (Reading, error) {
	metrics, err := launcher.FetchBody(ctx, metricsClient, baseURL+"/metrics")
	if err != nil {
		return Reading{}, err
	}
	reading := Reading{values: map[string]float64{}}
	fields := map[string]*float64{
		"process_start_time_seconds":            &reading.StartTimeSeconds,
		MetricCPUSeconds:                        &reading.CPUSeconds,
		"process_resident_memory_bytes":         &reading.ResidentBytes,
		MetricReceivedBytes:                     &reading.ReceivedBytes,
		MetricSentBytes:                         &reading.SentBytes,
		"vaselka_fanout_received_records_total": &reading.ReceivedRecordCount,
	}
	for line := range strings.SplitSeq(string(metrics), "\n") {
		name, text, _ := strings.Cut(line, " ")
		if strings.HasPrefix(name, MetricTakeovers+"{") {
			name = MetricTakeovers // The sum over all causes.
		}
		field, isFollowed := fields[name], isInSeries(name)
		if field == nil && !isFollowed {
			continue
		}
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return Reading{}, fmt.Errorf("metric %s of %s: %w", name, baseURL, err)
		}
		if field != nil {
			*field = value
		}
		if isFollowed {
			reading.values[name] += value
		}
	}
	return reading, nil
}
