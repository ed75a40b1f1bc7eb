package srt

import (
	"github.com/datarhei/gosrt/fec"
	"github.com/datarhei/gosrt/packet"
)

// maxMatrixSize bounds the packets of one group of rows and columns, and so a caller's memory and time. SMPTE 2022-1 allows 100.
const maxMatrixSize = 256

// startErrorCorrection reports whether the caller's packet filter is used. Without it, lost packets are only requested again.
func (c *Conn) startErrorCorrection() bool {
	config, err := fec.ParseConfig(c.request.PacketFilter)
	if err == nil && config.Cols*config.NumRows() <= maxMatrixSize {
		c.reconstructor = fec.NewReconstructor(config)
	}
	return c.reconstructor != nil
}

// rebuildPackets takes a packet before it is decrypted, and returns the lost ones that it completes.
func (c *Conn) rebuildPackets(received packet.Packet) []packet.Packet {
	// The reconstructor frees only the packets that are shortly behind its newest one, so it gets none from outside the window.
	distance := c.receiver.unwrapSequence(received.Header().PacketSequenceNumber) - c.receiver.endSequence()
	if c.reconstructor == nil || distance > maxMatrixSize || distance < -windowSize {
		return nil
	}
	return c.reconstructor.AddPacket(received)
}
