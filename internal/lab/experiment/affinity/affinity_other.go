//go:build !linux

package affinity

import "errors"

var errUnsupported = errors.New("CPU affinity needs Linux")

// ListAllowedCores fails on this system.
func ListAllowedCores() (Cores, error) { return nil, errUnsupported }

// PinProcess fails on this system.
func (Cores) PinProcess(int) error { return errUnsupported }
