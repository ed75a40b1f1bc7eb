package packager_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// movingHost publishes through ingest nodes and writers whose wall clocks are wrong. now is the true time.
type movingHost struct {
	t                      *testing.T
	now                    time.Time
	packager               *packager.Packager
	last                   *media.Header
	sessionID, nextEntry   uint64
	ingestSkew, writerSkew time.Duration
	transitDelay           time.Duration
	// dateError is that of the newest part.
	dateError time.Duration
}

func (h *movingHost) takeOver(writerSkew time.Duration) {
	var err error
	h.writerSkew = writerSkew
	h.packager, err = packager.New(packager.Config{Last: h.last}, h.now.Add(writerSkew))
	require.NoError(h.t, err)
}

func (h *movingHost) startSession(ingestSkew time.Duration) {
	settings := getDefaultSettings()
	settings.rungCount, settings.hasAudio = 1, false
	h.sessionID, h.nextEntry, h.ingestSkew = h.sessionID+1, 0, ingestSkew
	require.NoError(h.t, h.packager.StartSession(h.sessionID, settings.buildFormat(), h.now.Add(h.writerSkew)))
}

// publish connects, and sends batches of one second, in which each frame is a part.
func (h *movingHost) publish(helloDelay time.Duration, batchCount int, checkPart func()) {
	const frameCount = 5
	h.packager.RecordAcceptance(h.now.Add(h.ingestSkew-helloDelay-h.transitDelay), helloDelay+3*h.transitDelay, h.now.Add(h.writerSkew))
	h.now = h.now.Add(2 * h.transitDelay)
	for range batchCount {
		frames := make([]media.Frame, frameCount)
		for index := range frames {
			frames[index] = media.Frame{
				DecodeTime: (int64(h.nextEntry) + int64(index)) * partTargetTicks, Duration: partTargetTicks, IsKeyframe: index == 0, Data: []byte{1},
				CaptureTime: h.now.Add(h.ingestSkew - h.transitDelay - uplinkDelay - time.Duration(frameCount-1-index)*media.PartTarget),
			}
		}
		h.packager.SetSourceDelay(media.SourceDelay{Duration: uplinkDelay}, true)
		h.packager.RecordBatch(frames, 0, h.now.Add(h.writerSkew))
		for index := range frames {
			require.NoError(h.t, h.packager.AddFrame(h.nextEntry, &frames[index], 0, h.now.Add(h.writerSkew)))
			h.nextEntry++
			for _, output := range h.packager.TakeOutputs() {
				h.last = &output.Record.Header
				h.dateError = h.last.CaptureDate.Sub(frames[index].CaptureTime.Add(-h.ingestSkew))
				checkPart()
			}
		}
		h.now = h.now.Add(time.Second)
	}
}

func TestDatesSurviveAnyMovesBetweenNodesWithWrongClocks(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		hasWrongClocks := seed%3 > 0
		drawDuration := func(values ...time.Duration) time.Duration { return values[random.IntN(len(values))] }
		drawSkew := func() time.Duration {
			if !hasWrongClocks {
				return 0
			}
			return drawDuration(0, time.Second, 8*time.Second, time.Hour) * drawDuration(-1, 1)
		}
		host := &movingHost{t: t, now: epoch}
		host.takeOver(drawSkew())
		host.startSession(0)
		for range 8 {
			tolerance := time.Duration(0)
			if host.transitDelay = drawDuration(0, 1500*time.Millisecond); hasWrongClocks {
				host.transitDelay, tolerance = 2*time.Millisecond, 50*time.Millisecond
			}
			host.publish(drawDuration(0, 400*time.Millisecond), 3, func() { require.InDelta(t, 0, host.dateError, float64(tolerance), "seed %d", seed) })
			if hasWrongClocks {
				require.WithinDuration(t, host.now, host.packager.ConvertToDate(host.now.Add(host.writerSkew)), tolerance, "seed %d", seed)
			}
			host.now = host.now.Add(drawDuration(time.Second, 5*time.Second))
			if random.IntN(3) == 0 {
				host.takeOver(drawSkew())
			} else {
				host.startSession(drawSkew())
			}
		}
	}
}

func TestDatesDoNotRepeatIfTheWriterAndTheIngestNodeChangeTogether(t *testing.T) {
	for _, skew := range []time.Duration{0, -8 * time.Second} {
		host := &movingHost{t: t, now: epoch}
		host.takeOver(0)
		host.startSession(0)
		host.publish(0, 3, func() {})
		previousDate := host.last.CaptureDate
		host.takeOver(skew)
		host.now = host.now.Add(time.Second)
		host.startSession(skew)
		host.publish(0, 3, func() {
			require.True(t, host.last.CaptureDate.After(previousDate))
			require.True(t, skew != 0 || host.dateError == 0)
		})
	}
}

func TestHelloThatWaitedAtAPausedWriterIsNotTakenForClockSkew(t *testing.T) {
	for _, isTakeover := range []bool{false, true} {
		host := &movingHost{t: t, now: epoch}
		host.takeOver(0)
		host.startSession(0)
		host.publish(0, 3, func() {})
		if host.now = host.now.Add(8 * time.Second); isTakeover {
			host.takeOver(0)
		}
		host.publish(8*time.Second, 0, nil) // The ingest node has closed that connection long ago.
		require.Equal(t, host.now, host.packager.ConvertToDate(host.now), "a cue would start early")
		host.startSession(0)
		host.publish(0, 3, func() { require.Zero(t, host.dateError, "isTakeover=%v", isTakeover) })
	}
}
