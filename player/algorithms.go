package player

import (
	"math/rand/v2"

	"vaselka/player/abr"
	"vaselka/player/estimator"
	"vaselka/player/latency"
)

type algorithm struct {
	name  string
	build func(parameters *parameterReader, random *rand.Rand) strategy
	// tuned replaces the defaults that build declares.
	tuned map[string]float64
}

var algorithms = []algorithm{
	{name: "vaselka", build: buildVaselka},
	{name: "hlsjs", build: buildHLSJS},
	{name: "exoplayer", build: buildExoPlayer},
	{name: "bola", build: buildBOLA},
	{name: "lolp", build: buildLoLPlus},
	{name: "l2a", build: buildL2A},
	{name: "robustmpc", build: buildRobustMPC},
	{name: "hlsjs-tuned", build: buildHLSJS, tuned: tunedHLSJS},
	{name: "exoplayer-tuned", build: buildExoPlayer, tuned: tunedExoPlayer},
	{name: "bola-tuned", build: buildBOLA, tuned: tunedBOLA},
	{name: "lolp-tuned", build: buildLoLPlus, tuned: tunedLoLPlus},
	{name: "l2a-tuned", build: buildL2A, tuned: tunedL2A},
	{name: "robustmpc-tuned", build: buildRobustMPC, tuned: tunedRobustMPC},
}

// deadline is the latency, in seconds, within which a frame counts towards deal reach.
const deadline = 3.0

// buildVaselka has the defaults that `vaselka tune` found (journal/player-deal-reach.md, journal/player-crowd.md).
func buildVaselka(parameters *parameterReader, random *rand.Rand) strategy {
	return strategy{
		estimator: &estimator.Pooled{
			FastHalfLife: parameters.get("fast_half_life", 1.58, 0.1, 3),
			SlowHalfLife: parameters.get("slow_half_life", 2.35, 0.5, 10),
		},
		selector: &abr.Deadline{
			Deadline:      deadline,
			UpFactor:      parameters.get("up_factor", 0.8, 0, 2),
			Probe:         parameters.get("probe", 0.57, 0, 2),
			Caution:       parameters.get("caution", 3, 0, 30),
			KeepFactor:    parameters.get("keep_factor", 1.15, 0.4, 1.4),
			KeepLag:       parameters.get("keep_lag", 0.728, 0, 1),
			MaxLag:        parameters.get("max_lag", 0.15, 0.1, 2),
			MaxLimitedLag: parameters.get("max_limited_lag", 0.6, 0.2, 2),
			BacklogWeight: parameters.get("backlog_weight", 1.55, 0, 2),
			AbandonLag:    parameters.get("abandon_lag", 1.1, 0.3, 2),
			AbandonMargin: parameters.get("abandon_margin", 0.8, -1, 2),
			SkipMargin:    parameters.get("skip_margin", 0.1, -0.5, 1.5),
			Limit:         abr.CongestionLimit{CongestionSettings: readCongestionSettings(parameters)},
			Random:        random,
		},
		controller: &latency.Deadline{
			Target:    parameters.get("target_latency", 2.45, 1, 2.9),
			Deadline:  parameters.get("seek_latency", deadline, deadline-0.5, 1000),
			LowBuffer: parameters.get("low_buffer", 1.68, 0, 2),
		},
		fetchMode:          fetchPipelined,
		lookahead:          parameters.duration("lookahead", 0.0551, 0, 1),
		minWindow:          parameters.get("min_window", 4e3, 0, 60e3),
		windowTime:         parameters.duration("window_time", 0.1, 0, 1),
		maxWindow:          parameters.get("max_window", 80e3, 30e3, 500e3),
		committedByteCount: parameters.get("committed_bytes", 200e3, 0, 500e3),
		silenceTimeout:     parameters.duration("timeout", 0.65, 0.6, 600),
		attemptInterval:    parameters.duration("attempt_interval", 1, 0.1, 2),
	}
}

func readCongestionSettings(parameters *parameterReader) abr.CongestionSettings {
	return abr.CongestionSettings{
		StandingLag:    parameters.get("standing_lag", 0.0721, 0, 0.2),
		StandingSpan:   parameters.get("standing_span", 0.0702, 0.05, 1),
		TrendGain:      parameters.get("trend_gain", 2.1, 0, 4),
		MeanLag:        parameters.get("mean_lag", 0.042, 0, 0.2),
		MeanSpan:       parameters.get("mean_span", 0.22, 0.03, 0.8),
		StartLevel:     parameters.get("start_level", 1.91, 0, 4),
		StartRise:      parameters.get("start_rise", 0.674, 0.3, 1),
		Onset:          parameters.get("onset", 0.0168, 0, 0.5),
		Rise:           parameters.get("rise", 0.003, 0, 0.06),
		RiseGrowth:     parameters.get("rise_growth", 0.00114, 0, 0.004),
		MaxRise:        parameters.get("max_rise", 0.07, 0.02, 0.2),
		FailureBackoff: parameters.get("failure_backoff", 0.986, 0, 10),
		Fall:           parameters.get("fall", 0.55, 0, 2),
		FallExponent:   parameters.get("fall_exponent", 1.63, 0, 2),
		Persistence:    parameters.get("persistence", 2, 0, 20),
		SlackWeight:    parameters.get("slack_weight", 0.55, 0, 1),
		Pull:           parameters.get("pull", 0.15, 0, 2),
		Headroom:       parameters.get("headroom", 0.281, 0, 2),
		Hysteresis:     parameters.get("hysteresis", 0.256, 0, 1),
	}
}
