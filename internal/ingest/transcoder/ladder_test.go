package transcoder

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLadderKeepsTheShapeAndNeverUpscales(t *testing.T) {
	for source, expected := range map[pictureSize]string{
		{1920, 1080}: "426x240 640x360 854x480 1280x720 1920x1080 ",
		{3840, 2160}: "426x240 640x360 854x480 1280x720 1920x1080 ",
		{720, 1280}:  "240x426 360x640 480x854 720x1280 ",
		{540, 960}:   "240x426 360x640 480x854 540x960 ",
		{1366, 768}:  "426x240 640x360 854x480 1280x720 ",
		{400, 400}:   "240x240 360x360 400x400 ",
		{255, 143}:   "254x142 ",
	} {
		actual, previousBitrate := "", 0
		for _, output := range fitLadder(DefaultLadder, source) {
			assert.Greater(t, output.videoBitrate, previousBitrate)
			actual, previousBitrate = actual+fmt.Sprintf("%dx%d ", output.width, output.height), output.videoBitrate
		}
		assert.Equal(t, expected, actual, "source %v", source)
	}
}

func TestPoolAdmitsByCapacity(t *testing.T) {
	pool := &Pool{Executable: os.Args[0], CapacityCores: 3}
	release, err := pool.reserve("first", 2)
	require.NoError(t, err)
	_, err = pool.reserve("second", 2)
	require.ErrorContains(t, err, "no spare CPU")

	releaseReconnection, err := pool.reserve("first", 2)
	require.NoError(t, err, "a reconnecting host shares its channel's reservation")
	_, err = pool.reserve("first", 2)
	require.ErrorContains(t, err, "already has 2 transcoders")
	release()
	require.InDelta(t, 2, pool.ReservedCores(), 0)
	releaseReconnection()
	_, err = pool.reserve("second", 2)
	require.NoError(t, err)

	_, err = (&Pool{Executable: t.TempDir() + "/ffmpeg", CapacityCores: 3}).reserve("first", 1)
	require.ErrorContains(t, err, "ffmpeg is not installed")
}
