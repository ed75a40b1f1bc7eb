//go:build !linux

package loadgen

import "time"

func prepareHeap(int, time.Time) []byte { return nil }
