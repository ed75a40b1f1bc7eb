package chaos

import (
	"context"
	"slices"
	"time"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
)

func (j *injection) stallUplink(ctx context.Context) error {
	j.begin(ctx)
	j.host.SetUplinkStalled(true)
	j.waitForDuration(ctx)
	j.host.SetUplinkStalled(false)
	return nil
}

func (j *injection) resetConnection(ctx context.Context) error {
	j.begin(ctx)
	j.host.ResetConnection()
	return nil
}

// restartEncoder silences the connection, and after the fault's duration starts a session with timestamps from 0.
func (j *injection) restartEncoder(ctx context.Context) error {
	config := j.host.Config()
	config.FrameRate, config.ClockOffset, config.DriftPPM = j.fault.FrameRate, j.fault.ClockOffset, j.fault.DriftPPM
	j.begin(ctx)
	j.host.SetUplinkStalled(true)
	j.waitForDuration(ctx)
	j.host.RestartSession(config)
	return nil
}

// runSecondEncoder publishes with the channel's key at another origin. The cluster must refuse one of the two
// sessions. While other faults interrupt the first, it may be the one that loses.
func (j *injection) runSecondEncoder(ctx context.Context) error {
	config := j.host.Config()
	second := config
	second.StartDelay, second.OnAcknowledgement = 0, nil
	start := j.random.IntN(len(config.Addresses))
	second.Addresses = slices.Concat(config.Addresses[start:], config.Addresses[:start])
	if j.isOverlapping {
		j.host.ExpectRefusal()
		defer j.host.RestartSession(config)
	}
	j.begin(ctx)
	limited, cancel := context.WithTimeout(ctx, j.fault.Duration)
	defer cancel()
	if err := encoder.NewHost(second).Run(limited); err != nil && native.GetRefusal(err).Reason != native.ReasonBusy {
		return err
	}
	return nil
}

func (j *injection) stopRung(ctx context.Context) error {
	rungIndex := j.random.IntN(encoder.RungCount)
	j.begin(ctx)
	j.host.SetRungStopped(rungIndex, true)
	j.waitForDuration(ctx)
	j.host.SetRungStopped(rungIndex, false)
	return nil
}

func (j *injection) omitKeyframe(ctx context.Context) error {
	// The fault lasts until the keyframe after the omitted one.
	const maxDuration = 2 * time.Second
	j.begin(ctx)
	j.host.OmitKeyframe()
	wait.Sleep(ctx, maxDuration)
	return nil
}
