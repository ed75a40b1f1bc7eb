//go:build !linux

package httpserver

import "errors"

func setCongestionControl(int, string) error { return errors.ErrUnsupported }

func isCongested(int) bool { return false }
