//go:build e2e

package replay

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/faults/namespace"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/media"
)

// A long show has the full index of 12 hours, but media only in a few stretches, so that it fits on a disk. The first one is longer.
const (
	longShowSeconds     = 12 * 3600
	stretchCount        = 20
	stretchSeconds      = 16
	firstStretchSeconds = 60
)

func (s *show) writeLongShow() {
	session := encoder.NewSession("shop", 1, s.startDate)
	s.setFormat(session.Format())
	for stretch := range stretchCount {
		seconds := stretchSeconds
		if stretch == 0 {
			seconds = firstStretchSeconds
		}
		s.next.Cues = nil
		for index := range 25 {
			start := float64(stretch*longShowSeconds/stretchCount + 80*index)
			s.addDeal(fmt.Sprint("deal-", stretch, "-", index), start, start+5, start+15)
		}
		s.addFrames(seconds, nil, session.BuildFrame)
		s.next.Cues = nil
		for range longShowSeconds/stretchCount - seconds {
			record := &media.Record{Header: s.next, Payload: []byte("01234")}
			record.Duration, record.EndsSegment = media.Timescale, true
			for index := range record.Payload {
				record.Parts = append(record.Parts, media.RungPart{Size: 1, Checksum: media.Checksum(record.Payload[index : index+1]), IsIndependent: true})
			}
			s.addRecord(record)
		}
		s.writeRecords()
	}
	s.writeEnd()
}

// measureSeekScript resolves with the milliseconds until a frame just after the date is presented, and until the picture has moved for 0.2 s.
const measureSeekScript = `new Promise((resolve, reject) => {
	const [date, startTime] = [%d, performance.now()];
	let firstMs;
	const observe = () => video.requestVideoFrameCallback(() => requestAnimationFrame(() => {
		const offsetMs = playback.getStatus().captureDate - date;
		if (offsetMs > -40 && offsetMs < 1000) firstMs ??= performance.now() - startTime;
		if (firstMs && offsetMs >= 200) resolve([firstMs, performance.now() - startTime - offsetMs]);
		else observe();
	}));
	observe();
	playback.seek(date).catch(reject);
})`

func measureResponse(t *testing.T, url string) (firstByteTime time.Duration) {
	startTime := time.Now()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	_, err = response.Body.Read(make([]byte, 1))
	require.NoError(t, err)
	firstByteTime = time.Since(startTime)
	size, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	t.Logf("%.110s: first byte after %v, %d bytes after %v", url, firstByteTime.Round(time.Millisecond), size+1, time.Since(startTime).Round(time.Millisecond))
	return firstByteTime
}

// TestSeeksAndClipsOfALongShowAreQuick seeks over 3 Mbit/s with a round trip of 60 ms. The first seek loads the module and opens the connections.
//
//ci:extended it has time targets
//ci:cores 4
func TestSeeksAndClipsOfALongShowAreQuick(t *testing.T) {
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	require.NoError(t, namespace.Enter())
	s := startShow(t)
	s.writeLongShow()
	network, err := tun.Open(tun.Config{StartTime: time.Now(), DeviceCount: 1, CongestionControl: shaper.CongestionControlBBR})
	require.NoError(t, err)
	defer network.Close()
	link := network.Attach(shaper.PathConfig{Trace: trace.GenerateSteadySet(3e6, 3e6, 60*time.Millisecond, 60*time.Millisecond).Traces[0]})
	address, err := link.Translate(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	page, err := browser.Start(t.Context(), "--ignore-certificate-errors", fmt.Sprint("--host-resolver-rules=MAP 127.0.0.1 ", address.Addr()))
	require.NoError(t, err)
	defer page.Close()
	require.NoError(t, page.Navigate(t.Context(), s.cluster.PlaybackTLSURL+"/watch/shop"))

	random := rand.New(rand.NewPCG(1, 2))
	var pictureTimes, motionTimes []float64
	for _, stretch := range slices.Concat(random.Perm(stretchCount), random.Perm(stretchCount)) {
		date := s.getDate(float64(stretch*longShowSeconds/stretchCount) + 2*random.Float64())
		times := harness.EvaluateScript[[2]float64](t, page, fmt.Sprintf(measureSeekScript, date.UnixMilli()))
		pictureTimes, motionTimes = append(pictureTimes, times[0]), append(motionTimes, times[1])
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
	}
	t.Logf("the first seek took %.0f ms; %s", pictureTimes[0], harness.EvaluateScript[string](t, page, "JSON.stringify(playback.getStatus())"))
	for name, times := range map[string][]float64{"picture": pictureTimes, "steady motion": motionTimes} {
		slices.Sort(times)
		p95 := times[len(times)*95/100-1]
		t.Logf("%s after p50 %.0f ms, p95 %.0f ms, at most %.0f ms", name, times[len(times)/2], p95, times[len(times)-1])
		assert.Less(t, p95, 1000.0, name)
	}

	firstByteTime := measureResponse(t, s.formatURL("clip.mp4?end_date="+s.formatDate(firstStretchSeconds)))
	assert.Less(t, firstByteTime, 500*time.Millisecond)
	measureResponse(t, s.formatURL("thumbnail.jpg?date="+s.formatDate(7.5)))
	edge := s.cluster.ListNodes(topology.RoleEdge)[0]
	for _, name := range []string{"720p.m3u8", "480p.m3u8", "recording.json"} {
		measureResponse(t, fmt.Sprintf("%s/replay/shop/%v/%s", edge.URL, s.id.BroadcastID, name))
	}
	t.Logf("the edge has %.0f MiB", harness.FetchNodeMetrics(t, edge)["process_resident_memory_bytes"]/(1<<20))
}
