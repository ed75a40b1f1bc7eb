package tun

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// computeChecksum is RFC 1071 for an even number of bytes. It is 0 over data that includes its valid checksum.
func computeChecksum(data []byte) uint16 {
	sum := 0
	for word := range slices.Chunk(data, 2) {
		sum += int(binary.BigEndian.Uint16(word))
	}
	return uint16(0xffff-sum%0xffff) % 0xffff
}

func (p *packet) computeChecksums() (ip, tcp uint16) {
	pseudoHeader := slices.Concat(p.data[sourceOffset:minIPHeaderSize], []byte{0, protocolTCP, 0, minTCPHeaderSize})
	return computeChecksum(p.data[:minIPHeaderSize]), computeChecksum(append(pseudoHeader, p.data[minIPHeaderSize:p.size]...))
}

func TestReflectKeepsChecksumsValid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := &packet{size: minIPHeaderSize + minTCPHeaderSize}
		copy(p.data[:], rapid.SliceOfN(rapid.Byte(), p.size, p.size).Draw(t, "data"))
		p.data[0], p.data[protocolOffset] = 0x45, protocolTCP
		ipField, tcpField := p.data[ipChecksumOffset:][:2], p.data[minIPHeaderSize+tcpChecksumOffset:][:2]
		clear(ipField)
		clear(tcpField)
		ip, tcp := p.computeChecksums()
		binary.BigEndian.PutUint16(ipField, ip)
		binary.BigEndian.PutUint16(tcpField, tcp)
		require.True(t, p.isTCPOrUDP())

		virtual, host := p.destination(), address(rapid.SliceOfN(rapid.Byte(), 4, 4).Draw(t, "host"))
		p.reflect(host)
		require.Equal(t, virtual, p.source())
		require.Equal(t, host, p.destination())
		ip, tcp = p.computeChecksums()
		require.Zero(t, ip)
		require.Zero(t, tcp)
	})
}
