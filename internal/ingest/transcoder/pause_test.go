package transcoder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestStillDoesNotOvertakeVideoThatArrivesAfterItsAudio(t *testing.T) {
	const lastPictureTime, audioLead, pauseDuration = 29 * frameTicks, 45 * frameTicks, 10 * frameTicks
	var host testHost
	host.format.audio.codec = media.AudioOpus
	host.addPictures(29, 0)
	host.add(nil, &media.Frame{Track: media.AudioTrack, DecodeTime: lastPictureTime + audioLead}, host.now())
	host.addPictures(1, 0)
	host.pause.last, host.pause.still = *host.pictures[29], make([]media.Frame, 1)
	still := host.takeStill(lastPictureTime + audioLead + pauseDuration)
	require.Len(t, still, 1)
	require.Less(t, still[0].DecodeTime, int64(lastPictureTime+pauseDuration))
}

func TestIntervalBetweenFragmentsIsNoSilence(t *testing.T) {
	var host testHost
	host.addPictures(10, 0)
	host.addPictures(30, media.Timescale)
	host.recordBatch([]media.Frame{{Duration: media.Timescale / 2}, {Duration: media.Timescale / 2}})
	filler, _ := host.buildSilenceFiller(host.now().Add(time.Second))
	require.Nil(t, filler)
	filler, _ = host.buildSilenceFiller(host.now().Add(time.Second + flushDelay))
	require.NotNil(t, filler)
}

func TestPauseNeedsTheFlushDelayInBothArrivalTimeAndMediaTime(t *testing.T) {
	for _, test := range []struct {
		arrivalDelay, mediaDelay time.Duration
		isPause                  bool
	}{
		{0, time.Second, false},
		{199 * time.Millisecond, time.Second, false},
		{time.Second, 199 * time.Millisecond, false},
		{200 * time.Millisecond, 200 * time.Millisecond, true},
	} {
		var host testHost
		host.addPictures(10, 0)
		host.pause.startTime = host.now()
		audio := inputFrame{arrivalTime: host.now().Add(test.arrivalDelay), sourceTime: host.pictures[9].sourceTime + media.DurationToTicks(test.mediaDelay)}
		require.Equal(t, test.isPause, host.detectPause(&audio), "arrival delay %v, media delay %v", test.arrivalDelay, test.mediaDelay)
	}
}

func TestStallAfterAPauseWaitsForOutstandingBFrames(t *testing.T) {
	// The decode times jump over a pause at the picture with pauseIndex.
	for pauseIndex := 21; pauseIndex < 25; pauseIndex++ {
		var host testHost
		host.addPicture(0, 2*frameTicks)
		for index, shift := 1, int64(0); index < 37; index++ {
			if index == pauseIndex {
				shift = 2 * media.Timescale
			}
			// Each P-frame precedes a pyramid of three B-frames. The presentation times jump at picture 21.
			offset := []int64{1, 5, 2, 0}[index%4] * frameTicks
			if index >= 21 {
				offset += 2*media.Timescale - shift
			}
			if host.addPicture(shift, int32(offset)); index >= pauseIndex {
				host.pause.startTime = host.now()
				audio := inputFrame{arrivalTime: host.now().Add(time.Second), sourceTime: int64(index)*frameTicks + shift + media.Timescale}
				require.Equal(t, index%4 == 0, host.detectPause(&audio), "pause at picture %d, stall after picture %d", pauseIndex, index)
			}
		}
	}
}
