//go:build e2e

package sessions

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/control/openapitest"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

var (
	auctionChannelCount = flag.Int("auction-channels", 10, "number of channels in TestAuctionsOnManyChannels")
	auctionDuration     = flag.Duration("auction-duration", 20*time.Second, "duration of TestAuctionsOnManyChannels")
)

const bidInterval = 50 * time.Millisecond

// auctionCluster records its shows, and collects the webhooks of their cues.
type auctionCluster struct {
	*launcher.Cluster
	mutex sync.Mutex
	// events has the first delivery of each, by channel.
	events   map[string][]admin.Event
	eventIDs map[string]bool
}

func startAuctionCluster(t *testing.T) *auctionCluster {
	c := &auctionCluster{events: map[string][]admin.Event{}, eventIDs: map[string]bool{}}
	validator, err := openapitest.NewValidator("../../docs/openapi.yaml")
	require.NoError(t, err)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event admin.Event
		body, err := io.ReadAll(request.Body)
		if err == nil {
			assert.NoError(t, validator.ValidateWebhook(body))
			err = json.Unmarshal(body, &event)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil && event.Cue != nil && !c.eventIDs[event.ID] {
			c.eventIDs[event.ID], c.events[event.ChannelName] = true, append(c.events[event.ChannelName], event)
		}
	}))
	t.Cleanup(receiver.Close)
	c.Cluster = harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleArchiver: 2, topology.RoleRelay: 0, topology.RoleEdge: 1},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleControl {
				node.ExtraArguments = []string{"--webhook-url", receiver.URL}
			}
		},
	})
	c.Admin.HTTPClient.Transport = validatingTransport{t, validator, cmp.Or(c.Admin.HTTPClient.Transport, http.DefaultTransport)}
	return c
}

// validatingTransport fails its test for a response that violates docs/openapi.yaml.
type validatingTransport struct {
	t         *testing.T
	validator *openapitest.Validator
	inner     http.RoundTripper
}

func (v validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.inner.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	assert.NoError(v.t, v.validator.ValidateResponse(request, response.StatusCode, body))
	validated := *response
	validated.Body = io.NopCloser(bytes.NewReader(body))
	return &validated, nil
}

// startAuction starts a labelled show with tiny frames, and its cue "lot".
func (c *auctionCluster) startAuction(t *testing.T, name string) {
	key, err := c.Admin.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: name, Labels: metadata.Labels{"seller": name}})
	require.NoError(t, err)
	host := encoder.NewHost(encoder.HostConfig{
		Channel: name, StreamKey: key.StreamKey, Addresses: c.ListIngestAddresses(), LadderKbps: [encoder.RungCount]int{6, 14, 28, 56, 100},
		Logger: slog.New(slog.DiscardHandler),
	})
	var task sync.WaitGroup
	task.Go(func() { _ = host.Run(t.Context()) })
	t.Cleanup(task.Wait)
	harness.WaitUntil(t, "the cue's start", func() bool {
		attributes := admin.CueAttributes{"title": "Linen shirt", "price": "0", "duration": "1h"}
		_, err := c.Admin.CreateCue(t.Context(), name, admin.CreateCueRequest{ID: "lot", Attributes: attributes})
		return err == nil
	})
}

// sendBids sends the prices 1 to bidCount without waiting for answers, and returns the latency of each that was confirmed.
func (c *auctionCluster) sendBids(t *testing.T, name string, bidCount int) (latencies map[int]time.Duration, failures []error) {
	var mutex sync.Mutex
	var requests sync.WaitGroup
	latencies = map[int]time.Duration{}
	for price, ticks := 1, time.Tick(bidInterval); price <= bidCount; price++ {
		<-ticks
		client := *c.Admin
		client.URLs = slices.Concat(client.URLs[price%len(client.URLs):], client.URLs)
		requests.Go(func() {
			startTime := time.Now()
			_, err := client.UpdateCue(t.Context(), name, "lot", admin.CueAttributes{"price": strconv.Itoa(price)})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				latencies[price] = time.Since(startTime)
			} else {
				failures = append(failures, err)
			}
		})
	}
	requests.Wait()
	return latencies, failures
}

// finishAuction lets the cue run out, and requires every confirmed price in the webhooks and in the history.
func (c *auctionCluster) finishAuction(t *testing.T, name string, confirmed map[int]time.Duration) {
	harness.WaitUntil(t, "a shorter duration", func() bool {
		list, err := c.Admin.ListCues(t.Context(), name)
		if err == nil && len(list.Cues) > 0 {
			_, err = c.Admin.UpdateCue(t.Context(), name, "lot", admin.CueAttributes{"duration": (time.Since(list.Cues[0].StartDate) + 2*time.Second).String()})
		}
		return err == nil
	})
	var events []admin.Event
	harness.WaitUntil(t, "cue.ended", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		events = c.events[name]
		return len(events) > 0 && events[len(events)-1].Type == admin.EventCueEnded
	})
	last := events[len(events)-1]
	assert.Equal(t, "expired", last.Cue.EndReason)
	assert.Equal(t, metadata.Labels{"seller": name}, last.Labels)
	var history []admin.Cue
	harness.WaitUntil(t, "the last revision in the history", func() bool {
		broadcast, _ := c.Admin.GetBroadcast(t.Context(), name, last.BroadcastID)
		history = broadcast.Cues
		return slices.ContainsFunc(history, func(cue admin.Cue) bool { return cue.Revision == last.Cue.Revision })
	})
	require.Len(t, history, last.Cue.Revision)
	require.Len(t, events, len(history)+1)
	isRecorded := map[string]bool{}
	for index, cue := range history {
		require.Equal(t, index+1, cue.Revision)
		require.Equal(t, cue.Attributes, events[index].Cue.Attributes)
		isRecorded[cue.Attributes["price"]] = true
	}
	for price := range confirmed {
		require.True(t, isRecorded[strconv.Itoa(price)], "price %d of channel %s", price, name)
	}
}

func TestAuctionKeepsEveryConfirmedBidThroughATakeover(t *testing.T) {
	t.Parallel()
	c := startAuctionCluster(t)
	c.startAuction(t, "shop")
	page := harness.OpenWatchPage(t, c.Cluster, "shop")
	harness.WaitForText(t, page, "deals", "Linen shirt")
	writer := c.FindNode(harness.ReadChannel(t, c.Cluster, "shop").Writer)
	killTimer := time.AfterFunc(3*time.Second, writer.Kill)
	defer killTimer.Stop()
	confirmed, _ := c.sendBids(t, "shop", 160)

	harness.WaitUntil(t, "the last bid", func() bool {
		_, err := c.Admin.UpdateCue(t.Context(), "shop", "lot", admin.CueAttributes{"price": "9999"})
		return err == nil
	})
	var playlist string
	harness.WaitUntil(t, "a playlist", func() (isServed bool) {
		var statusCode int
		statusCode, playlist = harness.FetchURL(t, c.FindNode("edge-1").URL+"/live/shop/240p.m3u8")
		return statusCode == http.StatusOK
	})
	assert.Contains(t, playlist, `X-PRICE="9999"`)
	assert.LessOrEqual(t, strings.Count(playlist, "#EXT-X-DATERANGE"), 18)
	harness.WaitForText(t, page, "deals", "9999")
	confirmed[9999] = 0
	c.finishAuction(t, "shop", confirmed)
	for _, path := range []string{"channels", "channels/shop", "channels/shop/broadcasts", "usage", "archive/channels", "nodes", "regions", "backup"} {
		harness.WaitUntil(t, "a response to "+path, func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Admin.URLs[0]+"/v1/"+path, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+c.Admin.Token)
			response, err := c.Admin.HTTPClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}

//ci:extended no bid may be refused or late
//ci:cores 4
func TestAuctionsOnManyChannels(t *testing.T) {
	c := startAuctionCluster(t)
	confirmed := make([]map[int]time.Duration, *auctionChannelCount)
	runForEach := func(run func(index int, name string)) {
		var tasks sync.WaitGroup
		for index := range confirmed {
			tasks.Go(func() { run(index, fmt.Sprint("shop-", index)) })
		}
		tasks.Wait()
	}
	runForEach(func(_ int, name string) { c.startAuction(t, name) })
	measureCores := c.startCPUMeter(t)
	runForEach(func(index int, name string) {
		var failures []error
		time.Sleep(bidInterval * time.Duration(index) / time.Duration(len(confirmed)))
		confirmed[index], failures = c.sendBids(t, name, int(*auctionDuration/bidInterval))
		assert.Empty(t, failures[:min(len(failures), 1)], "%d bids of %s failed", len(failures), name)
	})
	t.Logf("cores by role: %v", measureCores())
	var latencies []time.Duration
	for _, channel := range confirmed {
		for _, latency := range channel {
			latencies = append(latencies, latency)
		}
	}
	slices.Sort(latencies)
	t.Logf("%d bids: median %v, p99 %v", len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	assert.Less(t, latencies[len(latencies)*99/100], time.Second)
	_, playlist := harness.FetchURL(t, c.FindNode("edge-1").URL+"/live/shop-0/240p.m3u8?_HLS_skip=ALL")
	t.Logf("a delta playlist has %d bytes and %d date ranges", len(playlist), strings.Count(playlist, "#EXT-X-DATERANGE"))
	runForEach(func(index int, name string) { c.finishAuction(t, name, confirmed[index]) })
}

// startCPUMeter returns a function that gives the cores which each role has used since the call.
func (c *auctionCluster) startCPUMeter(t *testing.T) func() map[topology.Role]string {
	readSeconds := func() map[topology.Role]float64 {
		seconds := map[topology.Role]float64{}
		for _, node := range c.Nodes {
			seconds[node.Role] += harness.FetchNodeMetrics(t, node)["process_cpu_seconds_total"]
		}
		return seconds
	}
	startTime, startSeconds := time.Now(), readSeconds()
	return func() map[topology.Role]string {
		cores := map[topology.Role]string{}
		for role, seconds := range readSeconds() {
			cores[role] = fmt.Sprintf("%.2f", (seconds-startSeconds[role])/time.Since(startTime).Seconds())
		}
		return cores
	}
}
