//go:build e2e

package watch

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

func TestSelfTestPageReportsWhatPlayedAndHowLate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	page := harness.OpenPage(t, cluster.PlaybackURL+"/self-test/shop?seconds=8")
	start := func() {
		require.NoError(t, page.Evaluate(t.Context(), `document.getElementById("start-button").click()`, nil))
	}
	start()
	harness.WaitForText(t, page, "status", "The test cannot run: ")

	harness.StartChannel(t, cluster, "shop")
	harness.WaitUntil(t, "the segments that Chromium's client needs", func() bool {
		return len(harness.FetchMediaPlaylist(t, cluster.ListNodes("edge")[0].URL+"/live/shop/240p.m3u8").Segments) > 4
	})
	start()
	harness.WaitForText(t, page, "report", "hold=long")
	harness.WaitForText(t, page, "status", "Finished.")
	report := harness.EvaluateScript[string](t, page, `document.getElementById("report").textContent`)
	t.Log(report)
	require.Len(t, regexp.MustCompile(`played after`).FindAllString(report, -1), 3)
	match := regexp.MustCompile(`Vaselka's player\n.*\n.*median ([\d.]+) s`).FindStringSubmatch(report)
	require.NotNil(t, match)
	latencySeconds, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	require.Greater(t, latencySeconds, 0.5)
	harness.CheckLayouts(t, page, "self-test")
}

func TestHealthNamesAFormatThatPhonesCannotPlay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=256x144:rate=30"+harness.AudioInput+
		" -c:v libx264 -tune zerolatency -pix_fmt yuv444p -g 30 -c:a aac -ac 6 -f flv rtmp"+channel.IngestPath)
	harness.WaitUntil(t, "the finding", func() bool {
		health := harness.ReadChannel(t, cluster, "shop").Health
		return health.State == admin.HealthHost && regexp.MustCompile(`H\.264 with 4:4:4 and multichannel audio`).MatchString(health.Reason)
	})
}
