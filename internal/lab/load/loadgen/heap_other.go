//go:build !linux

package loadgen

func reserveHugePages(int) {}
