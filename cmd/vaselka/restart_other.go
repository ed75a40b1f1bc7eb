//go:build !linux

package main

func inheritParentDeathSignal() error { return nil }
