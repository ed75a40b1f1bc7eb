// Package usage measures the CPU time, memory and fan-out traffic of nodes, from their /metrics endpoints.
package usage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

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
	// CrossRegionBytes is the part of ReceivedBytes from other regions.
	CrossRegionBytes float64 `json:"cross_region_bytes,omitempty"`
	// LateAnswerCount counts the blocking requests that an edge answered after the deadline of P3.
	LateAnswerCount float64 `json:"late_answer_count,omitempty"`
}

// Add returns the consumption of both sets of processes.
func (u Usage) Add(other Usage) Usage {
	return Usage{
		CPUSeconds:          u.CPUSeconds + other.CPUSeconds,
		ResidentBytes:       u.ResidentBytes + other.ResidentBytes,
		ReceivedBytes:       u.ReceivedBytes + other.ReceivedBytes,
		SentBytes:           u.SentBytes + other.SentBytes,
		CrossRegionBytes:    u.CrossRegionBytes + other.CrossRegionBytes,
		ReceivedRecordCount: u.ReceivedRecordCount + other.ReceivedRecordCount,
		LateAnswerCount:     u.LateAnswerCount + other.LateAnswerCount,
	}
}

// Since returns the growth of the counters after an earlier reading of the same process, and u's resident size.
func (u Usage) Since(earlier Usage) Usage {
	return Usage{
		CPUSeconds:          u.CPUSeconds - earlier.CPUSeconds,
		ResidentBytes:       u.ResidentBytes,
		ReceivedBytes:       u.ReceivedBytes - earlier.ReceivedBytes,
		SentBytes:           u.SentBytes - earlier.SentBytes,
		CrossRegionBytes:    u.CrossRegionBytes - earlier.CrossRegionBytes,
		ReceivedRecordCount: u.ReceivedRecordCount - earlier.ReceivedRecordCount,
		LateAnswerCount:     u.LateAnswerCount - earlier.LateAnswerCount,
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

// ScrapeMetrics returns the metrics of the node at baseURL by name, each summed over its labels. A histogram gives
// NAME_count, and one value per bucket under NAME_bucket:BOUND.
func ScrapeMetrics(ctx context.Context, client *http.Client, baseURL string) (map[string]float64, error) {
	text, err := launcher.FetchBody(ctx, client, baseURL+"/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("metrics of %s: %w", baseURL, err)
	}
	values := map[string]float64{}
	for name, family := range families {
		for _, sample := range family.GetMetric() {
			histogram := sample.GetHistogram()
			if histogram == nil {
				values[name] += sample.GetCounter().GetValue() + sample.GetGauge().GetValue() + sample.GetUntyped().GetValue()
				continue
			}
			values[name+"_count"] += float64(histogram.GetSampleCount())
			for _, bucket := range histogram.GetBucket() {
				values[fmt.Sprint(name, bucketSeparator, bucket.GetUpperBound())] += float64(bucket.GetCumulativeCount())
			}
		}
	}
	return values, nil
}

// Read fetches the consumption of the node at baseURL.
func Read(ctx context.Context, baseURL string) (Reading, error) {
	values, err := ScrapeMetrics(ctx, metricsClient, baseURL)
	reading := Reading{
		Usage: Usage{
			CPUSeconds: values[MetricCPUSeconds], ResidentBytes: values["process_resident_memory_bytes"],
			ReceivedBytes: values[MetricReceivedBytes], SentBytes: values[MetricSentBytes], CrossRegionBytes: values["vaselka_fanout_cross_region_bytes_total"],
			ReceivedRecordCount: values["vaselka_fanout_received_records_total"], LateAnswerCount: values[MetricLateAnswers],
		},
		StartTimeSeconds: values["process_start_time_seconds"], values: values,
	}
	maps.DeleteFunc(values, func(name string, _ float64) bool { return !isInSeries(name) })
	return reading, err
}
