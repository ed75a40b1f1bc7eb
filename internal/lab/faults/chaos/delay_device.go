package chaos

import (
	"bytes"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/lab/network/shaper/tun"
)

const (
	delayDeviceName = "delay"
	// delayMark is the packet mark and the number of the routing table that lead to the device.
	delayMark             = "77"
	maxDelayedPacketCount = 1 << 14
)

// delayDevice is a TUN device that returns each packet after a delay. It replaces netem, which many kernels lack.
type delayDevice struct {
	file *os.File
	// delay is a time.Duration.
	delay atomic.Int64
}

// openDelayDevice returns the device, which lasts as long as the process's private network namespace.
var openDelayDevice = sync.OnceValues(func() (*delayDevice, error) {
	descriptor, err := tun.OpenDevice(delayDeviceName)
	if err != nil {
		return nil, err
	}
	device := &delayDevice{file: os.NewFile(uintptr(descriptor), delayDeviceName)}
	go device.returnPackets()
	if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+delayDeviceName+"/accept_local", []byte("1"), 0); err != nil {
		return nil, err
	}
	return device, namespace.RunCommand(strings.Join([]string{
		"link set " + delayDeviceName + " mtu 65535 txqueuelen 10000 up",
		"route add default dev " + delayDeviceName + " table " + delayMark,
		"rule add pref 1 fwmark " + delayMark + " lookup " + delayMark,
		"rule add pref 2 lookup local",
		"rule del pref 0",
	}, "\n"), "ip", "-batch", "-")
})

func (d *delayDevice) returnPackets() {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, maxDelayedPacketCount)
	defer close(packets)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueTime))
			_, _ = d.file.Write(next.data) // TCP repeats a packet that is lost.
		}
	}()
	buffer := make([]byte, 1<<16)
	for {
		size, err := d.file.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{bytes.Clone(buffer[:size]), time.Now().Add(time.Duration(d.delay.Load()))}
	}
}
