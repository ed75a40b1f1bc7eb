package ingest

import (
	"context"
	"time"

	"vaselka/internal/origin"
)

// endSequenceTimeout bounds the delay of a host's first session while etcd or the origins are unreachable.
const endSequenceTimeout = time.Second

// startEndSequenceRead finds out which end of the channel's broadcasts preceded a connection. The result delivers its
// native.Identity.NextEndSequence, and is then closed. Without an answer, the origin decides from the connection's age alone.
func (s *Server) startEndSequenceRead(ctx context.Context, channel string, openTime time.Time) <-chan uint64 {
	result := make(chan uint64, 1)
	go func() {
		defer close(result)
		// An answer after a pause may include an end that followed the connection.
		if sequence := s.readNextEndSequence(ctx, channel); !s.pauses.hasPausedSince(openTime) {
			result <- sequence
		}
	}()
	return result
}

// readNextEndSequence returns 0 if no origin answers.
func (s *Server) readNextEndSequence(ctx context.Context, channel string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, endSequenceTimeout)
	defer cancel()
	origins := s.listOrigins(channel)
	for _, node := range origins[:min(len(origins), probedOriginCount)] {
		if sequence, err := (origin.Client{Dialer: s.PeerDialer}).ReadEndSequence(ctx, node, channel); err == nil {
			return sequence + 1
		}
	}
	return 0
}
