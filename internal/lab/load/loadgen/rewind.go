package loadgen

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	neturl "net/url"
	"strings"
	"sync"
	"time"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/wait"
)

// A viewer who rewinds makes the requests of the browser player (web/player/replay), with its buffer and its choice of rungs.
// Each opens new connections, which a browser often does not need. Its trace limits the rate and adds the round trips, without a model of TCP.
const (
	rewindBufferLimit     = 10 * time.Second
	minRewindDownloadTime = 250 * time.Millisecond
	rewindRetryDelay      = 500 * time.Millisecond
	// verifiedRewindShare of the segments are compared with the encoder's frames. The others must have their listed size.
	verifiedRewindShare = 0.02
)

// Rewinds describes the viewers who have left live for the recording.
type Rewinds struct {
	Count        int64 `json:"count"`
	SegmentCount int64 `json:"segment_count"`
	Bytes        int64 `json:"bytes"`
	// PlayedSeconds and StalledSeconds count from each viewer's first segment.
	PlayedSeconds  float64 `json:"played_seconds"`
	StalledSeconds float64 `json:"stalled_seconds"`
	// SeekTimes has the seconds from each rewind until its first segment has arrived.
	SeekTimes report.Histogram `json:"seek_times,omitempty"`
}

func (r *Rewinds) merge(other *Rewinds) {
	r.Count += other.Count
	r.SegmentCount += other.SegmentCount
	r.Bytes += other.Bytes
	r.PlayedSeconds += other.PlayedSeconds
	r.StalledSeconds += other.StalledSeconds
	if r.SeekTimes == nil && len(other.SeekTimes) > 0 {
		r.SeekTimes = report.Histogram{}
	}
	r.SeekTimes.Merge(other.SeekTimes, 1)
}

func (r Rewinds) String() string {
	if r.SegmentCount == 0 {
		return fmt.Sprintf("%d, of which none got a segment", r.Count)
	}
	seekTimes := r.SeekTimes.Quantiles(0.5, 0.95)
	return fmt.Sprintf("%d; first segment after p50 %.2f s, p95 %.2f s; %d segments of %.0f kB; stalled for %.2f%% of the time",
		r.Count, seekTimes[0], seekTimes[1], r.SegmentCount, float64(r.Bytes)/1000/float64(r.SegmentCount), 100*r.StalledSeconds/(r.PlayedSeconds+r.StalledSeconds))
}

// startRewinds runs the viewers of the audiences that rewind. The result stops them, and returns their traffic.
func startRewinds(ctx context.Context, config *Config) (stop func() *Traffic) {
	var total Traffic
	var mutex sync.Mutex
	var group sync.WaitGroup
	ctx, cancel := context.WithDeadline(ctx, config.StartTime.Add(config.Scenario.Duration))
	for slot := range config.Scenario.NewSchedule(config.Shard).Slots() {
		if !slot.Audience().Rewinds {
			continue
		}
		var last scenario.Session
		for session, exists := slot.Next(); exists; session, exists = slot.Next() {
			last = session
		}
		group.Go(func() {
			if last.Channel == 0 || !wait.SleepUntil(ctx, config.StartTime.Add(last.Leave)) {
				return
			}
			viewer := newRewinder(config, last)
			viewer.run(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			total.merge(&viewer.traffic)
		})
	}
	return func() *Traffic {
		cancel()
		group.Wait()
		return &total
	}
}

// rewinder plays a channel's recording from a random date.
type rewinder struct {
	config  *Config
	planned scenario.Session
	client  *http.Client
	random  *rand.Rand
	// cursor is nil for an unshaped viewer.
	cursor  *trace.Cursor
	traffic Traffic
	// directory is the recording's URL on an edge, and query selects the next window there.
	directory, query string
	// throughput is in bit/s.
	throughput float64
	// bufferEnd is when the segments that have arrived have played. It is zero before the first.
	bufferEnd time.Time
}

// rewindWindow is the part of segments.json that a rewinder reads.
type rewindWindow struct {
	Segments []struct {
		Number      uint64
		Name        string
		Date        int64
		DurationMs  float64
		FormatIndex int
		Sizes       []int
	}
	Formats [][]media.Rung
}

func newRewinder(config *Config, planned scenario.Session) *rewinder {
	transport := &http.Transport{TLSClientConfig: config.TLSConfig.Clone(), Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReadFrameSize: 16 << 10}}
	usesHTTP2 := config.Scenario.Protocol.UsesHTTP2()
	transport.Protocols.SetHTTP1(!usesHTTP2)
	transport.Protocols.SetHTTP2(usesHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	if address := config.selectSourceAddress(planned.Viewer); address.IsValid() {
		transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: address.AsSlice()}}).DialContext
	}
	viewer := &rewinder{config: config, planned: planned, client: &http.Client{Transport: transport}, random: rand.New(rand.NewPCG(planned.Viewer.Seed, 1))}
	links := make([]*shaper.SharedLink, len(config.Scenario.Links))
	if path := config.Population.NewConfig(planned, "", links).Path; path.Trace != nil {
		viewer.cursor = new(path.Trace.NewCursor(path.StartTime, path.Offset))
	}
	viewer.traffic.Rewinds = Rewinds{Count: 1, SeekTimes: report.Histogram{}}
	return viewer
}

func (r *rewinder) run(ctx context.Context) {
	defer r.client.CloseIdleConnections()
	for ctx.Err() == nil {
		if err := r.playWindow(ctx); err != nil && ctx.Err() == nil {
			r.traffic.addError(fmt.Sprintf("rewind: %.80v", err), err)
			r.directory = ""
			wait.Sleep(ctx, time.Duration((0.5+r.random.Float64())*float64(rewindRetryDelay)))
		}
	}
	if !r.bufferEnd.IsZero() {
		remaining := time.Until(r.bufferEnd).Seconds()
		r.traffic.Rewinds.PlayedSeconds -= max(remaining, 0)
		r.traffic.Rewinds.StalledSeconds += max(-remaining, 0)
	}
}

// findRecording asks a router for the edge, and the first time also chooses the date.
func (r *rewinder) findRecording(ctx context.Context) error {
	liveURL := r.config.formatURL(r.planned.Viewer, r.planned.Channel)
	text, err := r.fetchBody(ctx, strings.NewReplacer(hls.PathPrefix, "/replay/", "/"+hls.MultivariantName, "/latest/"+hls.MultivariantName).Replace(liveURL), true)
	if err != nil {
		return err
	}
	playlist, err := hls.ParseMultivariantPlaylist(text)
	if err != nil {
		return err
	}
	uri := playlist.Variants[0].URI
	if r.directory = uri[:strings.LastIndexByte(uri, '/')+1]; r.query != "" {
		return nil
	}
	var overview struct{ StartDate, EndDate int64 }
	if err := r.fetchDocument(ctx, "recording.json", &overview); err != nil {
		return err
	}
	date := overview.StartDate + r.random.Int64N(max(overview.EndDate-overview.StartDate, 1))
	r.query = "date=" + time.UnixMilli(date).UTC().Truncate(time.Second).Format(time.RFC3339)
	return nil
}

func (r *rewinder) playWindow(ctx context.Context) error {
	if r.directory == "" {
		if err := r.findRecording(ctx); err != nil {
			return err
		}
	}
	var window rewindWindow
	if err := r.fetchDocument(ctx, "segments.json?"+r.query, &window); err != nil {
		return err
	}
	if len(window.Segments) == 0 {
		wait.Sleep(ctx, rewindRetryDelay)
	}
	for _, segment := range window.Segments {
		wait.SleepUntil(ctx, r.bufferEnd.Add(-rewindBufferLimit))
		duration := time.Duration(segment.DurationMs * float64(time.Millisecond))
		downloadTime, rungIndex := min(max(time.Until(r.bufferEnd)/5*2, minRewindDownloadTime), duration/5*4), -1
		for index, size := range segment.Sizes {
			if size > 0 && (rungIndex < 0 || 8*float64(size) <= r.throughput*downloadTime.Seconds()) {
				rungIndex = index
			}
		}
		if rungIndex >= 0 {
			rung := window.Formats[segment.FormatIndex][rungIndex]
			if err := r.downloadSegment(ctx, rung, segment.Name, segment.Sizes[rungIndex], duration); err != nil {
				return err
			}
		}
		r.query = fmt.Sprint("number=", segment.Number+1)
	}
	return nil
}

func (r *rewinder) downloadSegment(ctx context.Context, rung media.Rung, name string, size int, duration time.Duration) error {
	startTime, previousBytes, isVerified := time.Now(), r.traffic.BodyBytes, r.random.Float64() < verifiedRewindShare
	data, err := r.fetchBody(ctx, r.directory+rung.Name+"/"+name+".m4s", isVerified)
	if err != nil {
		return err
	}
	if r.traffic.BodyBytes-previousBytes != int64(size) {
		r.traffic.InvalidBodies.add("a recorded segment has another size than its index lists", 1)
	} else if isVerified {
		frames, err := encoder.VerifyMedia(data, nil)
		if err != nil || len(frames) == 0 || frames[0].Channel != encoder.HashChannel(r.config.Scenario.Channels.FormatName(r.planned.Channel)) {
			r.traffic.InvalidBodies.add("a recorded segment does not have its channel's frames", 1)
		}
	}
	now, rewinds := time.Now(), &r.traffic.Rewinds
	throughput := min(8*float64(size)/now.Sub(startTime).Seconds(), 8*max(r.throughput, float64(rung.Bitrate)))
	if r.bufferEnd.IsZero() {
		rewinds.SeekTimes.Add((now.Sub(r.config.StartTime) - r.planned.Leave).Round(10 * time.Millisecond).Seconds())
		r.bufferEnd, r.throughput = now, throughput
	} else if now.After(r.bufferEnd) {
		rewinds.StalledSeconds, r.bufferEnd = rewinds.StalledSeconds+now.Sub(r.bufferEnd).Seconds(), now
	}
	r.bufferEnd, r.throughput = r.bufferEnd.Add(duration), min(throughput, (r.throughput+throughput)/2)
	rewinds.SegmentCount, rewinds.Bytes, rewinds.PlayedSeconds = rewinds.SegmentCount+1, rewinds.Bytes+int64(size), rewinds.PlayedSeconds+duration.Seconds()
	return nil
}

func (r *rewinder) fetchDocument(ctx context.Context, name string, document any) error {
	text, err := r.fetchBody(ctx, r.directory+name, true)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, document)
}

// fetchBody returns when the viewer's trace would have delivered the body, which it discards unless isKept.
func (r *rewinder) fetchBody(ctx context.Context, url string, isKept bool) (body []byte, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	r.traffic.RequestCount++
	response, err := r.client.Do(request)
	if failure, isURLError := errors.AsType[*neturl.Error](err); isURLError {
		return nil, failure.Err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d %s", response.StatusCode, response.Header.Get("Vaselka-Reason"))
	}
	answerTime := time.Since(r.config.StartTime)
	var kept bytes.Buffer
	destination := io.Discard
	if isKept {
		destination = &kept
	}
	size, err := io.Copy(destination, response.Body)
	if r.traffic.BodyBytes += size; r.cursor != nil && err == nil {
		if response.Uncompressed {
			size /= 5 // That is about the ratio of gzip for an index.
		}
		sendTime := answerTime + r.cursor.SeekTime(answerTime).RTT
		arrivalTime, _ := r.cursor.SeekBytes(r.cursor.BytesUntil(sendTime)+float64(size), r.config.Scenario.Duration)
		wait.SleepUntil(ctx, r.config.StartTime.Add(min(arrivalTime, r.config.Scenario.Duration)))
	}
	return kept.Bytes(), cmp.Or(err, ctx.Err())
}
