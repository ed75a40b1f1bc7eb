package wire

import (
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
		UnsentSize:   int(info.Notsent_bytes),
		IsIdle:       info.Unacked == 0 && info.Notsent_bytes == 0,
	}, nil
}

func limitRate(descriptor, bytesPerSecond int) error {
	return os.NewSyscallError("setsockopt SO_MAX_PACING_RATE", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond))
}

func selectBBR(descriptor int) error {
	return os.NewSyscallError("setsockopt TCP_CONGESTION bbr", unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
}
