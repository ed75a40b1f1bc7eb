package tun

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"vaselka/internal/lab/network/shaper"
)

// deviceQueueLength is the most that the kernel accepts. An edge writes a part to all viewers in the same instant.
const deviceQueueLength = 1<<15 - 1

// runIP runs commands of iproute2, and returns their JSON output.
func runIP(commands ...string) ([]byte, error) {
	command := exec.Command("ip", "-json", "-statistics", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("ip %s: %w: %s", strings.Join(commands, "; "), err, output)
	}
	return output, nil
}

// kernelDevice is a non-blocking TUN device without offloads, so each read is one packet.
type kernelDevice struct {
	name       string
	descriptor int
}

// OpenDevice creates a TUN device that can carry loopback addresses, and returns its non-blocking descriptor.
func OpenDevice(name string) (descriptor int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err == nil {
		// Servers listen on 127.0.0.0/8, which the kernel otherwise refuses to route over a device.
		err = os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/route_localnet", []byte("1"), 0)
	}
	if err != nil {
		return 0, errors.Join(fmt.Errorf("create %s: %w", name, err), unix.Close(descriptor))
	}
	return descriptor, nil
}

func openKernelDevice(name string, subnet netip.Prefix, congestionControl shaper.CongestionControl) (*kernelDevice, error) {
	descriptor, err := OpenDevice(name)
	if err != nil {
		return nil, err
	}
	opened := &kernelDevice{name: name, descriptor: descriptor}
	if err := opened.configure(subnet, cmp.Or(congestionControl, shaper.CongestionControlBBR)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure %s: %w", name, err), unix.Close(descriptor))
	}
	return opened, nil
}

func (d *kernelDevice) configure(subnet netip.Prefix, congestionControl shaper.CongestionControl) error {
	_, err := runIP(
		fmt.Sprintf("link set %s mtu %d txqueuelen %d up", d.name, shaper.MaxPacketSize, deviceQueueLength),
		fmt.Sprintf("address add %v dev %s noprefixroute", subnet, d.name),
		fmt.Sprintf("route add %v dev %s src %v congctl %s", subnet.Masked(), d.name, subnet.Addr(), congestionControl))
	return err
}

// read returns 0 if no packet is waiting.
func (d *kernelDevice) read(buffer []byte) (int, error) {
	size, err := unix.Read(d.descriptor, buffer)
	if errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return max(0, size), os.NewSyscallError("read "+d.name, err)
}

func (d *kernelDevice) write(data []byte) error {
	if _, err := unix.Write(d.descriptor, data); err != nil {
		return os.NewSyscallError("write "+d.name, err)
	}
	return nil
}

func (d *kernelDevice) waitUntilReadable(timeout time.Duration) {
	timespec := unix.NsecToTimespec(int64(timeout))
	// An interruption only ends the wait early.
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(d.descriptor), Events: unix.POLLIN}}, &timespec, nil)
}

// sleep is finer than time.Sleep, which rounds up to a millisecond.
func sleep(duration time.Duration) {
	if timespec := unix.NsecToTimespec(int64(duration)); duration > 0 {
		_ = unix.Nanosleep(&timespec, nil) // An interruption only ends the sleep early.
	}
}

// close removes the device, and returns the number of packets that overflowed its queue.
func (d *kernelDevice) close() (int64, error) {
	defer unix.Close(d.descriptor)
	output, err := runIP("link show " + d.name)
	if err != nil {
		return 0, err
	}
	var links [1]struct {
		Stats64 struct{ TX struct{ Dropped int64 } }
	}
	err = json.Unmarshal(output, &links)
	return links[0].Stats64.TX.Dropped, err
}
