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
