//go:build !linux

package wire

import "errors"

func readPath(int) (Path, error) { return Path{}, errors.ErrUnsupported }

func limitRate(int, int) error { return errors.ErrUnsupported }

func selectBBR(int) error { return errors.ErrUnsupported }

func restartBBR(int) error { return errors.ErrUnsupported }
