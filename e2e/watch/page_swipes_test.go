//go:build e2e

package watch

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

// The channels are private, so each request to an edge must carry the next channel's token.
//
//ci:cores 4
func TestBothPlayersSwipeWithoutARouter(t *testing.T) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	channels := []string{"shoes", "bags", "hats"}
	var feed, playlistURLs []string
	for _, channel := range channels {
		startHostWithoutDeals(t, cluster, channel)
		token := strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", channel))
		feed = append(feed, channel+":"+token)
		playlistURLs = append(playlistURLs, fmt.Sprintf("%s/t/%s/live/%s/index.m3u8", cluster.PlaybackURL, token, channel))
	}
	viewer, err := httpplayer.Start(httpplayer.Config{
		Player: player.Config{URL: playlistURLs[0], MaxBitrate: 1},
	})
	require.NoError(t, err)
	t.Cleanup(viewer.Close)
	page := harness.OpenPage(t, cluster.PlaybackURL+"/watch/shoes?feed="+strings.Join(feed, ","))
	require.NoError(t, page.Evaluate(t.Context(), "playback.setMaxBitrate(1)", nil))
	waitForPictures := func() {
		harness.WaitForLivePicture(t, page)
		harness.WaitUntil(t, "the Go player plays", func() bool { return viewer.GetStatus().State == player.StatePlaying })
	}
	waitForPictures()

	for _, router := range cluster.ListNodes(topology.RoleRouter) {
		router.Kill()
	}
	for index := 1; index < len(channels); index++ {
		require.NoError(t, viewer.ChangeChannel(playlistURLs[index]))
		require.NoError(t, page.Evaluate(t.Context(), `document.getElementById("next-button").click()`, nil))
		harness.WaitForText(t, page, "channel", channels[index])
		waitForPictures()
	}
}

// swipeRecorderScript collects each combination of the page's channel, the bitrate of its frame and the player's cues.
const swipeRecorderScript = `globalThis.samples = new Set(), globalThis.recordSample = () => {
	if (video.videoWidth && playback.getStatus().bitrate) samples.add(channel.innerText + " shows " + playback.getStatus().bitrate);
	for (const { id } of playback.getCues()) samples.add(channel.innerText + " offers " + id);
	for (const title of deals.querySelectorAll("h2")) samples.add(channel.innerText + " offers " + title.innerText);
}, setInterval(recordSample, 10), globalThis.swipe = (key) => (dispatchEvent(new KeyboardEvent("keydown", { key })), recordSample(), video.videoWidth)`

//ci:cores 4
func TestSwipesShowOnlyTheirOwnPermittedChannel(t *testing.T) { testSwipeIsolation(t, "Chromium") }

//ci:extended another browser
//ci:cores 4
func TestSwipesShowOnlyTheirOwnPermittedChannelInFirefox(t *testing.T) {
	testSwipeIsolation(t, "Firefox")
}

//ci:extended another browser
//ci:cores 4
func TestSwipesShowOnlyTheirOwnPermittedChannelInWebKit(t *testing.T) {
	testSwipeIsolation(t, "WebKit")
}

func testSwipeIsolation(t *testing.T, browserName string) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath} },
	})
	// The lowest rung's bitrate identifies a channel's frames.
	startShow := func(channel string, lowestKbps int) {
		host := harness.StartHost(t, cluster, channel)
		config := host.Config()
		config.AnnouncementInterval, config.LadderKbps = 0, [encoder.RungCount]int{lowestKbps, 500, 600, 700, 800}
		host.RestartSession(config)
	}
	tokens := map[string]string{}
	for index, channel := range []string{"shoes", "bags", "hats"} {
		startShow(channel, 100*(index+1))
		tokens[channel] = strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", channel))
		// An edge answers a swipe by itself only for a channel with several viewers.
		for range 12 {
			viewer, err := httpplayer.Start(httpplayer.Config{
				Player: player.Config{URL: fmt.Sprintf("%s/t/%s/live/%s/index.m3u8", cluster.PlaybackURL, tokens[channel], channel), MaxBitrate: 1},
			})
			require.NoError(t, err)
			t.Cleanup(viewer.Close)
		}
	}
	for channel, token := range tokens {
		harness.WaitUntil(t, "the edge answers a swipe", func() bool {
			status, _ := harness.FetchURL(t, fmt.Sprintf("%s/t/%s/live/%s/index.m3u8?swipe=if-watched", cluster.ListNodes(topology.RoleEdge)[0].URL, token, channel))
			return status == http.StatusOK
		})
		harness.RunChannelCommand(t, cluster, "cue", channel, channel, "title="+channel, "duration=10m")
	}
	for _, prefix := range []string{"", "/t/" + tokens["shoes"]} {
		for _, query := range []string{"", "?swipe=1", "?swipe=if-watched", "?swipe=connect", "?swipe=probe"} {
			status, _ := harness.FetchURL(t, cluster.ListNodes(topology.RoleEdge)[0].URL+prefix+"/live/hats/index.m3u8"+query)
			assert.Equal(t, http.StatusForbidden, status, "prefix %q, query %q", prefix, query)
		}
	}

	page, err := browserStarters[browserName](t.Context())
	require.NoError(t, err)
	t.Cleanup(page.Close)
	harness.RunChannelCommand(t, cluster, "set", "bags", "--public")
	require.NoError(t, page.Navigate(t.Context(), fmt.Sprintf("%s/watch/shoes?token=%[2]s&feed=bags,hats:%[2]s", cluster.PlaybackURL, tokens["shoes"])))
	// The two swipes discard any higher rung.
	require.NoError(t, page.Evaluate(t.Context(), swipeRecorderScript+`, playback.setMaxBitrate(1), swipe("ArrowDown"), swipe("ArrowUp")`, nil))
	swipe := func(key string) {
		assert.Zero(t, harness.EvaluateScript[int](t, page, fmt.Sprintf("swipe(%q)", key)), "the previous picture is gone at once")
	}
	waitForShow := func(channel string) {
		harness.WaitForLivePicture(t, page)
		harness.WaitForText(t, page, "deals", channel)
	}
	waitForShow("shoes")
	// The responses for the previous channel are still under way.
	for index := range 20 {
		swipe([]string{"ArrowDown", "ArrowUp"}[index%2])
		time.Sleep(time.Duration(index) * 15 * time.Millisecond)
	}
	waitForShow("shoes")
	swipe("ArrowDown")
	waitForShow("bags")
	swipe("ArrowDown")
	harness.WaitForScript(t, page, `playback.state === "refused"`)
	swipe("ArrowUp")
	swipe("ArrowUp")
	waitForShow("shoes")
	assert.Equal(t, []string{"bags offers bags", "bags shows 200000", "shoes offers shoes", "shoes shows 100000"},
		harness.EvaluateScript[[]string](t, page, "[...samples].sort()"))

	// The prefetched route now names a stream that has ended.
	harness.RunChannelCommand(t, cluster, "end", "bags")
	startShow("bags", 400)
	swipe("ArrowDown")
	harness.WaitForScript(t, page, "playback.getStatus().bitrate === 400000")
	assert.Empty(t, harness.EvaluateScript[[]any](t, page, "playback.getCues()"), "a deal ends with its show")
	swipe("ArrowUp")
	waitForShow("shoes")

	// The prefetched route is now that of a private channel.
	harness.RunChannelCommand(t, cluster, "set", "bags", "--public=false")
	harness.WaitUntil(t, "the edge refuses the channel", func() bool {
		status, _ := harness.FetchURL(t, cluster.ListNodes(topology.RoleEdge)[0].URL+"/live/bags/index.m3u8")
		return status == http.StatusForbidden
	})
	require.NoError(t, page.Evaluate(t.Context(), "samples.clear()", nil))
	swipe("ArrowDown")
	harness.WaitForScript(t, page, `playback.state === "refused"`)
	assert.NotContains(t, harness.EvaluateScript[string](t, page, "[...samples].join()"), "bags")
}
