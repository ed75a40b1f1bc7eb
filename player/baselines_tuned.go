package player

// The results of `vaselka tune` on the tuning half of the reference traces (journal/player-baselines.md).
var (
	tunedHLSJS = map[string]float64{
		"target_latency": 1.6, "max_drift": 1.3, "max_rate": 1.15, "stall_increase": 0, "timeout": 1,
		"fast_half_life": 0.5, "slow_half_life": 3, "up_factor": 0.85, "keep_factor": 0.9,
	}
	tunedExoPlayer = map[string]float64{
		"target_latency": 1, "rate_range": 0.24, "gain": 0.8, "stall_increase": 0, "resume_buffer": 0.1,
		"timeout": 1, "initial_estimate": 6e6, "bandwidth_fraction": 0.9, "buffered_fraction": 0.2,
	}
	tunedBOLA = map[string]float64{
		"target_latency": 2.5, "max_drift": 0.5, "rate_range": 0.14, "timeout": 1, "fast_half_life": 0.5,
		"slow_half_life": 3, "safety_factor": 0.9,
	}
	tunedLoLPlus = map[string]float64{
		"target_latency": 2.5, "max_drift": 0.5, "rate_range": 0.14, "timeout": 1, "fast_half_life": 0.5,
		"slow_half_life": 3, "safety_factor": 0.9,
	}
	tunedL2A = map[string]float64{
		"target_latency": 2.5, "max_drift": 0.5, "rate_range": 0.14, "timeout": 1, "fast_half_life": 0.5,
		"slow_half_life": 3, "safety_factor": 0.9,
	}
	tunedRobustMPC = map[string]float64{
		"target_latency": 2.2, "max_drift": 0.75, "rate_range": 0.14, "timeout": 1, "horizon": 3, "reserve": 1.2,
		"window_time": 0.2, "stall_penalty": 30,
	}
)
