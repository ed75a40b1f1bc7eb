package transcoder

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media/bitstream"
)

func TestCapacityIsSoughtAgainAfterAnotherNodesPipelineFails(t *testing.T) {
	for canPassThrough, expectedDuration := range map[bool]time.Duration{true: passThroughDelay, false: placementTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var lastAttemptTime time.Time
			subject := New(Config{Pool: &Pool{ListPeers: func(string) []topology.Node { lastAttemptTime = time.Now(); return nil }}})
			subject.video.source, subject.canPassThrough = &sourceFormat{PictureFormat: bitstream.PictureFormat{Width: 128, Height: 72, PixelAspectRatio: 1}}, canPassThrough
			expectedTime := time.Now().Add(expectedDuration)
			_, err := subject.placeNextJob(subject.planJob(), true)
			require.Error(t, err)
			require.WithinDuration(t, expectedTime, lastAttemptTime, placementInterval)
		})
	}
}
