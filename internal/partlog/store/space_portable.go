//go:build !linux

package store

import (
	"errors"
	"os"
)

// PunchHole implements File.
func (diskFile) PunchHole(int64, int64) error { return errors.ErrUnsupported }

// FindFirstHole implements File.
func (diskFile) FindFirstHole() (int64, error) { return 0, errors.ErrUnsupported }

func allocateRange(*os.File, int64, int64) error { return errors.ErrUnsupported }
