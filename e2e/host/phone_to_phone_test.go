//go:build e2e

package host

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/browser/audience"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/trace"
)

// mobileLink changes its rate and its round trip each second, and loses packets.
var mobileLink = trace.New("test", "mobile", []trace.Row{
	{Duration: time.Second, Bandwidth: 3e6, RTT: 40 * time.Millisecond},
	{Duration: time.Second, Bandwidth: 1.5e6, RTT: 70 * time.Millisecond, LossRate: 0.02},
	{Duration: time.Second, Bandwidth: 0.8e6, RTT: 90 * time.Millisecond},
	{Duration: time.Second, Bandwidth: 2e6, RTT: 50 * time.Millisecond, LossRate: 0.01},
})

// openPhoneViewer opens the watch page behind mobileLink, and records the clock in its picture.
func openPhoneViewer(t *testing.T, current *harness.RecordedChannel) *browser.Browser {
	address, err := openShaper(t, false).Attach(shaper.PathConfig{Trace: mobileLink}).Translate(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	page, err := browser.Start(t.Context(), fmt.Sprint("--host-resolver-rules=MAP 127.0.0.1 ", address.Addr()))
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, audience.RecordClockFrames(t.Context(), page))
	require.NoError(t, page.Navigate(t.Context(), current.Cluster.PlaybackURL+"/watch/"+current.ChannelName))
	harness.WaitForScript(t, page, `playback.state === "live"`)
	t.Cleanup(func() {
		var state string
		_ = page.Evaluate(context.Background(), "JSON.stringify(playback.getStatus())", &state) // It only explains a failure.
		t.Log("viewer:", state)
	})
	return page
}

//ci:extended dates must be accurate to 50 ms
//ci:cores 4
func TestPhoneToPhoneShowOutlivesFaults(t *testing.T) {
	t.Parallel()
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	current := harness.RecordHostedChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil)), "shop")
	host := openPhoneHost(t, current, harness.WriteCameraFile(t, harness.SmallCameraInput), openShaper(t, true), mobileLink)
	require.NoError(t, host.GoLive(t.Context()))
	viewer := openPhoneViewer(t, current)
	waitForRecovery := func() {
		t.Helper()
		minCaptureTime := time.Now().Add(time.Second)
		harness.WaitUntil(t, "a new picture at the viewer", func() bool {
			return slices.ContainsFunc(takeClockFrames(t, viewer), func(frame audience.ClockFrame) bool { return frame.CaptureTime.After(minCaptureTime) })
		})
		harness.WaitForScript(t, viewer, `playback.state === "live"`)
		waitForHostState(t, host, "live")
	}
	injectFault := func(name string, inject func()) []harness.RecordedPart {
		t.Helper()
		start := len(current.ListParts()) - 1
		inject()
		waitForRecovery()
		parts := current.ListParts()[start:]
		longestInterval, gapDuration := harness.MeasureInterruption(parts)
		t.Logf("%s: parts %v apart, gaps %v", name, longestInterval, gapDuration)
		return parts
	}
	waitForRecovery()

	harness.RequireNoMarkedLoss(t, injectFault("writer killed", current.FindWriter(t).Kill))
	injectFault("address changed", func() { host.changeNetwork(t, mobileLink) })
	injectFault("ingest node killed", current.FindIngestNode(t).Kill)
	injectFault("uplink congested", func() {
		host.uplink.ReplayTrace(trace.New("test", "congested", []trace.Row{
			{Duration: 4 * time.Second, Bandwidth: 20e3, RTT: 50 * time.Millisecond}, {Duration: time.Hour, Bandwidth: 2e6, RTT: 50 * time.Millisecond},
		}), 0)
		harness.WaitForText(t, host, "warning", "viewers see you late")
	})
	harness.WaitForScript(t, host, "warning.hidden")

	pictures := decodePictures(t, current.ListParts())
	assert.True(t, slices.IsSortedFunc(pictures, func(first, second listedPicture) int { return first.captureTime.Compare(second.captureTime) }))
	dateErrors := listDateErrors(pictures)
	t.Logf("date error of %d pictures: median %v, most %v", len(pictures), dateErrors[len(dateErrors)/2], slices.Max(dateErrors))
	assert.Less(t, dateErrors[len(dateErrors)/2], 50*time.Millisecond)
	assert.WithinDuration(t, pictures[0].captureTime, pictures[0].date, 100*time.Millisecond, "the date of the first picture is not measured")
}
