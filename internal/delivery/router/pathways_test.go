package router

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media/hls"
)

// pathwayFixture is a router whose channel "deals" has the ID 7.
type pathwayFixture struct {
	*testing.T
	*Router
	weights metadata.PathwayWeights
}

func newPathwayFixture(t *testing.T, edges *testFleet, keys *token.Keys, cdns ...cdn.Pathway) *pathwayFixture {
	f, config := &pathwayFixture{T: t, weights: metadata.PathwayWeights{}}, edges.buildConfig()
	config.CDNs, config.TokenKeys, config.SteeringTTL, config.WorkerCount = cdns, keys, time.Minute, 1
	config.GetPathwayWeights, config.CachedChannelID = func() metadata.PathwayWeights { return f.weights }, func(string) uint64 { return 7 }
	var err error
	f.Router, err = New(config)
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

var firstCDN, secondCDN = cdn.Pathway{Name: "first", URL: "https://first"}, cdn.Pathway{Name: "second", URL: "https://second/video"}

func (f *pathwayFixture) request(tokenText, target string) []byte {
	resource, queryText, _ := strings.Cut(target, "?")
	query, err := url.ParseQuery(queryText)
	require.NoError(f, err)
	parsed := playlistRequest{Target: frontend.Target{Token: tokenText, Channel: "deals", Resource: resource}, query: query, isTLS: true, isSteered: true}
	return f.buildPlaylist(parsed, f.config.CachedLadder("deals")).Body()[0]
}

// join returns the URI of the lowest rung on each of a new viewer's pathways, and its steering URI.
func (f *pathwayFixture) join(tokenText, query string) (uris []string, steeringURI string) {
	text := f.request(tokenText, hls.MultivariantName+query)
	playlist, err := hls.ParseMultivariantPlaylist(text)
	require.NoError(f, err)
	for _, variant := range playlist.Variants {
		if strings.Contains(variant.URI, "/240p.m3u8") {
			uris = append(uris, variant.URI)
		}
	}
	_, steeringURI, _ = strings.Cut(string(text), `SERVER-URI="`)
	steeringURI, _, _ = strings.Cut(steeringURI, `"`)
	return uris, steeringURI
}

// countJoins returns the number of viewers by the first four letters of their pathways' hosts.
func (f *pathwayFixture) countJoins(viewerCount int) map[string]int {
	counts := map[string]int{}
	for range viewerCount {
		uris, _ := f.join("", "")
		for index := range uris {
			uris[index] = strings.TrimPrefix(uris[index], "https://")[:4]
		}
		counts[strings.Join(uris, " ")]++
	}
	return counts
}

func TestCDNsURLIsEqualForAllViewers(t *testing.T) {
	f := newPathwayFixture(t, newTestFleet(2), nil, firstCDN, secondCDN)
	uris, _ := f.join("", "?swipe=1&location=east")
	assert.ElementsMatch(t, []string{"https://first/cdn/7/live/deals/240p.m3u8", "https://second/video/cdn/7/live/deals/240p.m3u8"}, uris)
	uris, _ = f.join("", "?hold=long")
	assert.Contains(t, uris, "https://first/cdn/7/long-hold/live/deals/240p.m3u8")
}

func TestViewersAreDividedByWeight(t *testing.T) {
	f := newPathwayFixture(t, newTestFleet(2), nil, firstCDN, secondCDN, cdn.Pathway{Name: "cleartext", URL: "http://cleartext"})
	f.weights = metadata.PathwayWeights{"edges": 10, "first": 60, "second": 30}
	assert.InDeltaMapValues(t, map[string]int{"edge edge": 1000, "firs seco": 6000, "seco firs": 3000}, f.countJoins(10_000), 300)
	f.weights = metadata.PathwayWeights{"first": 0, "second": 0}
	assert.Equal(t, map[string]int{"edge edge": 100}, f.countJoins(100))
}

func TestFailureOfTheOnlyCDNCannotFloodTheEdges(t *testing.T) {
	edges := newTestFleet(3)
	edges.edges[2].IsShield = true
	for name, report := range edges.reports {
		report.ViewerCapacity, report.ViewerCount = 1000, 500
		if name == edges.edges[2].Name {
			report.CDNViewerCount = 10_000
		}
		edges.reports[name] = report
	}
	f := newPathwayFixture(t, edges, nil, firstCDN)
	assert.InDeltaMapValues(t, map[string]int{"firs edge": 1000, "firs": 9000}, f.countJoins(10_000), 200)

	for name, report := range edges.reports {
		report.ViewerCount = 1000
		edges.reports[name] = report
	}
	f.RefreshEdges()
	f.weights["edges"] = 1000
	assert.Equal(t, map[string]int{"firs": 100}, f.countJoins(100), "full edges take no viewer that a CDN can serve")
	f.weights["first"] = 0
	for range 100 {
		uris, _ := f.join("", "")
		require.NotContains(t, strings.Join(uris, " "), edges.edges[2].Name, "a shield refuses viewers")
	}
}

func TestSteeringFollowsAChangeOfWeights(t *testing.T) {
	f := newPathwayFixture(t, newTestFleet(2), nil, firstCDN, secondCDN)
	_, uri := f.join("", "")
	steer := func(current string) (manifest hls.SteeringManifest) {
		require.NoError(t, json.Unmarshal(f.request("", uri+"&_HLS_pathway="+current), &manifest))
		uri = manifest.ReloadURI
		return manifest
	}
	for range 20 {
		require.Equal(t, []string{"cdn.second", "cdn.first"}, steer("cdn.second").PathwayPriority)
	}
	f.weights = metadata.PathwayWeights{"second": 0}
	manifest := steer("cdn.second")
	require.Equal(t, "cdn.first", manifest.PathwayPriority[0])
	edgeName := manifest.PathwayPriority[1]
	require.Equal(t, "https://"+edgeName+"/live/deals/240p.m3u8", manifest.PathwayClones[0].URIReplacement.VariantURIs["240p"])
	require.Equal(t, edgeName, steer(edgeName).PathwayPriority[0], "a player that has left a failed CDN is not sent back")
	f.weights = metadata.PathwayWeights{"first": 0}
	require.Equal(t, "cdn.second", steer(edgeName).PathwayPriority[0])
}

func TestPrivateChannelUsesOnlyACDNThatVerifiesSignatures(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	isPublic := false
	keys.IsPublic = func(string) (bool, bool) { return isPublic, true }
	signing := secondCDN
	signing.Signer = cdn.HMACSigner{Key: []byte("key")}
	f := newPathwayFixture(t, newTestFleet(2), keys, firstCDN, signing)
	tokenText, err := keys.Sign("deals", time.Unix(4_000_000_030, 0))
	require.NoError(t, err)
	accessKey, err := keys.DeriveCDNAccessKey(tokenText, "second", "deals", 7)
	require.NoError(t, err)
	for range 20 {
		uris, _ := f.join(tokenText, "")
		require.Regexp(t, `^https://second/video/signed/4000000020\.[0-9a-f]{64}/cdn/private/7\.`+accessKey+`/live/deals/240p.m3u8$`, uris[0])
		require.Regexp(t, `^https://edge-00./t/`+tokenText, uris[1])
	}
	isPublic = true
	uris, _ := f.join(tokenText, "")
	assert.Contains(t, uris, "https://second/video/cdn/7/live/deals/240p.m3u8")
}

func TestRemovalOfAPlaybackKeyRevokesTheSignedURLsOfItsTokens(t *testing.T) {
	oldKey, newKey := strings.Repeat("o", token.MinKeySize), strings.Repeat("n", token.MinKeySize)
	parseKeys := func(lines ...string) *token.Keys {
		keys, err := token.ParseKeys(strings.Join(lines, "\n"))
		require.NoError(t, err)
		return keys
	}
	signing := secondCDN
	signing.Signer = cdn.HMACSigner{Key: []byte("key")}
	for _, routerKeys := range []*token.Keys{parseKeys(oldKey, newKey), parseKeys(newKey, oldKey)} {
		for tokenKey, isExpectedValid := range map[string]bool{oldKey: false, newKey: true} {
			tokenText, err := parseKeys(tokenKey).Sign("deals", time.Unix(4_000_000_000, 0))
			require.NoError(t, err)
			uris, _ := newPathwayFixture(t, newTestFleet(2), routerKeys, signing).join(tokenText, "")
			_, path, _ := strings.Cut(uris[0], cdn.PathPrefix)
			prefix, _, isValid := cdn.CutPrefix(cdn.PathPrefix + path)
			require.True(t, isValid, uris[0])
			assert.Equal(t, isExpectedValid, parseKeys(newKey).VerifyCDNAccessKey(prefix.AccessKey, "second", "deals", 7), "token key %s", tokenKey)
		}
	}
}
