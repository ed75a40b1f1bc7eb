//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

// checkLayouts fails if the page is wider than a phone or a desktop. `go test -artifacts` keeps the screenshots.
func checkLayouts(t *testing.T, page *browser.Browser, name string) {
	for _, size := range [][2]int{{390, 844}, {844, 390}, {1440, 900}} {
		require.NoError(t, page.SetViewport(t.Context(), size[0], size[1]))
		assert.LessOrEqual(t, evaluateScript[int](t, page, "document.documentElement.scrollWidth"), size[0], name)
		image, err := page.CaptureScreenshot(t.Context())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), fmt.Sprintf("%s-%d.png", name, size[0])), image, 0o600))
	}
}

func waitForText(t *testing.T, page browser.Page, elementID, text string) {
	t.Helper()
	waitForScript(t, page, fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", elementID, text))
}

func TestClusterPageLocatesAProblem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	runChannelCommand(t, cluster, "create", "garden")
	startHost(t, cluster, "kitchen")
	host := startChannel(t, cluster, "fashion")
	openWatchPage(t, cluster, "fashion")
	page := openPage(t, cluster.AdminURL+"/#token=wrong")
	waitForText(t, page, "login-error", "refused")
	require.NoError(t, page.Navigate(t.Context(), cluster.AdminURL+"/#token="+cluster.AdminToken))
	require.NoError(t, page.WaitUntil(t.Context(), `[...channels.rows].find((row) => row.innerText.includes("fashion"))?.click() ?? detail.innerText.includes("fashion")`, waitTimeout))
	waitForText(t, page, "detail", " 1 viewer")
	waitForText(t, page, "detail", "Healthy")

	for rungIndex := range rungNames {
		host.SetRungStopped(rungIndex, true)
	}
	waitForText(t, page, "detail", "The encoder has sent no frame")
	cluster.FindNode("relay-2").Kill()
	waitForText(t, page, "nodes", "Unreachable")
	checkLayouts(t, page, "cluster")
}
