package httpserver

import "math/rand/v2"

// socketSamplesPerTick costs 400 system calls a second, whatever the number of connections.
const socketSamplesPerTick = 4

// Egress holds a worker's totals of output.
type Egress struct {
	// SentSize is the number of bytes written, before TLS.
	SentSize int64
	// SampleCount is the number of times that a random admitted connection's socket was inspected. In CongestedCount
	// of them, TCP's congestion control was holding data back.
	SampleCount, CongestedCount int
}

func (w *loopWorker) Egress() Egress { return w.egress }

func (w *loopWorker) sampleSockets() {
	for range min(socketSamplesPerTick, len(w.connections)) {
		c := w.connections[rand.IntN(len(w.connections))]
		if c.conn.IsClosed() || !c.session.IsAdmitted() {
			continue
		}
		if isCongested, isKnown := readCongestion(c.conn.Descriptor()); isKnown {
			w.egress.SampleCount++
			if isCongested {
				w.egress.CongestedCount++
			}
		}
	}
}

// SocketState is what TCP knows of a connection's path.
type SocketState struct {
	// AcknowledgedSize is the size of the output that has reached the client, after TLS.
	AcknowledgedSize int64
}
