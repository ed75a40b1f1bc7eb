package srt

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The connection never ticks, so it requests no packet again.
func TestLostPacketsAreRebuiltWithoutRetransmission(t *testing.T) {
	t.Parallel()
	caller, conn, err := connectWithFilter(t, testPassphrase, "fec,cols:4,rows:2", func(conn *Conn) { assert.NoError(t, conn.Accept(testPassphrase, chargeNothing)) })
	require.NoError(t, err)
	defer caller.Close()
	defer conn.Close()
	const payloadCount = 16
	for index := range payloadCount {
		fmt.Fprint(caller, "payload ", index)
	}
	for index, timeout := 0, time.After(10*time.Second); index < payloadCount; {
		if payload, _, isReady := conn.receiver.takePacket(time.Time{}); isReady {
			require.Equal(t, fmt.Sprint("payload ", index), string(payload))
			index++
			continue
		}
		select {
		case received := <-conn.received:
			header := received.Header()
			isData := !header.IsControlPacket && header.MessageNumber != 0
			if !isData || header.PacketSequenceNumber.Distance(conn.request.InitialPacketSequenceNumber)%5 != 2 {
				require.NoError(t, conn.handlePacket(received, time.Now()))
			}
		case <-timeout:
			t.Fatalf("payload %d is missing", index)
		}
	}
}
