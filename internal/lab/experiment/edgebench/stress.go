//go:build linux

package edgebench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"text/tabwriter"
	"time"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

const (
	// smallAudience is the viewer count with which the origins' consumption at capacity is compared.
	smallAudience = 1000
	// settlingTime lets the cluster react to encoders that start or stop.
	settlingTime = 3 * time.Second
)

// mixedRungs holds each rung in proportion to its share. The mean bitrate is within 1% of 480p's.
var mixedRungs = slices.Concat(
	slices.Repeat([]string{"240p", "360p", "480p"}, 5), slices.Repeat([]string{"720p"}, 4), []string{"1080p"})

// StressOptions size the experiments of Stress.
type StressOptions struct {
	// Capacity is the number of viewers that the edge serves in a comparison.
	Capacity int
	// ChannelCount is the number of channels in the experiment with many.
	ChannelCount int
	// Experiments selects experiments by name. The default is all.
	Experiments []string
}

// Experiment is one trial of Stress.
type Experiment struct {
	Name string `json:"experiment"`
	*Outcome
}

type experimentPlan struct {
	name         string
	trial        Trial
	channelCount int
}

func planExperiments(tested Case, options StressOptions, stopEncoders func()) []experimentPlan {
	steadyCount, sequential := options.Capacity*2/3, Case{Server: tested.Server, Protocol: tested.Protocol, Style: StyleSequential}
	channels := scenario.NewDefault()
	channels.Channels.Count = options.ChannelCount
	schedule := channels.NewSchedule(scenario.OnlyShard)
	drawStream := func(random *rand.Rand) stream {
		return stream{formatChannelName(schedule.SelectChannel(random.Float64())), mixedRungs[random.IntN(len(mixedRungs))]}
	}
	// An edge's memory grows until it holds a whole window of every channel.
	manyChannels := load{drawStream: drawStream, churnRate: 0.01, prepareWindow: func() { time.Sleep(media.Retention + settlingTime) }}
	overload := load{expectsRetries: true, startsOnConnect: true}
	silence := load{expectsRetries: true, prepareWindow: stopEncoders}
	plans := []experimentPlan{
		{"steady", Trial{Case: tested, ViewerCount: steadyCount}, 1},
		{"not-reading", Trial{Case: tested, ViewerCount: steadyCount, load: load{frozenViewerCount: steadyCount / 9}}, 1},
		{"many-channels", Trial{Case: tested, ViewerCount: steadyCount, load: manyChannels}, options.ChannelCount},
		{"overload", Trial{Case: tested, ViewerCount: 2 * options.Capacity, load: overload, admissionLimit: new(0)}, 1},
		{"overload-fixed-limit", Trial{Case: tested, ViewerCount: 2 * options.Capacity, load: overload, admissionLimit: new(options.Capacity * 9 / 10)}, 1},
		{"inherit", Trial{Case: tested, ViewerCount: options.Capacity * 6 / 10, load: load{expectsRetries: true, disturb: inheritViewers}}, 1},
		{"starved", Trial{Case: tested, ViewerCount: options.Capacity / 4, load: load{expectsRetries: true, disturb: starveServer}}, 1},
		{"small-audience", Trial{Case: tested, ViewerCount: smallAudience}, 1},
		{"full-load", Trial{Case: tested, ViewerCount: options.Capacity}, 1},
		{"retry-small-audience", Trial{Case: sequential, ViewerCount: smallAudience, load: silence}, 1},
		{"retry-full-load", Trial{Case: sequential, ViewerCount: options.Capacity, load: silence}, 1},
	}
	return slices.DeleteFunc(plans, func(plan experimentPlan) bool {
		return len(options.Experiments) > 0 && !slices.Contains(options.Experiments, plan.name)
	})
}

// Stress measures the edge with many channels, viewers that do not read, overload, and a host that is silent.
func (t *Testbed) Stress(ctx context.Context, tested Case, options StressOptions) ([]Experiment, error) {
	if !tested.Protocol.UsesHTTP2() {
		return nil, fmt.Errorf("protocol is %s, expected HTTP/2: one unread response fits in a socket's buffers", tested.Protocol)
	}
	if options.Capacity < 2*minSearchViewerCount || options.Capacity > maxSocketCount || options.ChannelCount < 1 {
		return nil, fmt.Errorf("capacity is %d and channel count is %d, expected %d to %d and at least 1",
			options.Capacity, options.ChannelCount, 2*minSearchViewerCount, maxSocketCount)
	}
	source, err := t.cluster(ctx, t.selectExecutable(tested.Server))
	if err != nil {
		return nil, err
	}
	plans := planExperiments(tested, options, func() {
		source.stopPublishing()
		wait.Sleep(ctx, settlingTime)
	})
	if len(plans) < len(options.Experiments) {
		return nil, fmt.Errorf("experiments are %v, expected distinct names from docs/testing/benchmarks.md", options.Experiments)
	}
	var experiments []Experiment
	for _, plan := range plans {
		if source.channelCount != plan.channelCount {
			if err := source.startEncoders(ctx, plan.channelCount); err != nil {
				return experiments, err
			}
			wait.Sleep(ctx, settlingTime)
		}
		outcome, err := t.RunTrial(ctx, plan.trial)
		if err != nil {
			return experiments, err
		}
		experiments = append(experiments, Experiment{plan.name, outcome})
	}
	return experiments, nil
}

// WriteExperiments prints one row per experiment.
func WriteExperiments(writer io.Writer, experiments []Experiment) error {
	table := tabwriter.NewWriter(writer, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "experiment\tviewers\tadmitted\tp99 ms\tmax ms\tjoin ms\trefusal ms\tlate\tblocked ms\tCPU µs\tpart kB\tretries\terrors\torigin ms\torigin MB")
	for _, e := range experiments {
		lateCount := "-"
		if e.LateAnswerCount != nil {
			lateCount = fmt.Sprint(*e.LateAnswerCount)
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%.0f\t%.1f\t%.1f\t%d\t%d\t%.0f\t%.3f\n", e.Name, e.ViewerCount, e.AdmittedCount,
			e.DelayP99Milliseconds, e.MaxDelayMilliseconds, e.MaxJoinMilliseconds, e.MaxRefusalMilliseconds, lateCount,
			e.MaxBlockingMilliseconds, e.ServerCPUMicroseconds, e.MeanPartBytes/1e3,
			e.RetryCount, e.ErrorCount, e.Origins.CPUSeconds*1e3, e.Origins.SentBytes/1e6)
	}
	return table.Flush()
}
