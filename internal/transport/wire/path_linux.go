package wire

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func readPath(descriptor int) (Path, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Path{}, os.NewSyscallError("getsockopt TCP_INFO", err)
	}
	return Path{
		RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
		// Min_rtt is the largest value until the first sample, and Rtt is then 0.
		MinRoundTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		DeliveryRate: float64(info.Delivery_rate),
		Bandwidth:    readBandwidth(descriptor),
		UnsentSize:   int(info.Notsent_bytes),
		IsIdle:       info.Unacked == 0 && info.Notsent_bytes == 0,
	}, nil
}

// minStartupGain is a pacing gain of 2, in BBR's units. Only its start-up exceeds that.
const minStartupGain = 2 << 8

func readBandwidth(descriptor int) float64 {
	info, err := unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
	if err != nil || info.Pacing_gain == 0 || info.Pacing_gain > minStartupGain {
		return 0
	}
	return float64(uint64(info.Bw_hi)<<32 | uint64(info.Bw_lo))
}

func limitRate(descriptor, bytesPerSecond int) error {
	return os.NewSyscallError("setsockopt SO_MAX_PACING_RATE", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond))
}

func selectBBR(descriptor int) error { return selectCongestionControl(descriptor, "bbr") }

// restartBBR goes by way of Reno, which every user may select, because the kernel ignores a selection of the present algorithm.
func restartBBR(descriptor int) error {
	name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || name != "bbr" {
		return os.NewSyscallError("getsockopt TCP_CONGESTION", err)
	}
	return errors.Join(selectCongestionControl(descriptor, "reno"), selectBBR(descriptor))
}

func selectCongestionControl(descriptor int, name string) error {
	return os.NewSyscallError("setsockopt TCP_CONGESTION "+name, unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name))
}
