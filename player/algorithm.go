package player

import (
	"math/rand/v2"
	"time"

	"vaselka/internal/media"
	"vaselka/player/abr"
	"vaselka/player/estimator"
	"vaselka/player/latency"
)

// DefaultAlgorithm aims to display every frame within the deadline, at the highest bitrate that allows.
var DefaultAlgorithm Algorithm = deadlineAlgorithm{}

type deadlineAlgorithm struct{}

func (deadlineAlgorithm) Name() string { return "vaselka" }

// deadlineSeconds is the latency within which the service promises to display a frame.
const deadlineSeconds = 3.0

// NewStrategy declares each parameter with its default. journal/player-reach-limits.md says what each one gains.
func (deadlineAlgorithm) NewStrategy(read ParameterReader, random *rand.Rand) Strategy {
	return Strategy{
		Estimator: &estimator.Geometric{HalfLife: read("half_life", 1.8, 0.1, 10)},
		Selector: &abr.Deadline{
			Deadline:   deadlineSeconds,
			UpFactor:   read("up_factor", 0.82, 0.1, 2),
			SwitchCost: read("switch_cost", 1.2, 0, 30),
			MaxLag:     read("max_lag", 0.48, 0.1, 2),
			AbandonLag: read("abandon_lag", 1.1, 0.3, 2),
			Limit: abr.CongestionLimit{CongestionSettings: abr.CongestionSettings{
				OnsetLag:         read("onset_lag", 0.009, 0, 0.2),
				IncreaseRate:     read("increase_rate", 0.075, 0.005, 1),
				DecreaseGain:     read("decrease_gain", 6.5, 0, 20),
				DecreaseExponent: read("decrease_exponent", 1.5, 0, 2.5),
				Hysteresis:       read("hysteresis", 0.5, 0, 1),
			}},
			ProbeInterval: read("probe_interval", 20, 1, 1000),
			Random:        random,
		},
		Controller: &latency.Deadline{
			Target:         read("target_latency", 2.9, 1, 2.9),
			UnsteadyTarget: read("unsteady_latency", 2.9, 1, 2.95),
			Deadline:       deadlineSeconds,
		},
		FetchMode:       FetchPipelined,
		Lookahead:       media.PartTarget,
		MinRequestCount: 1,
		MinWindowBytes:  read("min_window", 3e3, 0, 60e3),
		WindowTime:      read.Duration("window_time", 0.15, 0, 1),
		MaxWindowBytes:  read("max_window", 30e3, 10e3, 500e3),
		KeepsSentParts:  true,
		SilenceTimeout:  read.Duration("timeout", 0.65, 0.6, 600),
		AttemptInterval: time.Second,
	}
}
