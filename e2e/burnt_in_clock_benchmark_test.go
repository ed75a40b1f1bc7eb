//go:build e2e

package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/browser"
)

// formatClockInput returns ffmpeg's input of a moving picture whose top eighth shows the wall clock: 16 bits of hundredths
// of a second, with the lowest on the left.
func formatClockInput(width, height int) string {
	return fmt.Sprintf("-filter_complex_threads 1 -filter_complex color=size=16x2:rate=30,realtime,settb=1/1000,setpts=RTCTIME/1000,format=gray,"+
		"geq='255*mod(floor(T*100/pow(2,X)),2)',settb=1/30,setpts=N,scale=%[1]d:%[2]d/8:flags=neighbor[clock];"+
		"testsrc2=size=%[1]dx%[2]d:rate=30[picture];[picture][clock]overlay", width, height)
}

// clockReaderScript samples the age of the displayed picture 20 times a second, so that a stall counts.
const clockReaderScript = `{
	const context = new OffscreenCanvas(160, 1).getContext("2d", {willReadFrequently: true});
	globalThis.clockSamples = [];
	setInterval(() => {
		const video = document.querySelector("video");
		context.drawImage(video, 0, video.videoHeight / 16, video.videoWidth, 1, 0, 0, 160, 1);
		const pixels = context.getImageData(0, 0, 160, 1).data;
		let shown = 0;
		for (let bit = 0; bit < 16; bit++) shown |= (pixels[40 * bit + 20] >> 7) << bit;
		clockSamples.push({Age: (Math.floor(Date.now() / 10) - shown) % 65536 / 100, ShortSide: Math.min(video.videoWidth, video.videoHeight)});
	}, 50);
}`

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
func startOBS(b *testing.B, current *recordedChannel) {
	startDisplay := func() string {
		output := startBackgroundCommand(b, nil, "Xvfb -displayfd 1 -screen 0 1280x720x24")
		require.True(b, output.Scan())
		return ":" + output.Text()
	}
	clockDisplay, directory := startDisplay(), b.TempDir()
	startBackgroundCommand(b, []string{"DISPLAY=" + clockDisplay, "SDL_RENDER_DRIVER=software", "SDL_FRAMEBUFFER_ACCELERATION=0"},
		"ffmpeg -nostdin "+formatClockInput(1280, 720)+" -pix_fmt bgr0 -window_borderless 1 -f sdl clock")
	for name, text := range map[string]string{
		"global.ini":                        "[General]\nFirstRun=true\n[BasicWindow]\nPreviewEnabled=false\n",
		"basic/profiles/Untitled/basic.ini": "[General]\nName=Untitled\n",
		"basic/profiles/Untitled/service.json": fmt.Sprintf(`{"type": "rtmp_custom", "settings": {"server": "rtmp://%s/app", "key": %q}}`,
			current.cluster.FindNode("ingest-1").IngestAddress, current.StreamKey),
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

func startPhone(b *testing.B, current *recordedChannel) {
	startFFmpeg(b, formatClockInput(720, 1280)+";sine -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 60 -b:v 2500k"+
		" -pix_fmt yuv420p -c:a aac"+current.formatOutput("rtmp", "ingest-1"))
}

// BenchmarkBurntInClock measures the age of the picture on the watch page, on two links that Chromium throttles, first
// without and then through faults. It needs obs-studio and xvfb. Run it with -benchtime 1x.
func BenchmarkBurntInClock(b *testing.B) {
	for name, startHost := range map[string]func(*testing.B, *recordedChannel){"obs": startOBS, "phone": startPhone} {
		b.Run(name, func(b *testing.B) {
			cluster := startCluster(b, configureIngestNodes(nil))
			current := recordChannel(b, cluster, name, "240p")
			startHost(b, current)
			current.waitForParts(b, 20)
			pages := map[int]*browser.Browser{}
			for _, kilobits := range []int{500, 20_000} {
				pages[kilobits] = openThrottledPage(b, cluster.PlaybackURL+"/watch/"+name, kilobits)
			}
			measure := func(phase string, run func()) {
				for _, page := range pages {
					require.NoError(b, page.Evaluate(b.Context(), "clockSamples = []", nil))
				}
				run()
				for kilobits, page := range pages {
					fmt.Printf("%s, %d kbit/s, %s: %s\n", name, kilobits, phase, summarizeClockSamples(b, page))
				}
			}
			time.Sleep(15 * time.Second) // The players recover from the change of their links.
			measure("steady", func() { time.Sleep(10 * time.Second) })
			measure("faults", func() {
				current.injectFaults(b, func(_ string, inject func()) {
					inject()
					current.waitForParts(b, 25)
				})
			})
			_, input := current.fetchHealth(b)
			fmt.Printf("%s: source delay %.2f s, dates %v after the clock, loss %v\n", name, input.SourceDelaySeconds, current.measureDateError(b), findLoss(current.listParts()))
		})
	}
}

// measureDateError returns the date of a recent segment, less the clock in its first picture.
func (s *recordedChannel) measureDateError(b *testing.B) time.Duration {
	parts := s.waitForParts(b, 12)
	part := parts[slices.IndexFunc(parts, func(part recordedPart) bool { return part.position.Part == 0 && part.IsIndependent })]
	_, section := fetchURL(b, s.playbackURL+part.segment.MapURI)
	_, fragment := fetchURL(b, s.playbackURL+part.URI)
	command := exec.Command("ffmpeg", strings.Fields("-i pipe: -frames:v 1 -vf crop=iw:ih/16:0:0,scale=16:1:flags=area,format=gray -f rawvideo pipe:")...)
	command.Stdin = strings.NewReader(section + fragment)
	pixels, err := command.Output()
	require.NoError(b, err)
	require.Len(b, pixels, 16)
	difference := int16(part.segment.Date.UnixMilli() / 10)
	for bit, pixel := range pixels {
		difference -= int16(pixel>>7) << bit
	}
	return time.Duration(difference) * 10 * time.Millisecond
}

func openThrottledPage(b *testing.B, url string, kilobits int) *browser.Browser {
	page, err := browser.Start(b.Context())
	require.NoError(b, err)
	b.Cleanup(page.Close)
	require.NoError(b, page.Navigate(b.Context(), url))
	require.NoError(b, page.Call(b.Context(), "Network.enable", nil, nil))
	require.NoError(b, page.Call(b.Context(), "Network.emulateNetworkConditions",
		map[string]any{"offline": false, "latency": 50, "downloadThroughput": kilobits * 125, "uploadThroughput": -1}, nil))
	require.NoError(b, page.WaitUntil(b.Context(), `document.querySelector("video")?.videoWidth > 0`, waitTimeout))
	require.NoError(b, page.Evaluate(b.Context(), clockReaderScript, nil))
	return page
}

func summarizeClockSamples(b *testing.B, page *browser.Browser) string {
	var ages []float64
	var shortSides []int
	require.NoError(b, page.Evaluate(b.Context(), "clockSamples.map(sample => sample.Age)", &ages))
	require.NoError(b, page.Evaluate(b.Context(), "clockSamples.map(sample => sample.ShortSide)", &shortSides))
	slices.Sort(ages)
	slices.Sort(shortSides)
	onTimeCount, _ := slices.BinarySearch(ages, 3.001)
	return fmt.Sprintf("median %.2f s at %dp, worst %.2f s, %d%% within 3 s",
		ages[len(ages)/2], shortSides[len(shortSides)/2], ages[len(ages)-1], 100*onTimeCount/len(ages))
}
