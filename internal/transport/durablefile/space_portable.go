//go:build !linux

package durablefile

import (
	"errors"
	"os"
)

// LacksSpace is false, because the free space is unknown.
func LacksSpace(*os.File, int64) bool { return false }

// ReserveRange is not supported.
func ReserveRange(*os.File, int64, int64) error { return errors.ErrUnsupported }
