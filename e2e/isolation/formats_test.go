//go:build e2e

package isolation

import (
	"context"
	"fmt"
	"image/jpeg"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
)

// streamCase is a host, and what its viewers must get.
type streamCase struct {
	name, rung string
	startHost  func(*testing.T, *harness.RecordedChannel)
	check      func(*testing.T, *harness.RecordedChannel)
}

// runStreamCases runs as many hosts at a time as the machine can encode and transcode in real time.
func (i *isolation) runStreamCases(t *testing.T, cases ...streamCase) {
	const maxHostCount = 7
	for batch := range slices.Chunk(cases, min(runtime.GOMAXPROCS(0), maxHostCount)) {
		t.Run("batch", func(t *testing.T) { i.runStreamBatch(t, batch) })
	}
}

// runStreamBatch starts all hosts beside the bystanders, and then checks each in a subtest.
func (i *isolation) runStreamBatch(t *testing.T, cases []streamCase) {
	var channels []*harness.RecordedChannel
	for _, current := range cases {
		channels = append(channels, harness.RecordChannel(t, i.Cluster, current.name, current.rung))
	}
	i.requireNoHarm(t, func(context.Context) {
		for index, current := range cases {
			current.startHost(t, channels[index])
		}
	})
	for index, current := range cases {
		t.Run(current.name, func(t *testing.T) { current.check(t, channels[index]) })
	}
}

// publishWithFFmpeg returns a streamCase.StartHost.
func publishWithFFmpeg(arguments, protocol, nodeName string) func(*testing.T, *harness.RecordedChannel) {
	return func(t *testing.T, current *harness.RecordedChannel) {
		harness.StartFFmpeg(t, arguments+current.FormatOutput(protocol, nodeName))
	}
}

func isAudible(frame media.Frame) bool {
	const maxSilentFrameSize = 20
	return frame.Track == media.AudioTrack && len(frame.Data) > maxSilentFrameSize
}

func checkEveryFrame(t *testing.T, current *harness.RecordedChannel) {
	require.NoError(t, harness.FindLoss(current.WaitForFirstParts(t)))
	_, input := current.FetchHealth(t)
	require.True(t, input.IsTranscoded, input.Problem)
}

func checkEveryFrameAndSound(t *testing.T, current *harness.RecordedChannel) {
	checkEveryFrame(t, current)
	checkRecentSecond(t, current)
}

// checkRecentSecond requires the picture and the sound, whatever was lost earlier.
func checkRecentSecond(t *testing.T, current *harness.RecordedChannel) {
	parts := current.WaitForFirstParts(t)[15:]
	require.NoError(t, harness.FindLoss(parts))
	require.True(t, slices.ContainsFunc(parts[0].Frames, isAudible))
}

//ci:extended the bystanders may not stall
//ci:cores 4
func TestUnusualStreamsPlayBesideBystanders(t *testing.T) {
	const passphrase = "correct-passphrase"
	nodeArguments := [][]string{
		nil,
		{"--srt-passphrase-file=" + harness.WriteTemporaryFile(t, "passphrase", passphrase)},
		{"--location=dropping", "--video-encoder=" + transcoder.DefaultEncoder + ` -preset veryfast -tune zerolatency -g 1 -bsf:v noise=drop=mod(n\,3)`},
	}
	transcoderCases := []streamCase{{"dropping", "72p", publishWithFFmpeg(harness.SmallHostArguments, "rtmp", "ingest-3"), func(t *testing.T, current *harness.RecordedChannel) {
		current.WaitForHealthReason(t, "the transcoder on ingest-3 drops")
	}}}
	for index, path := range filepath.SplitList(os.Getenv("FFMPEG_PATHS")) {
		nodeArguments = append(nodeArguments, []string{"--ffmpeg=" + path})
		startHost := publishWithFFmpeg(harness.SmallHostArguments, "rtmp", fmt.Sprint("ingest-", len(nodeArguments)))
		transcoderCases = append(transcoderCases, streamCase{fmt.Sprint("ffmpeg-", index), "72p", startHost, checkEveryFrameAndSound})
	}
	cluster := startIsolation(t, harness.ConfigureIngestNodes(nodeArguments...))
	cluster.runStreamCases(t, slices.Concat(transcoderCases, listPictureCases(t), listTableAndAudioCases(t), listHandshakeCases(passphrase))...)
}

func listTableAndAudioCases(t *testing.T) []streamCase {
	publishBytes := func(pieces ...[]byte) func(*testing.T, *harness.RecordedChannel) {
		return func(t *testing.T, current *harness.RecordedChannel) {
			current.SendTransportStream(t, "ingest-1", slices.Concat(pieces...), nil)
		}
	}
	const endSeconds = 20
	changed := encodeTransportStream(t, 1, endSeconds, "-tables_version 1")
	moved := encodeTransportStream(t, 1, endSeconds, fmt.Sprint("-tables_version 1 -mpegts_start_pid ", 2*harness.FirstPID))
	return []streamCase{
		{"declared-audio-is-absent", "72p", publishBytes(removePID(changed, harness.FirstPID+1)), checkEveryFrame},
		{"added-audio", "72p", publishBytes(encodeTransportStream(t, 0, 1, "-an"), changed), checkRecentSecond},
		{"changed-pids", "72p", publishBytes(encodeTransportStream(t, 0, 1, ""), moved), checkRecentSecond},
		{"opus", "72p", publishWithFFmpeg(harness.SmallHostArguments+" -c:a libopus -pes_payload_size 0", "srt", "ingest-1"), checkEveryFrameAndSound},
		{"mp3", "72p", publishWithFFmpeg(harness.SmallHostArguments+" -c:a libmp3lame", "rtmp", "ingest-1"), checkEveryFrameAndSound},
		{"g711", "72p", publishWithFFmpeg(harness.SmallHostArguments+" -c:a pcm_alaw -ar 8000", "rtmp", "ingest-1"), checkEveryFrameAndSound},
		{"pcm", "72p", publishWithFFmpeg(harness.SmallHostArguments+" -c:a pcm_s16le", "rtmp", "ingest-1"), checkEveryFrameAndSound},
	}
}

func listPictureCases(t *testing.T) []streamCase {
	const hdrOptions = " -c:v libx265 -tune zerolatency -x265-params log-level=0:pools=1 -pix_fmt yuv420p10le" +
		" -color_trc arib-std-b67 -color_primaries bt2020 -colorspace bt2020nc"
	publishWithPauses := func(t *testing.T, current *harness.RecordedChannel) {
		current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
		harness.StartFFmpeg(t, harness.SmallHostArguments+` -tune zerolatency -g 10 -vf select=lt(mod(n\,30)\,10) -fps_mode vfr`+current.FormatOutput("rtmp", "ingest-1"))
	}
	return []streamCase{
		{"wide-pixels", "72p", publishWithFFmpeg(harness.SmallHostArguments+" -vf scale=96:72,setsar=4/3", "srt", "ingest-1"), checkWidescreenSDR},
		{"hdr", "72p", publishWithFFmpeg(harness.SmallHostArguments+hdrOptions, "srt", "ingest-1"), checkWidescreenSDR},
		{"growing", "360p", publishWithFFmpeg(encodeGrowingRecording(t, "128x72", "640x360"), "srt", "ingest-1"), func(t *testing.T, current *harness.RecordedChannel) {
			current.WaitForParts(t, 1)
		}},
		{"skip-pictures", "72p", publishWithPauses, checkSkipPictures},
	}
}

// checkWidescreenSDR leaves the colors to package transcoder_test.
func checkWidescreenSDR(t *testing.T, current *harness.RecordedChannel) {
	unit := current.WaitForFirstParts(t)[0].Format.Video[0].SPS
	var sps h264.SPS
	require.NoError(t, sps.Unmarshal(unit))
	format, _ := bitstream.ParsePictureFormat(media.VideoH264, unit)
	assert.Equal(t, []any{128, 72, 1.0}, []any{format.Width, format.Height, format.PixelAspectRatio})
	assert.True(t, format.Transfer < bitstream.TransferPQ && sps.BitDepthLumaMinus8 == 0, "%+v", sps.VUI)
	harness.WaitUntil(t, "a thumbnail of 128x72", func() bool {
		_, body := harness.FetchURL(t, fmt.Sprintf("%s/live/%s/thumbnail.jpg", current.Cluster.PlaybackURL, current.ChannelName))
		thumbnail, err := jpeg.DecodeConfig(strings.NewReader(body))
		return err == nil && thumbnail.Width == 128 && thumbnail.Height == 72
	})
}

func checkSkipPictures(t *testing.T, current *harness.RecordedChannel) {
	parts, sampleCount := current.WaitForParts(t, 10), 0
	parts = parts[slices.IndexFunc(parts, func(part harness.RecordedPart) bool { return part.IsIndependent }):][:5]
	_, movie := harness.FetchURL(t, current.PlaybackURL+parts[0].Segment.MapURI)
	for _, part := range parts {
		_, fragment := harness.FetchURL(t, current.PlaybackURL+part.URI)
		movie += fragment
		sampleCount += len(slices.DeleteFunc(slices.Clone(part.Frames), func(frame media.Frame) bool { return frame.Track == media.AudioTrack }))
	}
	require.Greater(t, sampleCount, 12, "the host sends 10 pictures a second")
	require.Equal(t, sampleCount, harness.CountPrimaryPictures(t, []byte(movie)))
}

func listHandshakeCases(passphrase string) []streamCase {
	hosts := map[*harness.RecordedChannel]*harness.FFmpegHost{}
	publishAs := func(nodeName, streamID, query string) func(*testing.T, *harness.RecordedChannel) {
		return func(t *testing.T, current *harness.RecordedChannel) {
			hosts[current] = harness.StartFFmpeg(t, fmt.Sprintf("%s -f mpegts -pes_payload_size 0 -srt_streamid %s srt://%s?%s", harness.SmallHostArguments,
				strings.Replace(streamID, "KEY", current.StreamKey, 1), current.Cluster.FindNode(nodeName).IngestAddress, query))
		}
	}
	// checkRefusal takes libsrt's description of the reason.
	checkRefusal := func(t *testing.T, current *harness.RecordedChannel, expected string) {
		harness.WaitUntil(t, "the exit of the refused host", hosts[current].HasExited)
		assert.Contains(t, hosts[current].Output.String(), expected)
	}
	return []streamCase{
		{"publish-form", "72p", publishAs("ingest-1", "publish:KEY", ""), checkEveryFrameAndSound},
		{"user-form", "72p", publishAs("ingest-1", "#!::u=KEY", ""), checkEveryFrameAndSound},
		{"host-form", "72p", publishAs("ingest-1", "#!::h=KEY,m=publish", ""), checkEveryFrameAndSound},
		{"wrong-key", "72p", publishAs("ingest-1", "wrong-key/mistyped", ""), func(t *testing.T, current *harness.RecordedChannel) {
			checkRefusal(t, current, "Application-defined")
			assert.Equal(t, 1403, readRejectionReason(t, current.Cluster.FindNode("ingest-1").IngestAddress, "wrong-key/mistyped"))
		}},
		{"wrong-passphrase", "72p", publishAs("ingest-2", "KEY", "passphrase=wrong-passphrase"), func(t *testing.T, current *harness.RecordedChannel) {
			checkRefusal(t, current, "Incorrect passphrase")
			assert.Contains(t, harness.ReadTextFile(t, current.Cluster.FindNode("ingest-2").LogPath), "the SRT passphrase is wrong")
		}},
		{
			"long-latency", "72p", publishAs("ingest-2", "KEY", "latency=3000000&kmrefreshrate=100&kmpreannounce=40&passphrase="+passphrase),
			func(t *testing.T, current *harness.RecordedChannel) {
				checkEveryFrameAndSound(t, current)
				current.WaitForHealthReason(t, "the SRT latency is 3.0 s")
			},
		},
	}
}
