package packager_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// addBacklog delivers, at now, the frames that a new session has captured since startTime. Their dates are off by skew.
func addBacklog(t *testing.T, p *packager.Packager, encoderID uint64, startTime, now time.Time, skew time.Duration) (frames []encoder.FrameInfo) {
	session := encoder.NewSession("shop", 99, startTime)
	format := session.Format()
	format.Video = format.Video[:1]
	require.NoError(t, p.StartSession(session.ID, format, now))
	p.SetEncoder(encoderID, "key")
	p.TakeOutputs()
	for index := 0; session.CaptureTime(index).Before(now); index++ {
		frame := session.BuildFrame(0, index)
		p.SetSourceDelay(media.SourceDelay{Duration: now.Sub(frame.CaptureTime)}, true)
		frame.CaptureTime = frame.CaptureTime.Add(skew)
		require.NoError(t, p.AddFrame(uint64(index), &frame, 0, now))
	}
	for _, output := range p.TakeOutputs() {
		var err error
		frames, err = encoder.VerifyMedia(output.Record.PartPayload(0), frames)
		require.NoError(t, err)
	}
	require.NotEmpty(t, frames)
	return frames
}

func TestNoFrameFollowsANewerOneOfAnotherEncoder(t *testing.T) {
	for _, fault := range []string{"none", "takeover", "new timeline"} {
		for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(fault, " with skew ", skew), func(t *testing.T) {
				s := newSimulator(t, getDefaultSettings())
				s.runFor(10 * time.Second)
				age, _ := s.measureLastPart()
				if fault == "takeover" {
					s.takeOver()
				}
				if fault == "new timeline" {
					var err error
					s.packager, err = packager.New(packager.Config{InheritedLadder: s.lastRecord().Ladder, InheritedSource: s.packager.GetSource()}, s.now)
					require.NoError(t, err)
				}
				frames := addBacklog(t, s.packager, 99, epoch, s.now.Add(3*time.Second), skew)
				require.WithinRange(t, frames[0].CaptureTime, s.now.Add(-age), s.now.Add(time.Second))
			})
		}
	}
}

func TestLateEncoderContinuesOnANewTimeline(t *testing.T) {
	ladder := new(getDefaultSettings().buildFormat()).Ladder()
	now := epoch.Add(20 * time.Second)
	p, err := packager.New(packager.Config{InheritedLadder: ladder, InheritedSource: media.Source{EncoderID: 7}}, now)
	require.NoError(t, err)
	require.Zero(t, addBacklog(t, p, 7, epoch, now, 0)[0].Index)
}

func TestBroadcastDoesNotStartWithFramesFromBeforeAForgottenEnd(t *testing.T) {
	now := epoch.Add(90 * time.Second)
	p, err := packager.New(packager.Config{MaxFirstFrameAge: time.Minute}, now)
	require.NoError(t, err)
	require.WithinDuration(t, now, addBacklog(t, p, 7, epoch, now, 0)[0].CaptureTime, time.Minute)
}

// Like an ingest node, each encoder sends batches of 200 ms. The second one's keyframe precedes the first one's last picture.
func TestKeyframeAtTheStartOfABatchRepeatsNoPictureOfAnotherEncoder(t *testing.T) {
	const batchFrameCount, sourceDelay = 6, 100 * time.Millisecond
	for firstIndex, expectedCount := range map[int]int{27: 60, 30: 90} {
		first := encoder.NewSession("shop", 1, epoch)
		p, err := packager.New(packager.Config{}, epoch)
		require.NoError(t, err)
		for sessionIndex, session := range []encoder.Session{first, encoder.NewSession("shop", 2, first.CaptureTime(firstIndex))} {
			format := session.Format()
			format.Video = format.Video[:1]
			require.NoError(t, p.StartSession(session.ID, format, session.CaptureTime(batchFrameCount-1).Add(sourceDelay)))
			p.SetSourceDelay(media.SourceDelay{Duration: sourceDelay}, true)
			for index := range 30 * (sessionIndex + 1) {
				newest := session.BuildFrame(0, index-index%batchFrameCount+batchFrameCount-1)
				p.RecordBatch([]media.Frame{newest}, 0, newest.CaptureTime.Add(sourceDelay))
				require.NoError(t, p.AddFrame(uint64(index), new(session.BuildFrame(0, index)), 0, newest.CaptureTime.Add(sourceDelay)))
			}
		}
		var frames []encoder.FrameInfo
		for _, output := range p.TakeOutputs() {
			frames, err = encoder.VerifyMedia(output.Record.PartPayload(0), frames)
			require.NoError(t, err)
		}
		require.True(t, slices.IsSortedFunc(frames, func(a, b encoder.FrameInfo) int { return a.CaptureTime.Compare(b.CaptureTime) }))
		require.Equal(t, expectedCount, len(frames))
	}
}
