//go:build !linux

package suspension

import "time"

var processStartTime = time.Now()

// ReadBootTime omits suspensions: only Linux is supported in production.
func ReadBootTime() time.Duration { return time.Since(processStartTime) }
