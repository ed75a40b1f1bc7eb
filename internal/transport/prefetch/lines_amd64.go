package prefetch

// loadLines prefetches the cache lines of the addresses [start, end), which need not be valid.
func loadLines(start, end uintptr)
