package baseline

// The results of `vaselka tune` on the tuning half of the reference traces (journal/player-baselines.md).
var (
	tunedHLSJS = map[string]float64{
		"fast_half_life": 0.214, "keep_factor": 0.584, "max_drift": 2.02, "max_rate": 1.2, "slow_half_life": 4.32,
		"stall_increase": 0.0144, "target_latency": 0.722, "timeout": 2.63, "up_factor": 0.824,
	}
	tunedExoPlayer = map[string]float64{
		"bandwidth_fraction": 0.531, "buffered_fraction": 0.499, "gain": 0.918, "initial_estimate": 8.37e+06,
		"median_weight": 436, "rate_range": 0.24, "resume_buffer": 0.0644, "stall_increase": 0.0262,
		"target_latency": 1.1, "timeout": 0.851,
	}
	tunedBOLA = map[string]float64{
		"abandon_multiplier": 1.99, "buffer_span": 0.759, "fast_half_life": 0.305, "max_drift": 0.426,
		"min_buffer": 1.32, "rate_range": 0.0729, "safety_factor": 0.787, "slow_half_life": 2.26,
		"target_latency": 2.49, "timeout": 1.06,
	}
	tunedLoLPlus = map[string]float64{
		"abandon_multiplier": 3.26, "fast_half_life": 0.184, "max_drift": 0.688, "min_buffer": 0.21,
		"rate_range": 0.18, "safety_factor": 0.715, "slow_half_life": 3.49, "slowdown_buffer": 0.102,
		"target_latency": 2.37, "timeout": 0.79,
	}
	tunedL2A = map[string]float64{
		"abandon_multiplier": 2.18, "fast_half_life": 0.975, "horizon": 4.75, "max_drift": 1.01,
		"rate_range": 0.0802, "reaction": 2.17, "safety_factor": 0.846, "slow_half_life": 5.14,
		"start_buffer": 1.91, "target_latency": 2.03, "timeout": 0.914,
	}
	tunedRobustMPC = map[string]float64{
		"horizon": 4, "lookahead": 0.181, "max_drift": 1.04, "rate_range": 0.102, "reserve": 1.82,
		"stall_penalty": 63, "switch_penalty": 0.125, "target_latency": 1.99, "timeout": 0.983, "window_length": 6,
		"window_time": 0.116,
	}
)
