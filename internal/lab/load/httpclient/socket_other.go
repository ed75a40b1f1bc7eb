//go:build !linux

package httpclient

func deferPortSelection(int) error { return nil }

func selectReno(int) {}
