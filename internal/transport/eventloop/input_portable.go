//go:build !linux || portable

package eventloop

import "time"

func enableQueueSizes(int) {}

func discard(descriptor, size int) (discardedSize int, isDrained bool, err error) {
	discardedSize, err = receive(descriptor, make([]byte, size))
	return discardedSize, discardedSize < size, err
}

func enableArrivalTimes(int) bool { return false }

func receiveWithArrivalTime(descriptor int, buffer []byte) (int, time.Time, error) {
	size, err := receive(descriptor, buffer)
	return size, time.Time{}, err
}
