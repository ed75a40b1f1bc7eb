package baseline

import (
	"vaselka/player"
	"vaselka/player/abr"
)

// The baselines' defaults are those of their sources, and their parameters are what an integrator can configure.

// withTimeout gives a baseline its source's only reaction to silence: a timeout, and then another host.
func withTimeout(read player.ParameterReader, timeout float64, baseline player.Strategy) player.Strategy {
	baseline.SilenceTimeout = read.Duration("timeout", timeout, 0.6, 20)
	baseline.AttemptInterval = baseline.SilenceTimeout
	return baseline
}

func readGoal(read player.ParameterReader) Goal {
	return Goal{Target: read("target_latency", 0, 0, 3)}
}

func readDualAverage(read player.ParameterReader, slowHalfLife, initial float64) DualAverage {
	return DualAverage{
		FastHalfLife: read("fast_half_life", 3, 0.1, 5),
		SlowHalfLife: read("slow_half_life", slowHalfLife, 0.5, 15),
		Initial:      initial,
	}
}

func buildHLSJS(read player.ParameterReader) player.Strategy {
	average := &HLSJSEstimator{DualAverage: readDualAverage(read, 9, 500e3)}
	return withTimeout(read, 10, player.Strategy{
		FetchMode: player.FetchListed,
		Estimator: average,
		Selector: &HLSJSSelector{
			KeepFactor: read("keep_factor", 0.95, 0.2, 1.2),
			UpFactor:   read("up_factor", 0.7, 0.2, 1.2),
			Estimator:  average,
		},
		Controller: &HLSJSController{
			Goal:          readGoal(read),
			MaxRate:       read("max_rate", 1, 1, 1.25),
			StallIncrease: read("stall_increase", 1, 0, 1),
			MaxDrift:      read("max_drift", 6, 0.05, 6),
		},
	})
}

func buildExoPlayer(read player.ParameterReader) player.Strategy {
	return withTimeout(read, 8, player.Strategy{
		FetchMode: player.FetchHinted,
		Estimator: &ExoPlayerEstimator{
			MaxWeight: read("median_weight", 2000, 200, 6000),
			// Media3 has a table by country and network type. This is a typical value for 4G.
			Initial: read("initial_estimate", 2.6e6, 0.3e6, 10e6),
		},
		Selector: &ExoPlayerSelector{
			BandwidthFraction: read("bandwidth_fraction", 0.7, 0.2, 1.2),
			BufferedFraction:  read("buffered_fraction", 0.75, 0, 1),
		},
		Controller: &ExoPlayerController{
			Goal:          readGoal(read),
			RateRange:     read("rate_range", 0.03, 0.01, 0.25),
			Gain:          read("gain", 0.1, 0.01, 1),
			StallIncrease: read("stall_increase", 0.5, 0, 1),
			ResumeBuffer:  read("resume_buffer", 2, 0, 2),
		},
	})
}

// dashParts is what the three rules of dash.js have in common.
type dashParts struct {
	average      *DashJSEstimator
	abandonRule  DashAbandonRule
	catchUp      *DashJSController
	safetyFactor float64
}

func readDashParts(read player.ParameterReader) dashParts {
	return dashParts{
		average:      &DashJSEstimator{DualAverage: readDualAverage(read, 8, 1e6)},
		abandonRule:  DashAbandonRule{DurationMultiplier: read("abandon_multiplier", 1.8, 1.1, 4)},
		safetyFactor: read("safety_factor", 0.9, 0.1, 1.2),
		catchUp: &DashJSController{
			Goal:      readGoal(read),
			RateRange: read("rate_range", 0.5, 0, 0.5),
			MaxDrift:  read("max_drift", 12, 0.05, 12),
		},
	}
}

func (d dashParts) assemble(read player.ParameterReader, selector abr.Selector) player.Strategy {
	return withTimeout(read, 20, player.Strategy{
		FetchMode: player.FetchSegment, Estimator: d.average, Selector: selector, Controller: d.catchUp,
	})
}

// buildBOLA scales the buffer levels from 10 s and 20 s, which a live stream at this latency never reaches.
func buildBOLA(read player.ParameterReader) player.Strategy {
	parts := readDashParts(read)
	minBuffer := read("min_buffer", 0.5, 0.1, 10)
	return parts.assemble(read, &BOLA{
		DashAbandonRule: parts.abandonRule, SafetyFactor: parts.safetyFactor,
		MinBuffer: minBuffer, TargetBuffer: minBuffer + read("buffer_span", 1.5, 0.1, 10),
	})
}

func buildLoLPlus(read player.ParameterReader) player.Strategy {
	parts := readDashParts(read)
	parts.catchUp.MinBuffer = read("slowdown_buffer", 0.5, 0.05, 2)
	return parts.assemble(read, &LoLPlus{
		DashAbandonRule: parts.abandonRule, SafetyFactor: parts.safetyFactor,
		MinBuffer: read("min_buffer", 0.3, 0, 2), TargetLatency: parts.catchUp.StartLatency(1.8),
	})
}

func buildL2A(read player.ParameterReader) player.Strategy {
	parts := readDashParts(read)
	return parts.assemble(read, &L2A{
		DashAbandonRule: parts.abandonRule, SafetyFactor: parts.safetyFactor, Estimator: parts.average,
		Horizon:     read("horizon", 4, 1, 16),
		StartBuffer: read("start_buffer", 1.5, 0, 2.5),
		Reaction:    read("reaction", 2, 1, 8),
	})
}

// buildRobustMPC completes a rule that comes without a live player with our pipelined fetch and dash.js's catch-up.
func buildRobustMPC(read player.ParameterReader) player.Strategy {
	return withTimeout(read, 10, player.Strategy{
		FetchMode:       player.FetchPipelined,
		Lookahead:       read.Duration("lookahead", 0.25, 0, 1),
		WindowTime:      read.Duration("window_time", 0.4, 0.1, 2),
		MaxWindowBytes:  200e3,
		MinRequestCount: 2,
		Estimator:       &RobustHarmonic{WindowLength: int(read("window_length", 5, 1, 10))},
		Selector: &RobustMPC{
			Horizon:       int(read("horizon", 5, 1, 5)),
			StallPenalty:  read("stall_penalty", 5, 1, 100),
			SwitchPenalty: read("switch_penalty", 1, 0, 3),
			Reserve:       read("reserve", 0, 0, 2),
		},
		Controller: &DashJSController{
			Goal:      readGoal(read),
			RateRange: read("rate_range", 0.5, 0, 0.5),
			MaxDrift:  read("max_drift", 12, 0.05, 12),
		},
	})
}
