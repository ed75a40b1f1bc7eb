package packager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// TestLimitsBelongToTheBroadcast has an encoder start a new session every few frames, and ignore every refusal.
func TestLimitsBelongToTheBroadcast(t *testing.T) {
	const elapsed = time.Minute
	for name, test := range map[string]struct {
		frameRate, frameSize, sessionFrameCount int
		frameDuration                           uint32
		expectedError                           error
	}{
		"100 times real time":    {3000, 100, 600, 3000, packager.ErrTooFast},
		"unpaced at 10 Mbit/s":   {3000, 42_000, 600, 3000, packager.ErrTooFast},
		"parts of a single tick": {100, 100, 1, 1, packager.ErrTooFast},
		"100 Mbit/s":             {30, 100_000_000 / 8 / 30, 30, 3000, packager.ErrBitrateTooHigh},
		"500 Mbit/s":             {30, 500_000_000 / 8 / 30, 30, 3000, packager.ErrBitrateTooHigh},
	} {
		t.Run(name, func(t *testing.T) {
			p, err := packager.New(packager.Config{}, epoch)
			require.NoError(t, err)
			settings := getDefaultSettings()
			settings.rungCount, settings.hasAudio = 1, false
			frame := media.Frame{Duration: test.frameDuration, Data: make([]byte, test.frameSize)}
			var refusals []error
			var recordCount, size int
			var duration int64
			for index := range test.frameRate * int(elapsed.Seconds()) {
				now, entry := epoch.Add(time.Duration(index)*time.Second/time.Duration(test.frameRate)), index%test.sessionFrameCount
				if entry == 0 {
					require.NoError(t, p.StartSession(uint64(index+1), settings.buildFormat(), now))
				}
				frame.DecodeTime, frame.IsKeyframe = int64(entry)*int64(test.frameDuration), entry%30 == 0
				if err := p.AddFrame(uint64(entry), &frame, 0, now); err != nil {
					refusals = append(refusals, err)
				}
				for _, output := range p.TakeOutputs() {
					recordCount, size, duration = recordCount+1, size+len(output.Record.Payload), duration+output.Record.Duration
					require.Less(t, output.Record.CaptureDate.Sub(now), 31*time.Second)
				}
			}
			require.NotEmpty(t, refusals)
			require.ErrorIs(t, refusals[0], test.expectedError)
			require.Less(t, media.TicksToDuration(duration), elapsed*5/4+31*time.Second)
			require.Less(t, recordCount, 40*int(elapsed.Seconds()))
			require.Less(t, size*8, packager.DefaultMaxBitrate*int(elapsed.Seconds()+5))
		})
	}
}

func TestHostWhoIsMinutesLateIsNotRefusedAfterATakeover(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	for range 2 {
		s.packager.SetSourceDelay(media.SourceDelay{Duration: 2 * time.Minute}, true)
		s.isStalled = false
		s.runFor(40 * time.Second)
		s.isStalled = true
		s.takeOver()
	}
	require.Zero(t, s.lastRecord().DiscontinuityCount)
}

func TestSessionThatStartsWithAudioIsAdmittedAfterARefusal(t *testing.T) {
	settings := getDefaultSettings()
	settings.rungCount = 1
	s := newSimulator(t, settings)
	var err error
	for entry := uint64(0); err == nil; entry++ {
		err = s.packager.AddFrame(entry, &media.Frame{DecodeTime: int64(entry) * 3000, Duration: 3000, IsKeyframe: true, Data: make([]byte, 12)}, 0, s.now)
	}
	require.ErrorIs(t, err, packager.ErrTooFast)
	s.advanceTo(s.now.Add(time.Second))
	s.startSession(settings)
	s.runFor(2 * time.Second)
	s.checkLive()
}
