//go:build e2e

package host

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"vaselka/e2e/harness"
)

// BenchmarkAudioSync transcodes a flash and a tone for 20 minutes, in which ffmpeg is killed five times. Run it with
// -benchtime 1x -timeout 30m.
func BenchmarkAudioSync(b *testing.B) {
	// Both start each 60 frames, which is 2.002 s.
	const source = `-re -f lavfi -i color=size=128x72:rate=30000/1001,geq=lum=255*lt(mod(N\,60)\,15):cb=128` +
		` -re -f lavfi -i aevalsrc=0.5*sin(2*PI*1000*t)*lt(mod(t\,2.002)\,0.5):sample_rate=44100` + harness.VideoOptions + " -threads 1 -bf 2 -g 250 -c:a "
	cluster := harness.StartCluster(b, harness.ConfigureIngestNodes(nil))
	var channels []*harness.RecordedChannel
	for protocol, codec := range map[string]string{"rtmp": "aac", "srt": "libopus -pes_payload_size 0"} {
		channels = append(channels, harness.RecordChannel(b, cluster, protocol, "72p"))
		harness.StartFFmpeg(b, source+codec+channels[len(channels)-1].FormatOutput(protocol, "ingest-1"))
	}
	startTime := time.Now()
	for minute := range 21 {
		for time.Since(startTime) < time.Duration(minute)*time.Minute {
			channels[0].WaitForParts(b, 1)
		}
		switch minute % 4 {
		case 2:
			harness.SignalTranscoders(b, cluster.FindNode("ingest-1"), syscall.SIGKILL)
		case 0:
			for _, current := range channels {
				fmt.Printf("%s, minute %d: the tone is %.0f ms after the flash\n", current.ChannelName, minute, 1000*current.MeasureAudioOffsetSeconds(b))
			}
		}
	}
}
