package player

import (
	"math/rand/v2"

	"vaselka/player/abr"
	"vaselka/player/estimator"
	"vaselka/player/latency"
)

// The baselines' defaults are those of their sources, and their parameters are what an integrator can configure.

// withTimeout gives a baseline its source's only reaction to silence: a timeout, and then another host.
func withTimeout(parameters *parameterReader, timeout float64, baseline strategy) strategy {
	baseline.silenceTimeout = parameters.duration("timeout", timeout, 0.6, 20)
	baseline.attemptInterval = baseline.silenceTimeout
	return baseline
}

func readGoal(parameters *parameterReader) latency.Goal {
	return latency.Goal{Target: parameters.get("target_latency", 0, 0, 3)}
}

func readDualAverage(parameters *parameterReader, slowHalfLife, initial float64) estimator.DualAverage {
	return estimator.DualAverage{
		FastHalfLife: parameters.get("fast_half_life", 3, 0.1, 5),
		SlowHalfLife: parameters.get("slow_half_life", slowHalfLife, 0.5, 15),
		Initial:      initial,
	}
}

func buildHLSJS(parameters *parameterReader, _ *rand.Rand) strategy {
	average := &estimator.HLSJS{DualAverage: readDualAverage(parameters, 9, 500e3)}
	return withTimeout(parameters, 10, strategy{
		fetchMode: fetchListed,
		estimator: average,
		selector: &abr.HLSJS{
			KeepFactor: parameters.get("keep_factor", 0.95, 0.2, 1.2),
			UpFactor:   parameters.get("up_factor", 0.7, 0.2, 1.2),
			Estimator:  average,
		},
		controller: &latency.HLSJS{
			Goal:          readGoal(parameters),
			MaxRate:       parameters.get("max_rate", 1, 1, 1.25),
			StallIncrease: parameters.get("stall_increase", 1, 0, 1),
			MaxDrift:      parameters.get("max_drift", 6, 0.05, 6),
		},
	})
}

func buildExoPlayer(parameters *parameterReader, _ *rand.Rand) strategy {
	return withTimeout(parameters, 8, strategy{
		fetchMode: fetchHinted,
		estimator: &estimator.ExoPlayer{
			MaxWeight: parameters.get("median_weight", 2000, 200, 6000),
			// Media3 has a table by country and network type. This is a typical value for 4G.
			Initial: parameters.get("initial_estimate", 2.6e6, 0.3e6, 10e6),
		},
		selector: &abr.ExoPlayer{
			BandwidthFraction: parameters.get("bandwidth_fraction", 0.7, 0.2, 1.2),
			BufferedFraction:  parameters.get("buffered_fraction", 0.75, 0, 1),
		},
		controller: &latency.ExoPlayer{
			Goal:          readGoal(parameters),
			RateRange:     parameters.get("rate_range", 0.03, 0.01, 0.25),
			Gain:          parameters.get("gain", 0.1, 0.01, 1),
			StallIncrease: parameters.get("stall_increase", 0.5, 0, 1),
			ResumeBuffer:  parameters.get("resume_buffer", 2, 0, 2),
		},
	})
}

// dashParts is what the three rules of dash.js have in common.
type dashParts struct {
	average      *estimator.DashJS
	abandonRule  abr.DashAbandonRule
	catchUp      *latency.DashJS
	safetyFactor float64
}

func readDashParts(parameters *parameterReader) dashParts {
	return dashParts{
		average:      &estimator.DashJS{DualAverage: readDualAverage(parameters, 8, 1e6)},
		abandonRule:  abr.DashAbandonRule{DurationMultiplier: parameters.get("abandon_multiplier", 1.8, 1.1, 4)},
		safetyFactor: parameters.get("safety_factor", 0.9, 0.1, 1.2),
		catchUp: &latency.DashJS{
			Goal:      readGoal(parameters),
			RateRange: parameters.get("rate_range", 0.5, 0, 0.5),
			MaxDrift:  parameters.get("max_drift", 12, 0.05, 12),
		},
	}
}

func (d dashParts) assemble(parameters *parameterReader, selector abr.Selector) strategy {
	return withTimeout(parameters, 20, strategy{
		fetchMode: fetchSegment, estimator: d.average, selector: selector, controller: d.catchUp,
	})
}

// buildBOLA scales the buffer levels from 10 s and 20 s, which a live stream at this latency never reaches.
func buildBOLA(parameters *parameterReader, _ *rand.Rand) strategy {
	parts := readDashParts(parameters)
	minBuffer := parameters.get("min_buffer", 0.5, 0.1, 10)
	return parts.assemble(parameters, &abr.BOLA{
		DashAbandonRule: parts.abandonRule, SafetyFactor: parts.safetyFactor,
		MinBuffer: minBuffer, TargetBuffer: minBuffer + parameters.get("buffer_span", 1.5, 0.1, 10),
	})
}

func buildLoLPlus(parameters *parameterReader, _ *rand.Rand) strategy {
	parts := readDashParts(parameters)
	parts.catchUp.MinBuffer = parameters.get("slowdown_buffer", 0.5, 0.05, 2)
	return parts.assemble(parameters, &abr.LoLPlus{
		DashAbandonRule: parts.abandonRule, SafetyFactor: parts.safetyFactor,
		MinBuffer: parameters.get("min_buffer", 0.3, 0, 2), TargetLatency: parts.catchUp.StartLatency(1.8),
	})
}

func buildL2A(parameters *parameterReader, _ *rand.Rand) strategy {
	parts := readDashParts(parameters)
	return parts.assemble(parameters, &abr.L2A{
		DashAbandonRule: parts.abandonRule, SafetyFactor: parts.safetyFactor, Estimator: parts.average,
		Horizon:     parameters.get("horizon", 4, 1, 16),
		StartBuffer: parameters.get("start_buffer", 1.5, 0, 2.5),
		Reaction:    parameters.get("reaction", 2, 1, 8),
	})
}

// buildRobustMPC completes a rule that comes without a live player with our pipelined fetch and dash.js's catch-up.
func buildRobustMPC(parameters *parameterReader, _ *rand.Rand) strategy {
	return withTimeout(parameters, 10, strategy{
		fetchMode:  fetchPipelined,
		lookahead:  parameters.duration("lookahead", 0.25, 0, 1),
		windowTime: parameters.duration("window_time", 0.4, 0.1, 2),
		maxWindow:  200e3,
		estimator:  &estimator.RobustHarmonic{WindowLength: int(parameters.get("window_length", 5, 1, 10))},
		selector: &abr.RobustMPC{
			Horizon:       int(parameters.get("horizon", 5, 1, 5)),
			StallPenalty:  parameters.get("stall_penalty", 5, 1, 100),
			SwitchPenalty: parameters.get("switch_penalty", 1, 0, 3),
			Reserve:       parameters.get("reserve", 0, 0, 2),
		},
		controller: &latency.DashJS{
			Goal:      readGoal(parameters),
			RateRange: parameters.get("rate_range", 0.5, 0, 0.5),
			MaxDrift:  parameters.get("max_drift", 12, 0.05, 12),
		},
	})
}
