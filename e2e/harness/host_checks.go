//go:build e2e

package harness

import (
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/browser/hostpage"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

func (s *RecordedChannel) MeasureAudioOffsetSeconds(b *testing.B) float64 {
	parts := s.WaitForParts(b, 30)
	parts = parts[slices.IndexFunc(parts, func(part RecordedPart) bool { return part.IsIndependent }):]
	_, movie := FetchURL(b, s.PlaybackURL+parts[0].Segment.MapURI)
	for _, part := range parts {
		_, fragment := FetchURL(b, s.PlaybackURL+part.URI)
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

func (s *RecordedChannel) FetchState(t testing.TB) string {
	channel, err := s.Cluster.Admin.Channel(t.Context(), s.ChannelName)
	require.NoError(t, err)
	return string(channel.State)
}

// RecordHostedChannel gives the channel a ladder that costs little CPU time.
func RecordHostedChannel(t testing.TB, cluster *launcher.Cluster, name string) *RecordedChannel {
	current := RecordChannel(t, cluster, name, "144p")
	_, err := cluster.Admin.UpdateSettings(t.Context(), name, admin.SettingsPatch{Ladder: &[]media.RungTarget{{ShortSide: 144, Bitrate: 250_000}}})
	require.NoError(t, err)
	return current
}

func (s *RecordedChannel) FormatHostURL() string {
	return fmt.Sprintf("%s/host/%s#key=%s", s.Cluster.PlaybackURL, s.ChannelName, s.StreamKey)
}

func (s *RecordedChannel) FindIngestNode(t testing.TB) (node *launcher.Node) {
	WaitUntil(t, "one ingest node to report the host", func() bool {
		channel, err := s.Cluster.Admin.Channel(t.Context(), s.ChannelName)
		require.NoError(t, err)
		if reporting := slices.DeleteFunc(channel.Tree, func(node admin.TreeNode) bool { return node.Ingest == nil }); len(reporting) == 1 {
			node = s.Cluster.FindNode(reporting[0].Name)
		}
		return node != nil
	})
	return node
}

// WaitForSound waits for a part whose audio is audible, or for one whose audio is not.
func (s *RecordedChannel) WaitForSound(t *testing.T, isAudible bool) {
	t.Helper()
	WaitUntil(t, fmt.Sprint("audio that is audible: ", isAudible), func() bool {
		part := s.WaitForParts(t, 1)[0]
		_, section := FetchURL(t, s.PlaybackURL+part.Segment.MapURI)
		_, fragment := FetchURL(t, s.PlaybackURL+part.URI)
		command := exec.Command("ffmpeg", strings.Fields("-i pipe: -f s8 pipe:")...)
		command.Stdin = strings.NewReader(section + fragment)
		samples, _ := command.Output() // A gap has none.
		return len(samples) > 0 && slices.ContainsFunc(samples, func(sample byte) bool { return int8(sample) > 2 }) == isAudible
	})
}

// SmallCameraInput costs little CPU time to encode.
const SmallCameraInput = "-f lavfi -i testsrc2=size=320x180:rate=30:duration=2"

func WriteCameraFile(t testing.TB, inputArguments string) string {
	path := filepath.Join(t.TempDir(), "camera.y4m")
	require.NoError(t, hostpage.WriteCameraFile(t.Context(), path, strings.Fields(inputArguments)...))
	return path
}

func RequireNoMarkedLoss(t testing.TB, parts []RecordedPart) {
	t.Helper()
	for _, part := range parts {
		require.False(t, part.IsGap || part.Segment.DiscontinuityCount != parts[0].Segment.DiscontinuityCount, "part %v follows a loss", part.Position)
	}
}

const ChromiumOfferPath = "../../internal/ingest/whip/testdata/chromium.sdp"

func (s *RecordedChannel) WaitForHealthReason(t *testing.T, expected string) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("the health reason %q", expected), func() bool {
		health, _ := s.FetchHealth(t)
		return strings.Contains(health.Reason, expected) && health.State != admin.HealthOK
	})
}
