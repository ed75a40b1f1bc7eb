//go:build !linux

package tun

import (
	"errors"
	"net/netip"
	"time"

	"vaselka/internal/lab/network/shaper"
)

var errUnsupported = errors.New("the packet-level shaper needs Linux; use shaper: stream")

type kernelDevice struct{}

func openKernelDevice(string, netip.Prefix, shaper.CongestionControl) (*kernelDevice, error) {
	return nil, errUnsupported
}

func (*kernelDevice) read([]byte) (int, error)        { return 0, errUnsupported }
func (*kernelDevice) write([]byte) error              { return errUnsupported }
func (*kernelDevice) waitUntilReadable(time.Duration) {}
func (*kernelDevice) close() (int64, error)           { return 0, errUnsupported }

func sleep(duration time.Duration) { time.Sleep(duration) }

// OpenDevice needs Linux.
func OpenDevice(string) (descriptor int, err error) { return 0, errors.ErrUnsupported }
