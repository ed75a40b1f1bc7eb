package ingest

import (
	"hash/crc32"
	"time"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

const (
	// One frame in fingerprintDivisor is sampled. Its hash decides that, so every node selects the same frames.
	fingerprintDivisor = 4
	maxHashedSize      = 512
)

// fingerprinter samples the audio frames of a host's stream for native.Signature. It has no I/O and no clock. Equal pictures prove no lag:
// two encoders that start on the same still emit the same sequence, whenever they start.
type fingerprinter struct {
	// referenceDate is that of the newest picture, and dates the audio at referenceTime. It is zero until the first picture.
	referenceDate time.Time
	referenceTime int64
	// reorderDelay is the composition offset of the newest keyframe.
	reorderDelay int64
	samples      []frameSample
	// catchUpMeter observes the published frames.
	catchUpMeter media.CatchUpMeter
}

type frameSample struct {
	hash uint32
	date time.Time
}

func (f *fingerprinter) addOutput(output *classifier.Output) {
	for index := range output.Frames {
		switch frame := &output.Frames[index]; {
		case frame.Track == 0 && !frame.IsPause:
			if frame.IsKeyframe {
				f.reorderDelay = int64(frame.CompositionOffset)
			}
			f.referenceDate, f.referenceTime = frame.CaptureTime, frame.DecodeTime+f.reorderDelay
		case frame.Track == media.AudioTrack && !f.referenceDate.IsZero():
			f.addSample(frame.Data, f.referenceDate.Add(media.TicksToDuration(frame.DecodeTime-f.referenceTime)))
		}
	}
	f.samples = f.samples[max(len(f.samples)-native.MaxFingerprintCount, 0):]
}

func (f *fingerprinter) addSample(data []byte, date time.Time) {
	if hash := crc32.ChecksumIEEE(data[:min(len(data), maxHashedSize)]); len(data) > 0 && hash%fingerprintDivisor == 0 {
		f.samples = append(f.samples, frameSample{hash, date})
	}
}

// takeFingerprints returns those since the previous call.
func (f *fingerprinter) takeFingerprints(now time.Time) (fingerprints []native.Fingerprint) {
	for _, sample := range f.samples {
		fingerprints = append(fingerprints, native.Fingerprint{Hash: sample.hash, Age: now.Sub(sample.date)})
	}
	f.samples = f.samples[:0]
	return fingerprints
}

// takeSignature returns that of the batch which ends with newest.
func (h *host) takeSignature(newest *media.Frame, startsSession bool) native.Signature {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if startsSession {
		h.fingerprinter.catchUpMeter.Rebase()
	}
	return native.Signature{
		SourceDelay: h.classifier.SelectSourceDelay(), Lookahead: h.meter.lookahead(), Fingerprints: h.fingerprinter.takeFingerprints(time.Now()),
		CatchUp: h.fingerprinter.catchUpMeter.Observe(newest.DecodeTime, newest.CaptureTime),
	}
}
