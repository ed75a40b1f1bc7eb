package player

import (
	"math/rand/v2"

	"vaselka/player/abr"
	"vaselka/player/estimator"
	"vaselka/player/latency"
)

// DefaultAlgorithm aims to display every frame within the deadline, at the highest bitrate that allows.
var DefaultAlgorithm Algorithm = deadlineAlgorithm{}

type deadlineAlgorithm struct{}

func (deadlineAlgorithm) Name() string { return "vaselka" }

// deadline is the latency, in seconds, within which a frame counts towards deal reach.
const deadline = 3.0

// NewStrategy has the defaults that `vaselka tune` found (journal/player-deal-reach.md, journal/player-crowd.md).
func (deadlineAlgorithm) NewStrategy(read ParameterReader, random *rand.Rand) Strategy {
	return Strategy{
		Estimator: &estimator.Pooled{
			FastHalfLife: read("fast_half_life", 1.58, 0.1, 3),
			SlowHalfLife: read("slow_half_life", 2.35, 0.5, 10),
		},
		Selector: &abr.Deadline{
			Deadline:      deadline,
			UpFactor:      read("up_factor", 0.8, 0, 2),
			Probe:         read("probe", 0.57, 0, 2),
			Caution:       read("caution", 3, 0, 30),
			KeepFactor:    read("keep_factor", 1.15, 0.4, 1.4),
			KeepLag:       read("keep_lag", 0.728, 0, 1),
			MaxLag:        read("max_lag", 0.15, 0.1, 2),
			MaxLimitedLag: read("max_limited_lag", 0.6, 0.2, 2),
			BacklogWeight: read("backlog_weight", 1.55, 0, 2),
			AbandonLag:    read("abandon_lag", 1.1, 0.3, 2),
			AbandonMargin: read("abandon_margin", 0.8, -1, 2),
			SkipMargin:    read("skip_margin", 0.1, -0.5, 1.5),
			Limit:         abr.CongestionLimit{CongestionSettings: readCongestionSettings(read)},
			Random:        random,
		},
		Controller: &latency.Deadline{
			Target:    read("target_latency", 2.45, 1, 2.9),
			Deadline:  read("seek_latency", deadline, deadline-0.5, 1000),
			LowBuffer: read("low_buffer", 1.68, 0, 2),
		},
		FetchMode:       FetchPipelined,
		Lookahead:       read.Duration("lookahead", 0.0551, 0, 1),
		MinWindowBytes:  read("min_window", 4e3, 0, 60e3),
		WindowTime:      read.Duration("window_time", 0.1, 0, 1),
		MaxWindowBytes:  read("max_window", 80e3, 30e3, 500e3),
		CommittedBytes:  read("committed_bytes", 200e3, 0, 500e3),
		SilenceTimeout:  read.Duration("timeout", 0.65, 0.6, 600),
		AttemptInterval: read.Duration("attempt_interval", 1, 0.1, 2),
	}
}

func readCongestionSettings(read ParameterReader) abr.CongestionSettings {
	return abr.CongestionSettings{
		StandingLag:    read("standing_lag", 0.0721, 0, 0.2),
		StandingSpan:   read("standing_span", 0.0702, 0.05, 1),
		TrendGain:      read("trend_gain", 2.1, 0, 4),
		MeanLag:        read("mean_lag", 0.042, 0, 0.2),
		MeanSpan:       read("mean_span", 0.22, 0.03, 0.8),
		StartLevel:     read("start_level", 1.91, 0, 4),
		StartRise:      read("start_rise", 0.674, 0.3, 1),
		Onset:          read("onset", 0.0168, 0, 0.5),
		Rise:           read("rise", 0.003, 0, 0.06),
		RiseGrowth:     read("rise_growth", 0.00114, 0, 0.004),
		MaxRise:        read("max_rise", 0.07, 0.02, 0.2),
		FailureBackoff: read("failure_backoff", 0.986, 0, 10),
		Fall:           read("fall", 0.55, 0, 2),
		FallExponent:   read("fall_exponent", 1.63, 0, 2),
		Persistence:    read("persistence", 2, 0, 20),
		SlackWeight:    read("slack_weight", 0.55, 0, 1),
		Pull:           read("pull", 0.15, 0, 2),
		Headroom:       read("headroom", 0.281, 0, 2),
		Hysteresis:     read("hysteresis", 0.256, 0, 1),
	}
}
