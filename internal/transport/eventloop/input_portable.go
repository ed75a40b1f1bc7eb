//go:build !linux || portable

package eventloop

import "time"

func discard(descriptor, size int) (int, error) { return receive(descriptor, make([]byte, size)) }

func enableArrivalTimes(int) bool { return false }

func receiveWithArrivalTime(descriptor int, buffer []byte) (int, time.Time, error) {
	size, err := receive(descriptor, buffer)
	return size, time.Time{}, err
}
