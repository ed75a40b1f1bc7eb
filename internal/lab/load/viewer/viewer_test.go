package viewer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/trace"
	"vaselka/player"
)

// recordingTransport leaves every answer to the test.
type recordingTransport struct {
	connections, closed []player.ConnectionID
	requests            []player.Request
}

func (r *recordingTransport) Connect(id player.ConnectionID, _ string) {
	r.connections = append(r.connections, id)
}
func (r *recordingTransport) Close(id player.ConnectionID) { r.closed = append(r.closed, id) }
func (r *recordingTransport) Send(request player.Request)  { r.requests = append(r.requests, request) }
func (r *recordingTransport) Cancel(player.RequestID)      {}

const testURL = "http://router.test/live/shoes/index.m3u8"

func startViewer(t *testing.T, isModelled bool) (*Viewer, *recordingTransport) {
	transport := &recordingTransport{}
	v, err := New(&shaper.Scheduler{}, Config{
		Player: player.Config{URL: testURL}, Leave: 10 * time.Second, IsModelled: isModelled,
		Path: shaper.PathConfig{Trace: trace.NewConstant("steady", 1e9, 100*time.Millisecond)},
	}, transport, &report.Result{})
	require.NoError(t, err)
	v.Start()
	for len(transport.connections) == 0 {
		v.scheduler.RunUntil(v.scheduler.NextTime())
	}
	v.HandleConnected(transport.connections[0])
	return v, transport
}

func TestRequestReachesTransportAfterHandshakeAndUplink(t *testing.T) {
	v, transport := startViewer(t, true)
	v.scheduler.RunUntil(149 * time.Millisecond)
	require.Empty(t, transport.requests)
	v.scheduler.RunUntil(151 * time.Millisecond)
	require.Len(t, transport.requests, 1)

	_, transport = startViewer(t, false)
	require.Len(t, transport.requests, 1)
}

func TestDisconnectionCrossesTheNetwork(t *testing.T) {
	v, transport := startViewer(t, true)
	v.scheduler.RunUntil(200 * time.Millisecond)
	first := transport.connections[0]
	v.HandleDisconnected(first)
	v.scheduler.RunUntil(249 * time.Millisecond)
	require.NotNil(t, v.findConnection(first))
	v.scheduler.RunUntil(251 * time.Millisecond)
	require.Nil(t, v.findConnection(first))
	require.NotContains(t, transport.closed, first)
}

func TestStoppedViewerLeavesNoTimerAndIgnoresEvents(t *testing.T) {
	v, transport := startViewer(t, true)
	v.scheduler.RunUntil(10 * time.Second)
	result := v.Stop()
	v.HandleHeaders(transport.requests[0].ID, 200)
	v.HandleEnd(transport.requests[0].ID, Document{})
	require.Equal(t, shaper.Never, v.scheduler.NextTime())
	require.ElementsMatch(t, transport.connections, transport.closed)
	require.Equal(t, 1.0, result.NeverStartedCount)
	require.Equal(t, 5.0, result.AnnouncementTime)
}

func TestLatencyUsesTheTrueCaptureTimeOfReceivedParts(t *testing.T) {
	v, _ := startViewer(t, false)
	position := player.Position{Sequence: 7}
	v.recordPart(receivedPart{position: position, rung: 1, captureTime: 2 * time.Second})
	interval := player.Interval{
		Start: 4 * time.Second, End: 5 * time.Second, MediaDuration: time.Second, Position: position, CaptureDate: time.Now(),
	}
	v.recordInterval(&interval)
	require.Equal(t, 1.0, v.meter.result.ViolationCount, "rung 0 was never received")
	interval.Rung = 1
	v.recordInterval(&interval)
	require.Equal(t, 1.0, v.meter.result.ReachedTime)
	require.InDelta(t, 2, v.meter.findMedianLatency(), 0.01)
}

func TestPopulationDrawsSetsByWeightAndRejectsUnknownNames(t *testing.T) {
	create := func(traces, audience string) (*Population, error) {
		description, err := scenario.Parse([]byte("duration: 10s\ntraces: " + traces + "\naudiences: [{viewers: 4000" + audience + "}]"))
		require.NoError(t, err)
		return NewPopulation(description)
	}
	population, err := create("{mix: {synthetic-3g: 1, synthetic-5g: 3}}", "")
	require.NoError(t, err)
	shares := map[string]float64{}
	for session := range population.scenario.NewSchedule(scenario.OnlyShard).Sessions() {
		shares[population.NewConfig(session, testURL, nil).Path.Trace.Set] += 1.0 / 4000
	}
	require.InDeltaMapValues(t, map[string]float64{"synthetic-3g": 0.25, "synthetic-5g": 0.75}, shares, 0.02)

	_, err = create("{mix: {wifi: 1}}", "")
	require.ErrorContains(t, err, `traces.mix names the set "wifi"`)
	_, err = create("{}", ", abr: {magic: 1}")
	require.ErrorContains(t, err, `audiences[0].abr names "magic"`)
}
