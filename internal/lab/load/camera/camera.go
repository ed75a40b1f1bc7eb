// Package camera publishes a channel with a real encoder: x264 over RTMP or SRT, or Chromium on the host page. Ingest
// nodes transcode such a stream, so the capture time is burnt into its pictures, in the format of package hostpage.
package camera

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser/hostpage"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/transport/wait"
)

const (
	// SceneInput has the noise of a sensor, without which an encoder would not use its bitrate.
	SceneInput = "testsrc2=size=1280x720:rate=30:duration=2,noise=alls=4:allf=t"
	// clockFilter paces the scene, and burns in the time at which each frame is due. That is its capture time also when a
	// blocked ffmpeg encodes it later.
	clockFilter = "color=size=16x2:rate=30,settb=1/1000,setpts=PTS+RTCSTART/1000,format=gray,geq='255*mod(floor(T*100/pow(2,X)),2)'," +
		"settb=1/30,setpts=N,scale=1280:90:flags=neighbor[clock];[0][clock]overlay,realtime=limit=86400;sine"
)

// Config describes one host.
type Config struct {
	// HostConfig gives the channel, its key, the protocol, the ingest addresses and the link.
	encoder.HostConfig
	// Kbps is the video bitrate of x264. The host page chooses its own.
	Kbps int
	// RouterURL is the cleartext base URL of the host page.
	RouterURL string
}

// Run publishes until ctx ends.
func Run(ctx context.Context, config Config) error {
	directory, err := os.MkdirTemp("", "vaselka-camera-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	scenePath, publish := filepath.Join(directory, "scene.y4m"), runFFmpeg
	if config.Protocol == encoder.ProtocolWHIP {
		publish = runHostPage
	}
	if err = hostpage.WriteCameraFile(ctx, scenePath, "-f", "lavfi", "-i", SceneInput); err == nil {
		err = publish(ctx, config, scenePath)
	}
	if ctx.Err() == nil {
		return fmt.Errorf("publish channel %s: %w", config.Channel, err)
	}
	return nil
}

// runFFmpeg connects to the next address whenever ffmpeg exits, as a phone's app does.
func runFFmpeg(ctx context.Context, config Config, scenePath string) error {
	addresses := topology.RankAddresses(config.Channel, config.Addresses)
	encoding := strings.Fields(fmt.Sprintf("-filter_complex_threads 1 -filter_complex %s -c:v libx264 -preset superfast -tune zerolatency "+
		"-threads 1 -g 30 -b:v %[2]dk -maxrate %[2]dk -bufsize %[2]dk -pix_fmt yuv420p -c:a aac -b:a 48k", clockFilter, config.Kbps))
	for attemptCount := 0; wait.Sleep(ctx, encoder.FFmpegRestartDelay); attemptCount++ {
		address, err := config.Link.TranslateText(addresses[attemptCount%len(addresses)])
		if err != nil {
			return err
		}
		err = exec.CommandContext(ctx, "ffmpeg", slices.Concat([]string{"-nostdin", "-stream_loop", "-1", "-i", scenePath}, encoding,
			encoder.ListOutputArguments(config.Protocol, address, config.Channel, config.StreamKey))...).Run()
		if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
			return err
		}
	}
	return nil
}

func runHostPage(ctx context.Context, config Config, scenePath string) error {
	page, err := hostpage.Open(ctx, config.RouterURL+"/host/"+config.Channel+"#key="+url.QueryEscape(config.StreamKey), scenePath)
	if err != nil {
		return err
	}
	defer page.Close()
	if config.Link != nil {
		err = page.SetUplink(ctx, config.Link)
	}
	if err := errors.Join(err, page.GoLive(ctx)); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
