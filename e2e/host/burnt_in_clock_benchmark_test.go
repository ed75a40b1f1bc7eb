//go:build e2e

package host

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/browser/audience"
	"vaselka/internal/lab/load/camera"
)

// formatCameraInput returns ffmpeg's input of a moving picture with a burnt-in clock.
func formatCameraInput(width, height int) string {
	return fmt.Sprintf("-f lavfi -i testsrc2=size=%dx%d:rate=30 ", width, height) + camera.FormatClockFilter(width, height)
}

func startBackgroundCommand(b *testing.B, environment []string, arguments string) *bufio.Scanner {
	fields := strings.Fields(arguments)
	command := exec.CommandContext(b.Context(), fields[0], fields[1:]...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	return bufio.NewScanner(output)
}

// startOBS streams a 1280x720 screen that shows the clock. It sets only the scene and the server. x264 holds one and a half
// frames for each processor, so OBS is confined to the 8 of a laptop.
func startOBS(b *testing.B, current *harness.RecordedChannel) {
	startDisplay := func() string {
		output := startBackgroundCommand(b, nil, "Xvfb -displayfd 1 -screen 0 1280x720x24")
		require.True(b, output.Scan())
		return ":" + output.Text()
	}
	clockDisplay, directory := startDisplay(), b.TempDir()
	startBackgroundCommand(b, []string{"DISPLAY=" + clockDisplay, "SDL_RENDER_DRIVER=software", "SDL_FRAMEBUFFER_ACCELERATION=0"},
		"ffmpeg -nostdin "+formatCameraInput(1280, 720)+" -pix_fmt bgr0 -window_borderless 1 -f sdl clock")
	for name, text := range map[string]string{
		"global.ini":                        "[General]\nFirstRun=true\n[BasicWindow]\nPreviewEnabled=false\n",
		"basic/profiles/Untitled/basic.ini": "[General]\nName=Untitled\n",
		"basic/profiles/Untitled/service.json": fmt.Sprintf(`{"type": "rtmp_custom", "settings": {"server": "rtmp://%s/app", "key": %q}}`,
			current.Cluster.FindNode("ingest-1").IngestAddress, current.StreamKey),
		"basic/scenes/Untitled.json": `{"name": "Untitled", "current_scene": "Scene", "sources": [
			{"id": "xshm_input", "name": "Screen", "settings": {"advanced": true, "server": "` + clockDisplay + `", "show_cursor": false}},
			{"id": "scene", "name": "Scene", "settings": {"items": [{"name": "Screen", "visible": true, "scale": {"x": 1, "y": 1}}]}}]}`,
	} {
		path := filepath.Join(directory, "obs-studio", name)
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(b, os.WriteFile(path, []byte(text), 0o600))
	}
	output := startBackgroundCommand(b, []string{"DISPLAY=" + startDisplay(), "XDG_CONFIG_HOME=" + directory},
		"taskset -c 0-7 obs --multi --startstreaming --disable-updater")
	go func() {
		for output.Scan() {
			if strings.Contains(output.Text(), "error:") {
				fmt.Println("OBS:", output.Text())
			}
		}
	}()
}

func startPhone(b *testing.B, current *harness.RecordedChannel) {
	harness.StartFFmpeg(b, formatCameraInput(720, 1280)+";sine -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 60 -b:v 2500k"+
		" -pix_fmt yuv420p -c:a aac"+current.FormatOutput("rtmp", "ingest-1"))
}

// BenchmarkBurntInClockOfOBS needs obs-studio and xvfb. Run it with -benchtime 1x.
func BenchmarkBurntInClockOfOBS(b *testing.B) { measureBurntInClock(b, startOBS) }

func BenchmarkBurntInClockOfPhone(b *testing.B) { measureBurntInClock(b, startPhone) }

// measureBurntInClock logs the age of the picture on the watch page, on two links that Chromium throttles, first without
// faults and then through each.
func measureBurntInClock(b *testing.B, startHost func(*testing.B, *harness.RecordedChannel)) {
	if !harness.EnterNetworkNamespace(b) {
		return
	}
	current := harness.StartFaultedChannel(b, "240p")
	startHost(b, current.RecordedChannel)
	current.WaitForParts(b, 20)
	linkKilobits := []int{500, 20_000}
	pages, frames := make([]*browser.Browser, len(linkKilobits)), make([][]audience.ClockFrame, len(linkKilobits))
	for index, kilobits := range linkKilobits {
		pages[index] = openThrottledPage(b, current.Cluster.PlaybackURL+"/watch/"+current.ChannelName, kilobits)
	}
	logAges := func(phase string, startTime time.Time) {
		for index, page := range pages {
			endTime := time.Now()
			frames[index] = append(frames[index], takeClockFrames(b, page)...)
			b.Logf("%s, %d kbit/s: %s", phase, linkKilobits[index], summarizeAges(frames[index], startTime, endTime))
		}
	}
	measurePhase := func(phase string, partCount int, inject func()) {
		defer logAges(phase, time.Now())
		current.ReportFault(b, phase, partCount, inject)
	}
	measurePhase("start", 75, func() {})
	measurePhase("steady", 100, func() {})
	faultStartTime := time.Now()
	for _, fault := range harness.LosslessFaults {
		measurePhase(fault.Name, 25, func() { current.InjectFault(b, fault) })
	}
	measurePhase("transcoder killed", 25, func() { harness.SignalTranscoders(b, current.Cluster.FindNode("ingest-1"), syscall.SIGKILL) })
	logAges("all faults", faultStartTime)
	picture := decodePictures(b, current.WaitForParts(b, 12))[0]
	_, input := current.FetchHealth(b)
	b.Logf("source delay %.2f s; a picture is dated %v and listed %v after its capture", input.SourceDelaySeconds,
		picture.date.Sub(picture.captureTime).Round(time.Millisecond), picture.listedTime.Sub(picture.captureTime).Round(time.Millisecond))
}

func takeClockFrames(t testing.TB, page *browser.Browser) []audience.ClockFrame {
	frames, err := audience.TakeClockFrames(t.Context(), page)
	require.NoError(t, err)
	return frames
}

// openThrottledPage returns once the page has presented a frame.
func openThrottledPage(b *testing.B, url string, kilobits int) *browser.Browser {
	page, err := browser.Start(b.Context())
	require.NoError(b, err)
	b.Cleanup(page.Close)
	require.NoError(b, audience.RecordClockFrames(b.Context(), page))
	require.NoError(b, page.Call(b.Context(), "Network.enable", nil, nil))
	require.NoError(b, page.Call(b.Context(), "Network.emulateNetworkConditions",
		map[string]any{"offline": false, "latency": 50, "downloadThroughput": kilobits * 125, "uploadThroughput": -1}, nil))
	require.NoError(b, page.Navigate(b.Context(), url))
	require.NoError(b, page.WaitUntil(b.Context(), "recording.frames.length > 0", harness.WaitTimeout))
	return page
}

// summarizeAges samples the age of the displayed frame at equal intervals, so that a stall counts.
func summarizeAges(frames []audience.ClockFrame, startTime, endTime time.Time) string {
	var ages []time.Duration
	var heights []int
	for now := startTime; now.Before(endTime); now = now.Add(10 * time.Millisecond) {
		for len(frames) > 1 && !frames[1].DisplayTime.After(now) {
			frames = frames[1:]
		}
		ages, heights = append(ages, now.Sub(frames[0].CaptureTime)), append(heights, frames[0].Height)
	}
	slices.Sort(ages)
	onTimeCount, _ := slices.BinarySearch(ages, 3*time.Second)
	return fmt.Sprintf("median %.2f s, worst %.2f s, %.1f%% within 3 s, heights %v",
		ages[len(ages)/2].Seconds(), ages[len(ages)-1].Seconds(), 100*float64(onTimeCount)/float64(len(ages)), slices.Compact(heights))
}
