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
}

// deadline is the latency, in seconds, within which a frame counts towards deal reach.
const deadline = 3.0

func buildVaselka(parameters *parameterReader, random *rand.Rand) strategy {
	return strategy{
		estimator: &estimator.Pooled{
			FastHalfLife: parameters.get("fast_half_life", 0.5, 0.1, 2),
			SlowHalfLife: parameters.get("slow_half_life", 3, 0.5, 10),
		},
		selector: &abr.Deadline{
			Deadline:      deadline,
			KeepFactor:    parameters.get("keep_factor", 0.8, 0.4, 1.4),
			UpFactor:      parameters.get("up_factor", 0.78, 0.3, 1.2),
			MaxLag:        parameters.get("max_lag", 0.4, 0.2, 2),
			AbandonMargin: parameters.get("abandon_margin", 1, -1, 2),
			StartMargin:   parameters.get("start_margin", 0.3, -0.5, 1.5),
			SkipMargin:    parameters.get("skip_margin", 0, -0.5, 1),
			SkipFloor:     parameters.get("skip_floor", 0.3, 0.05, 2),
			OldestWeight:  parameters.get("oldest_weight", 1, 0, 2),
			LowFactor:     parameters.get("low_factor", 0, 0, 1e9),
			StallTime:     parameters.get("stall_time", 0.2, 0.05, 1),
			RefetchBias:   parameters.get("refetch_bias", 0, -1, 2),
			Random:        random,
		},
		controller: &latency.Deadline{
			Target:    parameters.get("target_latency", 2.45, 1, 2.9),
			Deadline:  deadline - parameters.get("deadline_margin", 0.02, 0, 0.3),
			LowBuffer: parameters.get("low_buffer", 1, 0, 2),
		},
		fetchMode:       fetchPipelined,
		lookahead:       parameters.getDuration("lookahead", 0.25, 0, 1.5),
		windowTime:      parameters.getDuration("window_time", 0.15, 0, 2),
		minWindow:       parameters.get("min_window", 4e3, 0, 60e3),
		maxWindow:       parameters.get("max_window", 100e3, 30e3, 500e3),
		handshakeGrace:  parameters.getDuration("handshake_grace", 0.5, 0, 2),
		silenceTimeout:  parameters.getDuration("silence_timeout", 0.65, 0.6, 60),
		attemptInterval: parameters.getDuration("attempt_interval", 0.45, 0.1, 2),
	}
}
