package sandbox

// IsAvailable reports whether Start can deny a program the node's files.
func IsAvailable() bool { return readLandlockVersion() >= 1 }
