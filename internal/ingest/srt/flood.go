package srt

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// The kernel drops the datagrams of a full socket whoever sent them. An address that floods the listener's socket therefore gets
// its own, and so does a port that floods that one. See journal/srt-receiver.md.

const (
	// A socket is flooded if floodSampleCount datagrams without a connection arrive within floodSampleDuration.
	floodSampleCount, floodSampleDuration = 256, 50 * time.Millisecond
	// There are at most maxFloodSocketCount sockets for addresses, and as many for ports.
	maxFloodSocketCount = 64
	floodSocketLifetime = 30 * time.Second
	// floodReadInterval limits the rate at which a flooding port is answered.
	floodReadInterval = 10 * time.Millisecond
)

// floodSampler selects one of every floodSampleCount datagrams of a flood, and so mostly those of its sources.
type floodSampler struct {
	count     int
	startTime time.Time
}

func (s *floodSampler) sampleDatagram() (isSelected bool) {
	if s.count++; s.count < floodSampleCount {
		return false
	}
	isSelected = time.Since(s.startTime) < floodSampleDuration
	s.count, s.startTime = 0, time.Now()
	return isSelected
}

// floodSockets holds the sockets of flooding sources. It is safe for concurrent use.
type floodSockets struct {
	mutex    sync.Mutex
	sockets  map[netip.AddrPort]*net.UDPConn
	isClosed bool
}

// openSocket returns a new socket for source, or nil. On Linux, port 0 stands for all ports.
func (f *floodSockets) openSocket(sender peer, source netip.AddrPort) *net.UDPConn {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed || f.sockets[source] != nil || len(f.sockets) == maxFloodSocketCount {
		return nil
	}
	socket, err := sender.connectSocket(source)
	if err != nil {
		return nil // The source keeps its present queue.
	} else if f.sockets == nil {
		f.sockets = map[netip.AddrPort]*net.UDPConn{}
	}
	f.sockets[source] = socket
	return socket
}

func (f *floodSockets) closeSocket(source netip.AddrPort) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if socket := f.sockets[source]; socket != nil {
		_ = socket.Close()
		delete(f.sockets, source)
	}
}

func (f *floodSockets) closeAll() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	for _, socket := range f.sockets {
		_ = socket.Close()
	}
}

// isolateSender gives the address of sender its own queue, or with isPerPort its address and port.
func (l *Listener) isolateSender(sender peer, isPerPort bool) {
	sockets, source := &l.floodingAddresses, netip.AddrPortFrom(sender.address.Addr(), 0)
	if isPerPort {
		sockets, source = &l.floodingPorts, sender.address
	}
	if socket := sockets.openSocket(sender, source); socket != nil {
		sender.controlMessage = bytes.Clone(sender.controlMessage)
		go func() {
			defer time.AfterFunc(floodSocketLifetime, func() { sockets.closeSocket(source) }).Stop()
			l.readFloodSocket(socket, sender, isPerPort)
		}()
	}
}

func (l *Listener) readFloodSocket(socket *net.UDPConn, sender peer, isPerPort bool) {
	var sampler floodSampler
	for datagram := make([]byte, maxDatagramSize); ; {
		size, address, err := socket.ReadFromUDPAddrPort(datagram)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil || address.Addr().Unmap() != sender.address.Addr().Unmap() {
			continue // See readCallerSocket.
		}
		sender.address = netip.AddrPortFrom(sender.address.Addr(), address.Port())
		l.floodMutex.Lock()
		isConnected := l.handleDatagram(datagram[:size], sender)
		l.floodMutex.Unlock()
		switch {
		case isConnected:
		case isPerPort:
			time.Sleep(floodReadInterval)
		case sampler.sampleDatagram():
			l.isolateSender(sender, true)
		}
	}
}
