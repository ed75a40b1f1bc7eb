//go:build e2e

package e2e

import (
	"fmt"
	"math"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkAudioSync transcodes a flash and a tone for 20 minutes, in which ffmpeg is killed five times. Run it with
// -benchtime 1x -timeout 30m.
func BenchmarkAudioSync(b *testing.B) {
	// Both start each 60 frames, which is 2.002 s.
	const source = `-re -f lavfi -i color=size=128x72:rate=30000/1001,geq=lum=255*lt(mod(N\,60)\,15):cb=128` +
		` -re -f lavfi -i aevalsrc=0.5*sin(2*PI*1000*t)*lt(mod(t\,2.002)\,0.5):sample_rate=44100` + videoOptions + " -threads 1 -bf 2 -g 250 -c:a "
	cluster := startCluster(b, configureIngestNodes(nil))
	var channels []*recordedChannel
	for protocol, codec := range map[string]string{"rtmp": "aac", "srt": "libopus -pes_payload_size 0"} {
		channels = append(channels, recordChannel(b, cluster, protocol, "72p"))
		startFFmpeg(b, source+codec+channels[len(channels)-1].formatOutput(protocol, "ingest-1"))
	}
	startTime := time.Now()
	for minute := range 21 {
		for time.Since(startTime) < time.Duration(minute)*time.Minute {
			channels[0].waitForParts(b, 1)
		}
		switch minute % 4 {
		case 2:
			signalTranscoders(b, cluster.FindNode("ingest-1"), syscall.SIGKILL)
		case 0:
			for _, current := range channels {
				fmt.Printf("%s, minute %d: the tone is %.0f ms after the flash\n", current.ChannelName, minute, 1000*current.measureAudioOffsetSeconds(b))
			}
		}
	}
}

func (s *recordedChannel) measureAudioOffsetSeconds(b *testing.B) float64 {
	parts := s.waitForParts(b, 30)
	parts = parts[slices.IndexFunc(parts, func(part recordedPart) bool { return part.IsIndependent }):]
	_, movie := fetchURL(b, s.playbackURL+parts[0].segment.MapURI)
	for _, part := range parts {
		_, fragment := fetchURL(b, s.playbackURL+part.URI)
		movie += fragment
	}
	command := exec.Command("ffmpeg", strings.Fields("-i - -vf blackdetect=d=0.1 -af silencedetect=n=0.1:d=0.1 -f null -")...)
	command.Stdin = strings.NewReader(movie)
	log, err := command.CombinedOutput()
	require.NoError(b, err)
	findSeconds := func(name string) float64 {
		match := regexp.MustCompile(name + `: ?([\d.]+)`).FindSubmatch(log)
		require.NotNil(b, match, "%s", log)
		seconds, _ := strconv.ParseFloat(string(match[1]), 64)
		return seconds
	}
	return math.Remainder(findSeconds("silence_end")-findSeconds("black_end"), 2.002)
}
