package origin_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

const bidInterval = 50 * time.Millisecond

// linkDirection delays what one end of a link sends, and can hold it back as a lost packet does.
type linkDirection struct {
	delay        time.Duration
	stallEndTime atomic.Int64
}

func (d *linkDirection) stall(duration time.Duration) {
	d.stallEndTime.Store(time.Now().Add(duration).UnixNano())
}

func (d *linkDirection) copyData(destination, source net.Conn) {
	defer destination.Close()
	if d.delay > 0 {
		destination = startDelayedWriter(destination, d.delay)
		defer destination.Close()
	}
	for buffer := make([]byte, 64<<10); ; {
		size, err := source.Read(buffer)
		time.Sleep(time.Until(time.Unix(0, d.stallEndTime.Load())))
		if _, writeErr := destination.Write(buffer[:size]); cmp.Or(err, writeErr) != nil {
			return
		}
	}
}

// delayedWriter delivers each write after a constant delay.
type delayedWriter struct {
	net.Conn
	delay  time.Duration
	chunks chan delayedChunk
	done   chan struct{}
}

type delayedChunk struct {
	data    []byte
	dueTime time.Time
}

func startDelayedWriter(conn net.Conn, delay time.Duration) net.Conn {
	w := delayedWriter{conn, delay, make(chan delayedChunk, 1024), make(chan struct{})}
	go func() {
		defer close(w.done)
		for chunk := range w.chunks {
			time.Sleep(time.Until(chunk.dueTime))
			_, _ = conn.Write(chunk.data) // The other direction's read fails too.
		}
	}()
	return w
}

func (w delayedWriter) Write(data []byte) (int, error) {
	w.chunks <- delayedChunk{slices.Clone(data), time.Now().Add(w.delay)}
	return len(data), nil
}

func (w delayedWriter) Close() error {
	close(w.chunks)
	<-w.done
	return nil
}

// controlNode is an admin API whose link to the origins can stall.
type controlNode struct {
	api                  *control.API
	channelName          string
	toWriter, fromWriter linkDirection
}

func (c *channel) startControlNode() *controlNode { return c.startDistantControlNode(0) }

func (c *channel) startDistantControlNode(roundTrip time.Duration) *controlNode {
	node, proxy, etcd := &controlNode{channelName: c.name}, memnet.Listen(c.t), c.cluster.etcd.NewClient(c.t)
	node.toWriter.delay, node.fromWriter.delay = roundTrip/2, roundTrip/2
	var dialMutex sync.Mutex
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		writer, err := memnet.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		dialMutex.Lock()
		defer dialMutex.Unlock()
		client, err := memnet.Dial(context.Background(), proxy.Addr().String())
		if err != nil {
			return nil, err
		}
		accepted, err := proxy.Accept()
		if err == nil {
			go node.toWriter.copyData(writer, accepted)
			go node.fromWriter.copyData(accepted, writer)
		}
		return client, err
	}
	node.api = control.NewAPI(control.Config{
		AdminToken: "token", ScopedTokens: control.NewScopedTokens(etcd), Directory: metadata.NewDirectory(etcd), Channels: metadata.NewChannels(etcd),
		States: replication.NewStates(etcd), UsedCueIDs: origin.NewUsedCueIDs(etcd), Logger: slog.New(slog.DiscardHandler),
		Writers: origin.NewCueClient(wire.Dialer{TLSConfig: c.cluster.etcd.TLSConfig, DialSocket: dial}),
	})
	api := node.api
	for _, run := range []func(context.Context){api.Directory.Run, api.Channels.Run, api.States.Run, api.ScopedTokens.Run, api.UsedCueIDs.Run} {
		metadatatest.RunInBackground(c.t, run)
	}
	api.StartServing()
	waitUntil(c.t, func() bool { return node.sendRequest("GET", "cues", "") == http.StatusOK })
	return node
}

func (n *controlNode) sendRequest(method, path, body string) (statusCode int) {
	request, response := httptest.NewRequest(method, "/v1/channels/"+n.channelName+"/"+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer token")
	n.api.ServeHTTP(response, request)
	return response.Code
}

func (n *controlNode) sendBid(price int) (statusCode int) {
	return n.sendRequest("PATCH", "cues/lot", fmt.Sprintf(`{"attributes":{"price":"%d"}}`, price))
}

func isOutcomeOpen(statusCode int) bool {
	return statusCode == http.StatusAccepted || statusCode == http.StatusServiceUnavailable
}

// startAuction returns a live channel with the cue "lot", and three control nodes.
func startAuction(t *testing.T) (*channel, []*controlNode) {
	channel := startCluster(t).createChannel(t)
	channel.startHost(0).publishInBackground()
	waitUntil(t, func() bool { return channel.readState().IsLive() && len(channel.readState().Members) == 3 })
	nodes := []*controlNode{channel.startControlNode(), channel.startControlNode(), channel.startControlNode()}
	require.Equal(t, http.StatusCreated, nodes[0].sendRequest("POST", "cues", `{"id":"lot","attributes":{"price":"0","duration":"1h"}}`))
	return channel, nodes
}

func getPrice(cue media.Cue) int {
	price, _ := strconv.Atoi(cue.Attributes[len(cue.Attributes)-1].Value)
	return price
}

// listPrices returns those of the revisions that the published records of each timeline have added to the cue "lot".
func (c *channel) listPrices() (pricesByTimeline [][]int) {
	previous := new(media.Record)
	for _, record := range c.listRecords() {
		if record.Timeline != previous.Timeline {
			pricesByTimeline, previous = append(pricesByTimeline, nil), new(media.Record)
		}
		for _, event := range media.ListCueEvents(previous.Cues, record.Cues) {
			if prices := &pricesByTimeline[len(pricesByTimeline)-1]; event.Cue.ID == "lot" && event.Type == media.EventCueUpdated {
				*prices = append(*prices, getPrice(event.Cue))
			}
		}
		previous = record
	}
	return pricesByTimeline
}

func TestEveryBidTakesEffectInOrderDespiteALostPacket(t *testing.T) {
	t.Parallel()
	for name, stallLinks := range map[string]func([]*controlNode){
		"to the writer":   func(nodes []*controlNode) { nodes[0].toWriter.stall(230 * time.Millisecond) },
		"from the writer": func(nodes []*controlNode) { nodes[1].fromWriter.stall(230 * time.Millisecond) },
		"of all nodes": func(nodes []*controlNode) {
			for index, node := range nodes {
				node.toWriter.stall(time.Duration(300-60*index) * time.Millisecond)
			}
		},
	} {
		memnet.RunTest(t, func(t *testing.T) {
			channel, nodes := startAuction(t)
			var bids sync.WaitGroup
			var expected []int
			for price := 1; price <= 40; price++ {
				if expected = append(expected, price); price%11 == 4 {
					stallLinks(nodes)
				}
				bids.Go(func() {
					assert.Equal(t, http.StatusOK, nodes[price%len(nodes)].sendBid(price), "%s: bid %d", name, price)
				})
				time.Sleep(bidInterval)
			}
			bids.Wait()
			require.Equal(t, [][]int{expected}, channel.listPrices(), name)
		})
	}
}

func TestEveryBidTakesEffectInOrderThroughDistantControlNodes(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, nodes := startAuction(t)
		nodes = []*controlNode{nodes[0], channel.startDistantControlNode(80 * time.Millisecond), channel.startDistantControlNode(200 * time.Millisecond)}
		time.Sleep(10 * time.Second) // A pause in the auction must not close the connections.
		var bids sync.WaitGroup
		var expected []int
		for price := 1; price <= 40; price++ {
			expected = append(expected, price)
			bids.Go(func() { assert.Equal(t, http.StatusOK, nodes[price%len(nodes)].sendBid(price), "bid %d", price) })
			time.Sleep(bidInterval)
		}
		bids.Wait()
		require.Equal(t, [][]int{expected}, channel.listPrices())
	})
}

// recordedRequest is a write whose effect has a text that no other request's has.
type recordedRequest struct {
	effect     string
	statusCode int
}

// listEffects returns the recordedRequest.effect of everything in the published records.
func (c *channel) listEffects() map[string]bool {
	effects := map[string]bool{}
	for _, record := range c.listRecords() {
		for _, cue := range record.Cues {
			effects["start "+cue.ID] = true
			effects["end "+cue.ID] = effects["end "+cue.ID] || cue.EndReason == media.CueSoldOut
			if cue.ID == "lot" {
				effects[fmt.Sprint("bid ", getPrice(cue))] = true
			}
		}
		for _, caption := range record.Captions {
			effects[caption.Text] = true
		}
	}
	return effects
}

// injectFaults stalls links at random, and stops the writer, with or without a store, until ctx ends.
func (c *channel) injectFaults(ctx context.Context, random *rand.Rand, nodes []*controlNode) {
	stopIndex, stopCount := random.IntN(8), random.IntN(3)
	for index := 0; ctx.Err() == nil; index++ {
		node := nodes[random.IntN(len(nodes))]
		direction := []*linkDirection{&node.toWriter, &node.fromWriter}[random.IntN(2)]
		direction.stall(time.Duration(random.Int64N(int64(100 * time.Millisecond << random.IntN(6)))))
		if index == stopIndex {
			for _, name := range c.readState().ListStoreNames()[:stopCount] {
				go c.cluster.findNode(name).stop()
			}
		}
		time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
	}
}

// TestStatusSaysWhatHappenedUnderFaults runs an auction that ends, with its broadcast, while bids, cues and captions still arrive.
func TestStatusSaysWhatHappenedUnderFaults(t *testing.T) {
	t.Parallel()
	countsByClass := map[int]int{}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				channel, nodes := startAuction(t)
				ctx, stopFaults := context.WithCancel(t.Context())
				go channel.injectFaults(ctx, rand.New(rand.NewPCG(seed, 1)), nodes)
				requests := runAuction(t, rand.New(rand.NewPCG(seed, 2)), nodes, seed%2 == 1)
				stopFaults()
				time.Sleep(5 * time.Second) // A stalled link may still deliver a command.

				effects := channel.listEffects()
				for _, request := range requests {
					if countsByClass[request.statusCode/100]++; !isOutcomeOpen(request.statusCode) {
						assert.Equal(t, request.statusCode < http.StatusBadRequest, effects[request.effect], "%s has status %d", request.effect, request.statusCode)
					}
				}
				pricesByTimeline := channel.listPrices()
				for _, prices := range pricesByTimeline {
					assert.IsIncreasing(t, prices)
				}
				prices := slices.Concat(pricesByTimeline...)
				for _, request := range requests {
					if price, err := strconv.Atoi(strings.TrimPrefix(request.effect, "bid ")); err == nil && request.statusCode == http.StatusOK {
						assert.LessOrEqual(t, price, prices[len(prices)-1], "the lot has sold below a confirmed bid")
					}
				}
			})
		})
	}
	t.Log(countsByClass)
	for _, class := range []int{2, 4, 5} {
		require.Positive(t, countsByClass[class], "no request has a status of the class %dxx", class)
	}
}

// runAuction returns each request with its first status that is not open, if it repeats bids with a sequence.
func runAuction(t *testing.T, random *rand.Rand, nodes []*controlNode, hasSequences bool) (requests []*recordedRequest) {
	var tasks sync.WaitGroup
	sendRequest := func(effect, method, path, body string, attemptCount int) {
		request, nodeIndex := &recordedRequest{effect: effect}, random.IntN(len(nodes))
		requests = append(requests, request)
		tasks.Go(func() {
			for attempt := range attemptCount {
				startTime := time.Now()
				statusCode := nodes[(nodeIndex+attempt)%len(nodes)].sendRequest(method, path, body)
				assert.Less(t, time.Since(startTime), 5*time.Second, effect)
				// A repetition's refusal says nothing about an earlier attempt.
				if attempt == 0 || statusCode < http.StatusBadRequest {
					request.statusCode = statusCode
				}
				if !isOutcomeOpen(statusCode) {
					return
				}
			}
		})
	}
	lotEndIndex, broadcastEndIndex := 100+random.IntN(40), 110+random.IntN(30)
	for index := 1; index <= 150; index++ {
		if hasSequences {
			sendRequest(fmt.Sprint("bid ", index), "PATCH", "cues/lot", fmt.Sprintf(`{"attributes":{"price":"%d"},"sequence":%[1]d}`, index), 3)
		} else {
			sendRequest(fmt.Sprint("bid ", index), "PATCH", "cues/lot", fmt.Sprintf(`{"attributes":{"price":"%d"}}`, index), 1)
		}
		if index%5 == 0 {
			sendRequest(fmt.Sprint("caption ", index), "POST", "captions", fmt.Sprintf(`{"text":"caption %d"}`, index), 1)
		}
		if index%12 == 0 {
			sendRequest(fmt.Sprint("start deal-", index), "POST", "cues", fmt.Sprintf(`{"id":"deal-%d"}`, index), 1)
		}
		if index == lotEndIndex && index < broadcastEndIndex {
			sendRequest("end lot", "DELETE", "cues/lot", "", 1)
		}
		if index == broadcastEndIndex {
			node := nodes[random.IntN(len(nodes))]
			tasks.Go(func() { node.sendRequest("POST", "end", "") })
		}
		time.Sleep(bidInterval)
	}
	tasks.Wait()
	return requests
}

func TestBidThatIsRepeatedAfterTheShowGetsItsOutcome(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, nodes := startAuction(t)
		require.Equal(t, http.StatusCreated, nodes[0].sendRequest("POST", "cues", `{"id":"earlier","attributes":{"duration":"2"}}`))
		require.Equal(t, http.StatusOK, nodes[0].sendSequencedBid("earlier", 2))
		require.Equal(t, http.StatusOK, nodes[0].sendSequencedBid("lot", 2))
		require.Equal(t, http.StatusOK, nodes[0].sendSequencedBid("lot", 4))
		time.Sleep(media.Retention + 5*time.Second)
		require.Equal(t, http.StatusOK, nodes[1].sendSequencedBid("earlier", 2))
		require.Equal(t, http.StatusNotFound, nodes[1].sendSequencedBid("earlier", 3))
		require.Equal(t, http.StatusNoContent, nodes[0].sendRequest("POST", "end", ""))
		time.Sleep(media.Retention - time.Second)
		for sequence, expected := range map[int]int{2: http.StatusOK, 3: http.StatusConflict, 4: http.StatusOK, 5: http.StatusConflict} {
			require.Equal(t, expected, nodes[1].sendSequencedBid("lot", sequence), "sequence %d", sequence)
		}
		require.Equal(t, http.StatusServiceUnavailable, nodes[1].sendSequencedBid("earlier", 2))
		require.Equal(t, http.StatusConflict, nodes[1].sendSequencedBid("unknown", 2))
		require.Equal(t, [][]int{{2, 4}}, channel.listPrices())
	})
}

func (n *controlNode) sendSequencedBid(cueID string, sequence int) (statusCode int) {
	return n.sendRequest("PATCH", "cues/"+cueID, fmt.Sprintf(`{"attributes":{"price":"%d"},"sequence":%[1]d}`, sequence))
}
