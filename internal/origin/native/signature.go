package native

import (
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// MaxFingerprintCount bounds the fingerprints of one Signature.
const MaxFingerprintCount = 256

// Signature describes a host's stream before transcoding, so that the writer can align a standby with the stream on the air.
// Its zero value means that the sender provides none.
type Signature struct {
	// SourceDelay is the one in the stream's dates, without queueing.
	SourceDelay media.SourceDelay
	// Lookahead is the duration of video that the host's encoder declares to hold, whether or not SourceDelay includes it.
	Lookahead time.Duration
	// CatchUp is the result of the stream's media.CatchUpMeter. An earlier Signature's dates are too late by its increase since then.
	CatchUp time.Duration
	// Fingerprints holds those that no earlier Signature had.
	Fingerprints []Fingerprint
}

// Fingerprint identifies one coded frame, on any protocol.
type Fingerprint struct {
	Hash uint32
	// Age is the time from the frame's date to the writing of its Batch, or to the sending of its Offer.
	Age time.Duration
}

// IsEmpty reports whether s is the zero value.
func (s *Signature) IsEmpty() bool {
	return s.SourceDelay == media.SourceDelay{} && s.Lookahead == 0 && s.CatchUp == 0 && len(s.Fingerprints) == 0
}

func (s *Signature) visitFields(f *codec.Fields) {
	f.Duration(1, &s.SourceDelay.Duration, time.Millisecond)
	f.Bool(2, &s.SourceDelay.IsMeasured)
	f.Duration(3, &s.Lookahead, time.Millisecond)
	codec.List(f, 4, &s.Fingerprints, func(fingerprint *Fingerprint, f *codec.Fields) {
		codec.Uint(f, 1, &fingerprint.Hash)
		f.Duration(2, &fingerprint.Age, time.Millisecond)
	})
	f.Duration(5, &s.CatchUp, time.Millisecond)
	if f.IsDecoding() && len(s.Fingerprints) > MaxFingerprintCount {
		f.Fail("signature has %d fingerprints, limit %d", len(s.Fingerprints), MaxFingerprintCount)
	}
}

// pendingSignature collects signatures until a message carries them.
type pendingSignature struct {
	signature Signature
	// referenceTime is the time from which the fingerprints' ages count.
	referenceTime time.Time
}

func (p *pendingSignature) add(next Signature, now time.Time) {
	fingerprints := slices.Concat(p.take(now.Add(next.CatchUp-p.signature.CatchUp)).Fingerprints, next.Fingerprints)
	p.referenceTime = now
	p.signature = next
	p.signature.Fingerprints = fingerprints[max(len(fingerprints)-MaxFingerprintCount, 0):]
}

// take returns the newest description, with the fingerprints that it has not returned before.
func (p *pendingSignature) take(now time.Time) Signature {
	taken := p.signature
	for index := range taken.Fingerprints {
		taken.Fingerprints[index].Age += now.Sub(p.referenceTime)
	}
	p.signature.Fingerprints, p.referenceTime = nil, now
	return taken
}

// AddSignature describes the stream to the writer, with the next frames. The ages count from now.
func (p *Publisher) AddSignature(signature Signature) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.signature.add(signature, time.Now())
}
