package chaos

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/lab/network/shaper/tun"
)

const (
	// delayMark is the mark of the packets that a delay fault applies to. The links of a scenario have the following ones.
	delayMark             = 1000
	maxDelayedPacketCount = 1 << 16
	// maxBottleneckDelay is the length of the queue at a device's bottleneck.
	maxBottleneckDelay = 200 * time.Millisecond
)

// delayDevice is a TUN device that returns each packet after a delay. It replaces netem, which many kernels lack.
type delayDevice struct {
	// delay is a time.Duration.
	delay     atomic.Int64
	lossShare float64
	// mbps is 0 without a bottleneck.
	mbps float64
	// maxQueueDelay is 0 for maxBottleneckDelay.
	maxQueueDelay time.Duration
}

// prepareRoutingRules lets the rules for marks precede the table of local addresses.
var prepareRoutingRules = sync.OnceValue(func() error {
	return namespace.RunCommand("rule add pref 2 lookup local\nrule del pref 0", "ip", "-batch", "-")
})

// openFaultDevice returns the device for delayMark.
var openFaultDevice = sync.OnceValues(func() (*delayDevice, error) {
	device := &delayDevice{}
	return device, device.open(delayMark)
})

// open routes the packets with a mark through the device, which lasts as long as the process's private network namespace.
func (d *delayDevice) open(mark int) error {
	if err := prepareRoutingRules(); err != nil {
		return err
	}
	name := fmt.Sprintf("delay%d", mark)
	descriptor, err := tun.OpenDevice(name)
	if err != nil {
		return err
	}
	go d.returnPackets(os.NewFile(uintptr(descriptor), name), rand.New(rand.NewPCG(uint64(mark), 0)))
	if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/accept_local", []byte("1"), 0); err != nil {
		return err
	}
	return namespace.RunCommand(fmt.Sprintf(`link set %[1]s mtu 65535 txqueuelen 10000 up
		route add default dev %[1]s table %[2]d
		rule add pref 1 fwmark %[2]d lookup %[2]d`, name, mark), "ip", "-batch", "-")
}

func (d *delayDevice) returnPackets(file *os.File, random *rand.Rand) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, maxDelayedPacketCount)
	defer close(packets)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueTime))
			_, _ = file.Write(next.data) // TCP repeats a packet that is lost.
		}
	}()
	buffer := make([]byte, 1<<16)
	var idleTime time.Time
	for {
		size, err := file.Read(buffer)
		if err != nil {
			return
		}
		if now := time.Now(); idleTime.Before(now) {
			idleTime = now
		}
		if random.Float64() < d.lossShare || time.Until(idleTime) > cmp.Or(d.maxQueueDelay, maxBottleneckDelay) {
			continue
		}
		if d.mbps > 0 {
			idleTime = idleTime.Add(time.Duration(float64(8*size) / d.mbps * float64(time.Microsecond)))
		}
		packets <- packet{bytes.Clone(buffer[:size]), idleTime.Add(time.Duration(d.delay.Load()))}
	}
}
