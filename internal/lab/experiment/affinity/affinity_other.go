//go:build !linux

package affinity

import "errors"

// ListAllowedCores fails, because only Linux has CPU affinity.
func ListAllowedCores() (Cores, error) { return nil, errors.New("CPU affinity needs Linux") }
