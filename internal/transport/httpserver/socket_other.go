//go:build !linux

package httpserver

import "errors"

func setCongestionControl(int, string) error { return errors.ErrUnsupported }

func readCongestion(int) (isCongested, isKnown bool) { return false, false }
