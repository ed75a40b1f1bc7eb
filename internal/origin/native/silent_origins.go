package native

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"
)

// silentOrigins holds the addresses at which an attempt has timed out. A probe waits for each in the background, so that
// the next attempts reach the other origins at once. It sends no hello, and therefore starts no takeover.
// Its methods belong to the connector's goroutine. See journal/ingest-failover.md.
type silentOrigins struct {
	// probe returns once the origin has sent a byte, or with an error.
	probe   func(ctx context.Context, address string, timeout time.Duration) error
	cancels map[string]context.CancelFunc
	answers chan probeAnswer
	// connected is the first answer that has an unused connection, or the zero value.
	connected probeAnswer
}

// probeAnswer ends an address's silence. A refused connection does so too.
type probeAnswer struct {
	address  string
	duration time.Duration
	// handshake is nil unless the attempt's own has succeeded late.
	handshake *handshake
}

func isTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// add starts to probe an address that was silent for timeout. pending, unless it is nil, is the attempt's handshake, and the first probe.
func (s *silentOrigins) add(ctx context.Context, address string, timeout time.Duration, pending *handshake) {
	if s.cancels == nil {
		s.cancels, s.answers = map[string]context.CancelFunc{}, make(chan probeAnswer)
	} else if s.cancels[address] != nil {
		pending.discard()
		return
	}
	ctx, s.cancels[address] = context.WithCancel(ctx)
	go func(answers chan<- probeAnswer) {
		if pending != nil && pending.waitUntilDone(ctx) && pending.err == nil {
			select {
			case answers <- probeAnswer{address, pending.duration, pending}:
				return
			case <-ctx.Done():
			}
		}
		pending.discard()
		for ctx.Err() == nil {
			timeout = min(2*timeout, maxSilenceTimeout)
			if startTime := time.Now(); !isTimeout(s.probe(ctx, address, timeout)) {
				select {
				case answers <- probeAnswer{address: address, duration: time.Since(startTime)}:
				case <-ctx.Done():
				}
				return
			}
		}
	}(s.answers)
}

// clear stops all probes.
func (s *silentOrigins) clear() {
	for _, cancel := range s.cancels {
		cancel()
	}
	s.connected.handshake.discard()
	s.cancels, s.answers, s.connected = nil, nil, probeAnswer{}
}

// takeHandshake returns the one that has succeeded late at address, or nil. It discards any other.
func (s *silentOrigins) takeHandshake(address string) *handshake {
	answer := s.connected
	if s.connected = (probeAnswer{}); answer.address != address {
		answer.handshake.discard()
		return nil
	}
	return answer.handshake
}

func (s *silentOrigins) contains(address string) bool { return s.cancels[address] != nil }

// takeAnswers returns the longest duration of the probes that have ended, or 0. If all of addresses are silent, it waits
// up to minSilenceTimeout for one.
func (s *silentOrigins) takeAnswers(ctx context.Context, addresses []string) (longest time.Duration) {
	for len(s.cancels) > 0 {
		var answer probeAnswer
		if slices.ContainsFunc(addresses, func(address string) bool { return !s.contains(address) }) {
			select {
			case answer = <-s.answers:
			default:
				return longest
			}
		} else {
			select {
			case answer = <-s.answers:
			case <-time.After(minSilenceTimeout):
				return longest
			case <-ctx.Done():
				return longest
			}
		}
		s.cancels[answer.address]()
		delete(s.cancels, answer.address)
		if longest = max(longest, answer.duration); s.connected.handshake == nil {
			s.connected = answer
		} else {
			answer.handshake.discard()
		}
	}
	return longest
}
