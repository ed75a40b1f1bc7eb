package transcoder

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRateFactorRisesWithThePictureSizeAndUnderALowCap(t *testing.T) {
	for output, expected := range map[rung]string{
		{pictureSize{256, 144}, 500_000}:     "16.0",
		{pictureSize{426, 240}, 67_000}:      "25.7",
		{pictureSize{640, 360}, 652_000}:     "16.0",
		{pictureSize{720, 1280}, 2_752_000}:  "19.0",
		{pictureSize{1280, 720}, 921_600}:    "25.0",
		{pictureSize{1920, 1080}, 4_952_000}: "20.8",
		{pictureSize{3840, 2160}, 2_000}:     "51.0",
	} {
		assert.Contains(t, effortHigh.buildCodecOptions(DefaultEncoder, output), " -crf "+expected+" ", "%+v", output)
	}
}
