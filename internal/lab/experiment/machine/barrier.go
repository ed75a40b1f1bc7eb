package machine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// A barrier opens without the machines that are missing once quorumShare of them have arrived, and no other has
	// for stragglerTimeout.
	quorumShare      = 0.9
	stragglerTimeout = 8 * time.Second
	// barrierTimeout bounds a machine's wait, which includes the start of the first control machine.
	barrierTimeout    = 2 * time.Minute
	barrierRetryDelay = 200 * time.Millisecond
)

// The barriers of a run, in order.
const (
	barrierNodesHealthy = iota
	barrierChannelsLive
	barrierCalibrated
	barrierCount
)

// participant is what a machine tells the others.
type participant struct {
	Index int `json:"index"`
	// Capacity is 1 until it is the result of measureCapacity.
	Capacity           float64 `json:"capacity"`
	PlaybackURL        string  `json:"playback_url,omitempty"`
	IngestAddress      string  `json:"ingest_address,omitempty"`
	ViewerProcessCount int     `json:"viewer_process_count"`
}

// release is the answer of a barrier, which is the same for all machines.
type release struct {
	Participants []participant `json:"participants"`
	Time         time.Time     `json:"time"`
}

// findStartTime returns the start of the viewers that follow the barrier.
func (r release) findStartTime(delay time.Duration) time.Time {
	return r.Time.Add(delay).Round(time.Second)
}

// barrier lets machines wait for each other.
type barrier struct {
	arrivals chan participant
	// opened is closed after result is set.
	opened chan struct{}
	result release
}

// barrierServer serves the barriers at /0, /1 and so on. POST arrives and waits, and GET only waits.
type barrierServer struct {
	http.ServeMux
	barriers [barrierCount]barrier
}

func newBarrierServer() *barrierServer {
	server := new(barrierServer)
	for index := range server.barriers {
		server.barriers[index] = barrier{arrivals: make(chan participant), opened: make(chan struct{})}
		server.Handle("/"+strconv.Itoa(index), &server.barriers[index])
	}
	return server
}

// run opens the barriers in turn. Each expects the machines that passed the previous one.
func (s *barrierServer) run(ctx context.Context, machineCount int) {
	for index := range s.barriers {
		current := &s.barriers[index]
		participants := current.collect(ctx, machineCount)
		if ctx.Err() != nil {
			return
		}
		current.result, machineCount = release{Participants: participants, Time: time.Now()}, len(participants)
		close(current.opened)
	}
}

// collect returns the participants by ascending index.
func (b *barrier) collect(ctx context.Context, expectedCount int) []participant {
	arrived := map[int]participant{}
	var timeout <-chan time.Time
	for isWaiting := true; isWaiting && len(arrived) < expectedCount; {
		select {
		case next := <-b.arrivals:
			if arrived[next.Index] = next; float64(len(arrived)) >= quorumShare*float64(expectedCount) {
				timeout = time.After(stragglerTimeout)
			}
		case <-timeout:
			isWaiting = false
		case <-ctx.Done():
			isWaiting = false
		}
	}
	return slices.SortedFunc(maps.Values(arrived), func(a, b participant) int { return cmp.Compare(a.Index, b.Index) })
}

func (b *barrier) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var arrival participant
	var arrivals chan participant
	if request.Method == http.MethodPost {
		if err := json.NewDecoder(request.Body).Decode(&arrival); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		arrivals = b.arrivals
	}
	for {
		select {
		case arrivals <- arrival:
			arrivals = nil
		case <-b.opened:
			_ = json.NewEncoder(writer).Encode(b.result) // The machine asks again.
			return
		case <-request.Context().Done():
			return
		}
	}
}

// waitAtBarrier returns once the barrier has opened. arrival is nil for a machine that carries no load.
func waitAtBarrier(ctx context.Context, address string, index int, arrival *participant) (release, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	method := http.MethodGet
	if arrival != nil {
		method = http.MethodPost
	}
	body, err := json.Marshal(arrival)
	if err != nil {
		return release{}, err
	}
	result, err := backoff.Retry(ctx, func() (result release, err error) {
		request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("http://%s/%d", address, index), bytes.NewReader(body))
		if err != nil {
			return result, backoff.Permanent(err)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return result, err
		}
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&result)
		return result, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(barrierRetryDelay)))
	if err != nil {
		return result, fmt.Errorf("wait for the other machines at barrier %d of %s: %w", index, address, err)
	}
	return result, nil
}
