package transcoder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLadderKeepsTheShapeAndNeverUpscales(t *testing.T) {
	for source, expected := range map[pictureSize]string{
		{1920, 1080}: "426x240 640x360 854x480 1280x720 1920x1080 ",
		{3840, 2160}: "426x240 640x360 854x480 1280x720 1920x1080 ",
		{720, 1280}:  "240x426 360x640 480x854 720x1280 ",
		{540, 960}:   "240x426 360x640 480x854 540x960 ",
		{1366, 768}:  "426x240 640x360 854x480 1280x720 ",
		{400, 400}:   "240x240 360x360 400x400 ",
		{4096, 1024}: "576x144 864x216 1152x288 1728x432 2594x648 ",
		{255, 143}:   "254x142 ",
	} {
		actual, previousBitrate := "", 0
		for _, output := range fitLadder(DefaultLadder, source) {
			assert.Greater(t, output.VideoBitrate, previousBitrate)
			actual, previousBitrate = actual+fmt.Sprintf("%dx%d ", output.Width, output.Height), output.VideoBitrate
		}
		assert.Equal(t, expected, actual, "source %v", source)
	}
}

func TestOnlyRungOfASmallSourceHasTheQualityOfTheHigherRungs(t *testing.T) {
	for source, expected := range map[pictureSize][]rung{
		{320, 180}: {{pictureSize{320, 180}, 230_516}},
		{444, 250}: {{pictureSize{444, 250}, 377_314}},
		{480, 270}: {{pictureSize{426, 240}, 67_000}, {pictureSize{480, 270}, 423_486}},
	} {
		assert.Equal(t, expected, fitLadder(DefaultLadder, source), "source %v", source)
	}
	assert.Equal(t, []rung{{pictureSize{426, 240}, 67_000}}, fitLadder(DefaultLadder[:2], pictureSize{426, 240}), "a channel's own ladder keeps its caps")
}
