//go:build e2e

package watch

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

func TestWatchPageOnAPhone(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	harness.RunChannelCommand(t, cluster, "create", "other")
	for name, test := range map[string]func(*pageFixture){
		"path prefix": testPathPrefix, "slow visit": testSlowFirstVisit, "layout": testDealsOnSmallScreens, "two fingers": testTwoFingers,
	} {
		t.Run(name, func(t *testing.T) {
			page, err := browser.Start(t.Context(), "--ignore-certificate-errors")
			require.NoError(t, err)
			t.Cleanup(page.Close)
			require.NoError(t, page.SetViewport(t.Context(), 375, 553))
			test(&pageFixture{t, cluster, page, strings.ReplaceAll(name, " ", "-")})
		})
	}
}

func testPathPrefix(f *pageFixture) {
	routerURL, err := url.Parse(f.cluster.PlaybackURL)
	require.NoError(f, err)
	proxy := httptest.NewServer(http.StripPrefix("/tv", httputil.NewSingleHostReverseProxy(routerURL)))
	f.Cleanup(proxy.Close)
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	require.NoError(f, f.page.Navigate(f.Context(), proxy.URL+"/tv/watch/other?feed=other,"+f.channel))
	harness.WaitForText(f.T, f.page, "state", "OFFLINE")
	clickButton(f.T, f.page, "next-button")
	harness.WaitForLivePicture(f.T, f.page)
	assert.Equal(f, "/tv/watch/"+f.channel, harness.EvaluateScript[string](f.T, f.page, "location.pathname"))
}

// A page that ends in its script is what a browser shows while the rest is on its way.
func testSlowFirstVisit(f *pageFixture) {
	for _, name := range []string{"watch", "host"} {
		_, html := harness.FetchURL(f, f.cluster.PlaybackURL+"/"+name+"/other")
		scriptEnd := strings.Index(html, "</script>")
		for _, test := range []struct {
			name, html string
			hasFailed  bool
		}{
			{"partly loaded", html[:scriptEnd-1000], false}, {"loaded", html, false}, {"unknown syntax", html[:scriptEnd] + "@@" + html[scriptEnd:], true},
		} {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, test.html) }))
			f.Cleanup(server.Close)
			require.NoError(f, f.page.Navigate(f.Context(), server.URL+"/"+name+"/"))
			f.runScript("document.getAnimations().forEach((animation) => animation.finish())")
			text := harness.EvaluateScript[string](f.T, f.page, "document.body.innerText")
			assert.Equal(f, test.hasFailed, strings.Contains(text, "needs a current browser"), "%s page, %s: %q", name, test.name, text)
		}
	}
}

// layoutFaultsScript lists the deals that the notice covers, or that are off the screen without a column that shows at its edge.
const layoutFaultsScript = `{
	const [list, noticeBox] = [deals, notice].map((element) => element.getBoundingClientRect());
	const boxes = [...deals.children].map((deal) => deal.getBoundingClientRect());
	const hasPartialColumn = boxes.some((box) => box.left > list.left && box.left < list.right - 10 && box.right > list.right);
	boxes.flatMap((box, index) => [
		!notice.hidden && box.top < noticeBox.bottom && box.bottom > noticeBox.top && "covered " + index,
		(box.bottom > list.bottom + 1 || box.right > list.right + 1 && !hasPartialColumn) && "invisible " + index,
	]).filter(Boolean)
}`

func testDealsOnSmallScreens(f *pageFixture) {
	host := startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	checkLayouts := func(name string) {
		for _, size := range [][2]int{{375, 553}, {844, 340}, {320, 454}, {667, 331}, {390, 664}} {
			require.NoError(f, f.page.SetViewport(f.Context(), size[0], size[1]))
			assert.Empty(f, harness.EvaluateScript[[]string](f.T, f.page, layoutFaultsScript), "%s at %v", name, size)
			image, err := f.page.CaptureScreenshot(f.Context())
			path := filepath.Join(f.ArtifactDir(), fmt.Sprintf("%s-%dx%d.png", name, size[0], size[1]))
			require.NoError(f, errors.Join(err, os.WriteFile(path, image, 0o600)))
		}
	}
	for index := range 5 {
		harness.RunChannelCommand(f.T, f.cluster, "cue", f.channel, fmt.Sprint("scarf-", index), "title="+strings.Repeat("Silk scarf ", 8), "price=€1,299", "duration=10m")
	}
	harness.WaitForScript(f.T, f.page, "deals.children.length === 5")
	checkLayouts("live")
	setHostStopped(host, true)
	harness.WaitForText(f.T, f.page, "notice", "host is away")
	checkLayouts("away")
}

func testTwoFingers(f *pageFixture) {
	require.NoError(f, f.page.Navigate(f.Context(), f.cluster.PlaybackURL+"/watch/other?feed=previous,other,next"))
	f.runScript(`globalThis.releaseCount = 0, addEventListener("pointerup", () => releaseCount++), globalThis.changeCount = 0,
		history.replaceState = () => changeCount++`)
	first, second := map[string]int{"id": 1, "x": 100, "y": 150}, map[string]int{"id": 2, "x": 200, "y": 350}
	for _, event := range []map[string]any{
		{"type": "touchStart", "touchPoints": []any{first}}, {"type": "touchStart", "touchPoints": []any{first, second}}, {"type": "touchEnd", "touchPoints": []any{}},
	} {
		require.NoError(f, f.page.Call(f.Context(), "Input.dispatchTouchEvent", event, nil))
	}
	harness.WaitForScript(f.T, f.page, "releaseCount === 2")
	require.Zero(f, harness.EvaluateScript[int](f.T, f.page, "changeCount"))
	swipeVertically(f.T, f.page, "h1", 200)
	harness.WaitForText(f.T, f.page, "channel", "previous")
}

func testSimilarTitlesDiffer(f *pageFixture) {
	startHostWithoutDeals(f.T, f.cluster, f.channel)
	f.openChannel("", "LIVE")
	for size := 41; size <= 45; size++ {
		harness.RunChannelCommand(f.T, f.cluster, "cue", f.channel, fmt.Sprint("shoe-", size), fmt.Sprint("title=Nike Air Max 90 white size ", size), "price=$129.99", "duration=10m")
	}
	harness.WaitForScript(f.T, f.page, "deals.children.length === 5")
	for _, size := range [][2]int{{375, 667}, {844, 390}} {
		require.NoError(f, f.page.SetViewport(f.Context(), size[0], size[1]))
		assert.Zero(f, harness.EvaluateScript[int](f.T, f.page, `[...deals.querySelectorAll("h2")].filter((title) => title.scrollHeight > title.clientHeight + 2).length`), size)
	}
}
