//go:build !linux

package httpserver

func requestShortTimeSlices() error { return nil }

func lowerThreadPriority() error { return nil }
