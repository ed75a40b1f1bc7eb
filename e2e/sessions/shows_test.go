//go:build e2e

package sessions

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

// show is the channel "shop" in a cluster that has playback keys and a webhook receiver.
type show struct {
	*launcher.Cluster
	host *encoder.Host
	// routerURL and edgeURL end with "/live/shop/".
	routerURL, edgeURL string

	mutex  sync.Mutex
	events []admin.Event
}

// TestShow follows one show. Each step starts from the state that the previous one leaves.
func TestShow(t *testing.T) {
	t.Parallel()
	s := startShow(t)
	for _, step := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"tokens are required per channel", s.testPublicChannel},
		{"a scoped token manages overlapping deals", s.testDeals},
		{"viewers and backends learn of an absence", s.testAbsence},
		{"deals outlive a takeover and a new timeline", s.testFailover},
		{"a draining edge answers 503", s.testDrain},
		{"deals end with the broadcast and media with the channel", s.testEnd},
	} {
		if !t.Run(step.name, step.run) {
			return
		}
	}
}

func startShow(t *testing.T) *show {
	s := new(show)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event admin.Event
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&event))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.events = append(s.events, event)
	}))
	t.Cleanup(receiver.Close)
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", strings.Repeat("k", 32))
	s.Cluster = harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		switch node.Role {
		case topology.RoleControl:
			node.ExtraArguments = []string{"--playback-key-file", keyPath, "--webhook-url", receiver.URL}
		case topology.RoleRouter, topology.RoleEdge:
			node.ExtraArguments = []string{"--playback-key-file", keyPath}
		}
	}})
	s.routerURL, s.edgeURL = s.PlaybackURL+"/live/shop/", s.FindNode("edge-1").URL+"/live/shop/"
	s.host = harness.StartHost(t, s.Cluster, "shop")
	s.waitForEvent(t, admin.EventStarted, "")
	return s
}

func (s *show) listEvents(eventType, cueID string) []admin.Event {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.events), func(event admin.Event) bool {
		return event.Type != eventType || event.Cue != nil && event.Cue.ID != cueID
	})
}

func (s *show) waitForEvent(t *testing.T, eventType, cueID string) admin.Event {
	t.Helper()
	harness.WaitUntil(t, eventType+" "+cueID, func() bool { return len(s.listEvents(eventType, cueID)) > 0 })
	return s.listEvents(eventType, cueID)[0]
}

func (s *show) waitForPlaylist(t *testing.T, description string, condition func(*hls.MediaPlaylist) bool) (playlist *hls.MediaPlaylist) {
	t.Helper()
	harness.WaitUntil(t, description, func() bool {
		_, body := harness.FetchURL(t, s.edgeURL+"240p.m3u8")
		playlist, _ = hls.ParseMediaPlaylist([]byte(body))
		return playlist != nil && condition(playlist)
	})
	return playlist
}

// listDeals returns the cues that a new viewer gets, without the synthetic host's own.
func (s *show) listDeals(t *testing.T) []media.Cue {
	t.Helper()
	playlist := s.waitForPlaylist(t, "a playlist", func(*hls.MediaPlaylist) bool { return true })
	return slices.DeleteFunc(playlist.Cues, func(cue media.Cue) bool { return strings.HasPrefix(cue.ID, "deal-") })
}

func (s *show) waitForState(t *testing.T, expected admin.BroadcastState) {
	t.Helper()
	harness.WaitUntil(t, "the state "+string(expected), func() bool {
		channel, err := s.Admin.Channel(t.Context(), "shop")
		require.NoError(t, err)
		return channel.State == expected
	})
}

func (s *show) issuePathPrefix(t *testing.T) string {
	return "/t/" + strings.TrimSpace(harness.RunChannelCommand(t, s.Cluster, "token", "shop")) + "/live/shop/"
}

func (s *show) testPublicChannel(t *testing.T) {
	harness.RunChannelCommand(t, s.Cluster, "create", "members")
	pathPrefix := s.issuePathPrefix(t)
	for _, baseURL := range []string{s.PlaybackURL, s.FindNode("edge-1").URL} {
		harness.WaitForAnswer(t, baseURL+"/live/shop/index.m3u8", http.StatusForbidden, "")
		harness.WaitForAnswer(t, baseURL+pathPrefix+"index.m3u8", http.StatusOK, "")
		harness.RunChannelCommand(t, s.Cluster, "set", "shop", "--public")
		harness.WaitForAnswer(t, baseURL+"/live/shop/index.m3u8", http.StatusOK, "")
		harness.WaitForAnswer(t, baseURL+"/live/members/index.m3u8", http.StatusForbidden, "")
		_, body := harness.FetchURL(t, baseURL+"/t/invalid/live/shop/index.m3u8")
		assert.Contains(t, body, "FRAME-RATE=30.000")
		assert.NotContains(t, body, "invalid")
		harness.RunChannelCommand(t, s.Cluster, "set", "shop", "--public=false")
	}
	harness.WaitForAnswer(t, s.edgeURL+"240p.m3u8", http.StatusForbidden, "")
	harness.RunChannelCommand(t, s.Cluster, "set", "shop", "--public")
}

func (s *show) testDeals(t *testing.T) {
	token := harness.RunVaselka(t, "admin-token", "--admin-url", s.Admin.URLs[0], "--admin-token", s.AdminToken, "create", "deal-service", "cues")
	command := []string{"channel", "--json", "--admin-url", s.Admin.URLs[1], "--admin-token", strings.TrimSpace(token)}
	var shirt admin.Cue
	require.NoError(t, json.Unmarshal([]byte(harness.RunVaselka(t, append(command, "cue", "shop", "shirt", "price=19", "duration=10m")...)), &shirt))
	assert.Equal(t, shirt, *s.waitForEvent(t, admin.EventCueStarted, "shirt").Cue)
	harness.RunVaselka(t, append(command, "cue", "shop", "socks/wool #2", "duration=600")...)
	harness.RunVaselka(t, append(command, "update-cue", "shop", "shirt", "price=15")...)
	harness.RunVaselka(t, append(command, "end-cue", "shop", "socks/wool #2")...)
	assert.Equal(t, media.CueSoldOut, s.waitForEvent(t, admin.EventCueEnded, "socks/wool #2").Cue.EndReason)
	assert.Contains(t, harness.RunFailingVaselka(t, append(command, "cue", "shop", "shirt", "price=1")...), "exists with other attributes")
	assert.Contains(t, harness.RunFailingVaselka(t, append(command, "delete", "shop")...), `needs "channels"`)

	deals := s.listDeals(t)
	require.Len(t, deals, 3)
	assert.Equal(t, shirt.StartDate, deals[0].StartDate)
	assert.Equal(t, []string{media.CueUpdated, media.CueSoldOut, ""}, []string{deals[0].EndReason, deals[1].EndReason, deals[2].EndReason})
	assert.Equal(t, shirt.StartDate.Add(10*time.Minute), deals[2].PlannedEndDate())
	var list admin.CueList
	require.NoError(t, json.Unmarshal([]byte(harness.RunVaselka(t, append(command, "cues", "shop")...)), &list))
	running := slices.DeleteFunc(list.Cues, func(cue admin.Cue) bool { return strings.HasPrefix(cue.ID, "deal-") })
	assert.Equal(t, []admin.Cue{*s.waitForEvent(t, admin.EventCueUpdated, "shirt").Cue}, running)
}

func (s *show) testAbsence(t *testing.T) {
	setStopped := func(isStopped bool) {
		for rungIndex := range encoder.RungCount {
			s.host.SetRungStopped(rungIndex, isStopped)
		}
	}
	stopTime := time.Now()
	setStopped(true)
	s.waitForPlaylist(t, "the absence", func(playlist *hls.MediaPlaylist) bool { return playlist.IsHostAway })
	playlistDelay := time.Since(stopTime)
	s.waitForEvent(t, admin.EventHostAway, "")
	t.Logf("the absence reached a playlist after %v, and the webhook after %v", playlistDelay, time.Since(stopTime))
	s.waitForState(t, admin.BroadcastAway)
	setStopped(false)
	s.waitForEvent(t, admin.EventHostReturned, "")
	s.waitForPlaylist(t, "the host's return", func(playlist *hls.MediaPlaylist) bool { return !playlist.IsHostAway })
}

func (s *show) testFailover(t *testing.T) {
	expected := s.listDeals(t)
	expected = expected[len(expected)-1:]
	channel, err := s.Admin.Channel(t.Context(), "shop")
	require.NoError(t, err)
	s.FindNode(channel.Writer).Kill()
	harness.WaitUntil(t, "the ended revisions to leave the window", func() bool { return len(s.listDeals(t)) <= 1 })
	require.Equal(t, expected, s.listDeals(t))

	before := s.waitForPlaylist(t, "a playlist", func(*hls.MediaPlaylist) bool { return true })
	timeline, _, _ := strings.Cut(before.PreloadHint, "/")
	last, err := s.Admin.CreateCue(t.Context(), "shop", admin.CreateCueRequest{ID: "last", Attributes: admin.CueAttributes{"duration": "10m"}})
	require.NoError(t, err)
	for _, origin := range s.ListNodes(topology.RoleOrigin) {
		origin.Kill()
	}
	for _, origin := range s.ListNodes(topology.RoleOrigin) {
		require.NoError(t, origin.Start())
	}
	s.waitForPlaylist(t, "a new timeline", func(playlist *hls.MediaPlaylist) bool { return !strings.HasPrefix(playlist.PreloadHint, timeline) })
	deals := s.listDeals(t)
	require.Len(t, deals, 2)
	assert.Equal(t, expected[0], deals[0])
	assert.Equal(t, last.EndDate, deals[1].PlannedEndDate())
	assert.Empty(t, s.listEvents(admin.EventEnded, ""))
}

func (s *show) testDrain(t *testing.T) {
	edge := s.FindNode("edge-2")
	playlist := s.waitForPlaylist(t, "a playlist", func(*hls.MediaPlaylist) bool { return true })
	statusCode, _ := harness.FetchURL(t, edge.URL+"/live/shop/"+playlist.Segments[len(playlist.Segments)-1].MapURI)
	require.Equal(t, http.StatusOK, statusCode)
	require.NoError(t, edge.Signal(syscall.SIGTERM))
	harness.WaitUntil(t, "the drain", func() bool {
		_, body := harness.FetchURL(t, edge.URL+"/live/shop/240p.m3u8")
		return strings.Contains(body, "draining")
	})
	assert.Contains(t, harness.RunClient(t, "curl", "-sSI", edge.URL+"/live/shop/240p.m3u8"), "503", "a new connection is answered too")
}

func (s *show) testEnd(t *testing.T) {
	pathPrefix := s.issuePathPrefix(t)
	harness.RunChannelCommand(t, s.Cluster, "end", "shop")
	assert.Equal(t, media.CueBroadcastEnded, s.waitForEvent(t, admin.EventCueEnded, "shirt").Cue.EndReason)
	s.waitForState(t, admin.BroadcastEnded)
	harness.StartHost(t, s.Cluster, "shop")
	playlist := s.waitForPlaylist(t, "the next show", func(playlist *hls.MediaPlaylist) bool { return !playlist.IsEnded })
	assert.Empty(t, s.listDeals(t))

	mediaURL := s.FindNode("edge-1").URL + pathPrefix + playlist.PreloadHint
	harness.WaitForAnswer(t, mediaURL, http.StatusOK, "")
	deletionTime := time.Now()
	harness.RunChannelCommand(t, s.Cluster, "delete", "shop")
	harness.WaitForAnswer(t, mediaURL, http.StatusNotFound, "not-live")
	t.Logf("media stopped %v after the deletion was requested", time.Since(deletionTime))
	assert.Less(t, time.Since(deletionTime), media.Retention/2, "the media did not merely expire")
	harness.WaitForAnswer(t, s.PlaybackURL+pathPrefix+"index.m3u8", http.StatusNotFound, "no-such-channel")
	harness.RunChannelCommand(t, s.Cluster, "create", "shop")
	harness.WaitForAnswer(t, s.PlaybackURL+pathPrefix+"index.m3u8", http.StatusForbidden, "")
	harness.WaitForAnswer(t, s.PlaybackURL+s.issuePathPrefix(t)+"index.m3u8", http.StatusNotFound, "not-live")
	s.waitForState(t, admin.BroadcastOffline)
}
