//go:build e2e

package host

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser/hostpage"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

func openShaper(t testing.TB, isUplink bool) *tun.Network {
	network, err := tun.Open(tun.Config{StartTime: time.Now(), IsUplink: isUplink})
	require.NoError(t, err)
	t.Cleanup(func() {
		statistics, err := network.Close()
		t.Logf("shaper: %+v", statistics)
		require.NoError(t, err)
	})
	return network
}

// phoneHost is the host page behind a shaped uplink.
type phoneHost struct {
	*hostpage.Host
	network *tun.Network
	uplink  *tun.Attachment
}

// openPhoneHost does not go live yet.
func openPhoneHost(t testing.TB, current *harness.RecordedChannel, cameraPath string, network *tun.Network, link *trace.Trace) *phoneHost {
	page, err := hostpage.Open(t.Context(), current.FormatHostURL(), cameraPath)
	require.NoError(t, err)
	t.Cleanup(page.Close)
	host := &phoneHost{Host: page, network: network}
	host.attachUplink(t, link)
	return host
}

func (h *phoneHost) attachUplink(t testing.TB, link *trace.Trace) {
	h.uplink = h.network.Attach(shaper.PathConfig{Trace: link})
	require.NoError(t, h.SetUplink(t.Context(), h.uplink))
}

// changeNetwork gives the phone a new address. Its previous one loses all packets in both directions, without notice.
func (h *phoneHost) changeNetwork(t testing.TB, link *trace.Trace) {
	h.uplink.ReplayTrace(trace.NewConstant("dead", 1e6, 2*time.Hour), 0)
	h.attachUplink(t, link)
}

// listedPicture is one picture of a camera with a burnt-in clock.
type listedPicture struct {
	// date is the playlist's claim about captureTime.
	captureTime, date, listedTime time.Time
}

// decodePictures reads the clock in each picture of parts. It omits a picture that repeats the previous one.
func decodePictures(t testing.TB, parts []harness.RecordedPart) (pictures []listedPicture) {
	const bitCount, startCode = 16, "\x00\x00\x01"
	var stream bytes.Buffer
	var segmentTime int64
	for _, part := range parts[slices.IndexFunc(parts, func(part harness.RecordedPart) bool { return part.Position.Part == 0 && part.IsIndependent }):] {
		frames := slices.DeleteFunc(slices.Clone(part.Frames), func(frame media.Frame) bool { return frame.Track == media.AudioTrack || part.IsGap })
		for index, frame := range frames {
			if part.Position.Part == 0 && index == 0 {
				segmentTime = frame.DecodeTime
			}
			for _, unit := range append([][]byte{part.Format.Video[0].SPS, part.Format.Video[0].PPS}, avc.SplitUnits(frame.Data, avc.LengthSize)...) {
				stream.WriteString(startCode + string(unit))
			}
			pictures = append(pictures, listedPicture{date: part.Segment.Date.Add(media.TicksToDuration(frame.DecodeTime - segmentTime)), listedTime: part.ListedTime})
		}
	}
	command := exec.Command("ffmpeg", strings.Fields("-f h264 -i pipe: -fps_mode passthrough -vf crop=iw:ih/16:0:0,scale=16:1:flags=area,format=gray -f rawvideo pipe:")...)
	command.Stdin = &stream
	pixels, err := command.Output()
	require.NoError(t, err)
	require.Equal(t, len(pictures), len(pixels)/bitCount)
	for index := range pictures {
		listedHundredths := pictures[index].listedTime.UnixMilli() / 10
		age := uint16(listedHundredths)
		for bit, pixel := range pixels[index*bitCount:][:bitCount] {
			age -= uint16(pixel>>7) << bit
		}
		pictures[index].captureTime = time.UnixMilli(10 * (listedHundredths - int64(age)))
	}
	return slices.CompactFunc(pictures, func(first, second listedPicture) bool { return first.captureTime.Equal(second.captureTime) })
}

// listDateErrors returns the absolute errors of the pictures' dates, in ascending order.
func listDateErrors(pictures []listedPicture) (dateErrors []time.Duration) {
	for _, picture := range pictures {
		dateErrors = append(dateErrors, picture.date.Sub(picture.captureTime).Abs())
	}
	slices.Sort(dateErrors)
	return dateErrors
}
