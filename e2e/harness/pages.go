//go:build e2e

package harness

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// OpenPage loads url in a new browser, which is closed when the test ends.
func OpenPage(t *testing.T, url string) *browser.Browser {
	t.Helper()
	page, err := browser.Start(t.Context())
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.Navigate(t.Context(), url))
	return page
}

// OpenWatchPage opens the router's watch page and waits until it plays.
func OpenWatchPage(t *testing.T, cluster *launcher.Cluster, channel string) *browser.Browser {
	t.Helper()
	page := OpenPage(t, cluster.PlaybackURL+"/watch/"+channel)
	WaitForScript(t, page, `playback.state === "live"`)
	return page
}

// WaitForScript waits until a JavaScript expression is truthy. After a timeout it prints the page's text.
func WaitForScript(t *testing.T, page browser.Page, expression string) {
	t.Helper()
	if err := browser.WaitUntil(t.Context(), page, expression, WaitTimeout); err != nil {
		ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
		defer cancel()
		var text string
		textErr := page.Evaluate(ctx, "document.body.innerText", &text)
		require.NoError(t, err, "the page's text is %q (error: %v)", text, textErr)
	}
}

// EvaluateScript returns the value of a JavaScript expression.
func EvaluateScript[T any](t *testing.T, page browser.Page, expression string) T {
	t.Helper()
	var result T
	require.NoError(t, page.Evaluate(t.Context(), expression, &result))
	return result
}

// CheckLayouts fails if the page is wider than a phone or a desktop. `go test -artifacts` keeps the screenshots.
func CheckLayouts(t *testing.T, page *browser.Browser, name string) {
	for _, size := range [][2]int{{390, 844}, {844, 390}, {1440, 900}} {
		require.NoError(t, page.SetViewport(t.Context(), size[0], size[1]))
		assert.LessOrEqual(t, EvaluateScript[int](t, page, "document.documentElement.scrollWidth"), size[0], name)
		image, err := page.CaptureScreenshot(t.Context())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), fmt.Sprintf("%s-%d.png", name, size[0])), image, 0o600))
	}
}

func WaitForText(t *testing.T, page browser.Page, elementID, text string) {
	t.Helper()
	WaitForScript(t, page, fmt.Sprintf("document.getElementById(%q).innerText.includes(%q)", elementID, text))
}

const examplesDirectory = "../../web/examples"

var installExamplePackages = sync.OnceValue(func() error { return browser.InstallPackages(examplesDirectory) })

// ServeExamples returns the URL of web/examples.
func ServeExamples(t *testing.T) string {
	require.NoError(t, installExamplePackages())
	server := httptest.NewServer(http.FileServer(http.Dir(examplesDirectory)))
	t.Cleanup(server.Close)
	return server.URL
}

// OpenRecipePage plays a channel with the documented hls.js recipe, and waits until it plays.
func OpenRecipePage(t *testing.T, cluster *launcher.Cluster, channel string) *browser.Browser {
	t.Helper()
	page := OpenPage(t, ServeExamples(t)+"/hlsjs.html?src="+cluster.PlaybackURL+"/live/"+channel+"/index.m3u8")
	WaitForScript(t, page, `playback.state === "live"`)
	return page
}

// WaitForLivePicture waits until the page has presented a second of frames, and one that was captured after the call.
func WaitForLivePicture(t *testing.T, page browser.Page) {
	t.Helper()
	const frameCount = "document.querySelector('video').getVideoPlaybackQuality().totalVideoFrames"
	WaitForScript(t, page, fmt.Sprintf(`playback.state === "live" && playback.getStatus().captureDate > %d`, time.Now().UnixMilli()))
	WaitForScript(t, page, fmt.Sprintf("%s > %d", frameCount, EvaluateScript[int](t, page, frameCount)+encoder.DefaultFrameRate))
}
