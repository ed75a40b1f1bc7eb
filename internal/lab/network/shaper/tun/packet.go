package tun

import (
	"encoding/binary"

	"vaselka/internal/lab/network/shaper"
)

type address = [4]byte

// Offsets in the IPv4, TCP and UDP headers.
const (
	protocolOffset    = 9
	ipChecksumOffset  = 10
	sourceOffset      = 12
	destinationOffset = 16
	minIPHeaderSize   = 20
	tcpChecksumOffset = 16
	minTCPHeaderSize  = 20
	udpChecksumOffset = 6
	udpHeaderSize     = 8
	protocolTCP       = 6
	protocolUDP       = 17
)

// packet is one IP packet.
type packet struct {
	size int
	data [shaper.MaxPacketSize]byte
}

func (p *packet) ipHeaderSize() int { return 4 * int(p.data[0]&0x0f) }

func (p *packet) isTCPOrUDP() bool {
	const version = 4
	protocol, payloadSize := p.data[protocolOffset], p.size-p.ipHeaderSize()
	return p.size >= minIPHeaderSize && p.data[0]>>4 == version &&
		(protocol == protocolTCP && payloadSize >= minTCPHeaderSize || protocol == protocolUDP && payloadSize >= udpHeaderSize)
}

func (p *packet) source() address      { return address(p.data[sourceOffset:]) }
func (p *packet) destination() address { return address(p.data[destinationOffset:]) }

// reflect makes the packet one from its former destination to destination.
func (p *packet) reflect(destination address) {
	source := p.source()
	copy(p.data[sourceOffset:destinationOffset], p.data[destinationOffset:])
	copy(p.data[destinationOffset:], destination[:])
	// Both checksums cover the sum of the addresses, in which only the former source has been replaced.
	updateChecksum(p.data[ipChecksumOffset:], source, destination)
	if header := p.data[p.ipHeaderSize():]; p.data[protocolOffset] == protocolTCP {
		updateChecksum(header[tcpChecksumOffset:], source, destination)
	} else {
		clear(header[udpChecksumOffset:udpHeaderSize]) // The checksum of UDP is optional in IPv4.
	}
}

// updateChecksum is equation 3 of RFC 1624.
func updateChecksum(field []byte, removed, added address) {
	read := binary.BigEndian.Uint16
	sum := uint32(^read(field)) + uint32(^read(removed[:])) + uint32(^read(removed[2:])) +
		uint32(read(added[:])) + uint32(read(added[2:]))
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(field, ^uint16(sum))
}
