package chaos

import (
	"context"
	"fmt"
	"time"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/transport/wait"
)

// packetOverheads holds the size of each protocol's packets over the size of the video in them.
var packetOverheads = map[encoder.Protocol]float64{encoder.ProtocolNative: 1.04, encoder.ProtocolRTMP: 1.05, encoder.ProtocolSRT: 1.15}

// shapeUplink takes the host's link through the fault's steps, and posts a cue each second. The link then becomes
// unlimited again.
func (j *injection) shapeUplink(ctx context.Context) error {
	var rows []trace.Row
	var duration time.Duration
	for _, step := range j.fault.Steps {
		row := trace.Unlimited.Rows[0]
		row.Duration, row.RTT, row.LossRate = step.Duration, 2*step.Delay, step.LossRate
		if step.Capacity != nil {
			row.Bandwidth = *step.Capacity * computePacketBitrate(j.host.Config().Protocol)
		}
		rows, duration = append(rows, row), duration+step.Duration
	}
	j.begin(ctx)
	j.host.Config().Link.ReplayTrace(trace.New("", "", append(rows, trace.Unlimited.Rows...)), 0)
	j.nestedAction.Go(func() error { return j.postCues(ctx, duration) })
	stepEnd := time.Now()
	for _, step := range j.fault.Steps {
		stepEnd = stepEnd.Add(step.Duration)
		if wait.SleepUntil(ctx, stepEnd) && step.ExpectedHealth != "" {
			j.checkHealth(ctx, step)
		}
	}
	return nil
}

// checkHealth lets the run go on after a wrong diagnosis, and fails it at its end.
func (j *injection) checkHealth(ctx context.Context, step scenario.UplinkStep) {
	channel, err := j.readChannel(ctx, j.channel)
	j.Logger.Info("health after uplink step", "channel", j.channel, "step", describeUplinkStep(step), "health", channel.Health)
	if err == nil && channel.Health.State != step.ExpectedHealth {
		err = fmt.Errorf("health of %s is %v after %s, expected %s", j.channel, channel.Health, describeUplinkStep(step), step.ExpectedHealth)
	}
	j.healthErrors = append(j.healthErrors, err)
}

func computePacketBitrate(protocol encoder.Protocol) float64 {
	bitrate := 0
	for index, rung := range encoder.GetLadder() {
		if protocol == encoder.ProtocolNative || index == encoder.FFmpegRungIndex {
			bitrate += rung.Bitrate
		}
	}
	return float64(bitrate) * packetOverheads[protocol]
}

// findLongestSilence returns the longest time for which the steps let no packet arrive.
func findLongestSilence(steps []scenario.UplinkStep) (longest time.Duration) {
	for _, step := range steps {
		if step.LossRate == 1 || step.Capacity != nil && *step.Capacity == 0 {
			longest = max(longest, step.Duration)
		}
		longest = max(longest, step.Delay)
	}
	return longest
}

func describeUplinkStep(step scenario.UplinkStep) string {
	text := "(" + step.Duration.String()
	if step.Capacity != nil {
		text += fmt.Sprintf(" at %.0f%%", *step.Capacity*100)
	}
	if step.Delay > 0 {
		text += fmt.Sprintf(", delay %v", step.Delay)
	}
	if step.LossRate > 0 {
		text += fmt.Sprintf(", loss %.0f%%", step.LossRate*100)
	}
	return text + ")"
}
