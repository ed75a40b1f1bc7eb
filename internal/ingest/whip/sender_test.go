package whip

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/transport/v5"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wait"
)

// testPicture has the header of a VP8 keyframe of 64x64 pixels, and no content that a decoder could use.
var testPicture = []byte{0x10, 0x02, 0x00, 0x9d, 0x01, 0x2a, 64, 0, 64, 0}

// pionSender sends testPicture 50 times a second over loopback, until the test ends. It is the full stack
// of pion, with an ICE agent that the node does not use.
type pionSender struct{ *webrtc.PeerConnection }

// senderNetwork has one loopback address, which no other test uses. For TCP, pion finds a free port, releases it, and binds it
// again later. If another socket of the address has taken it by then, pion never connects.
type senderNetwork struct{ transport.Net }

func (senderNetwork) Interfaces() ([]*transport.Interface, error) {
	loopback := transport.NewInterface(net.Interface{Name: "lo", Flags: net.FlagUp | net.FlagLoopback})
	loopback.AddAddress(&net.IPNet{IP: net.IPv4(127, 87, 72, 1), Mask: net.CIDRMask(8, 32)})
	return []*transport.Interface{loopback}, nil
}

// newSender returns a pionSender that uses only the given kind of candidates.
func newSender(t *testing.T, network webrtc.NetworkType) pionSender {
	var settings webrtc.SettingEngine
	settings.SetNetworkTypes([]webrtc.NetworkType{network})
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	// Only Linux has more than one loopback address.
	if network == webrtc.NetworkTypeTCP4 && runtime.GOOS == "linux" {
		settings.SetNet(senderNetwork{new(stdnet.Net)})
	}
	connection, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	track, err := webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8}, "video", "stream")
	require.NoError(t, err)
	_, err = connection.AddTrack(track)
	require.NoError(t, err)
	go func() {
		for sample := (media.Sample{Data: testPicture, Duration: 20 * time.Millisecond}); wait.Sleep(t.Context(), sample.Duration); {
			_ = track.WriteSample(sample) // It fails while there is no connection.
		}
	}()
	return pionSender{connection}
}

// BuildOffer returns the first offer, or that of an ICE restart.
func (s pionSender) BuildOffer(t *testing.T) string {
	offer, err := s.CreateOffer(&webrtc.OfferOptions{ICERestart: s.RemoteDescription() != nil})
	require.NoError(t, err)
	gathered := webrtc.GatheringCompletePromise(s.PeerConnection)
	require.NoError(t, s.SetLocalDescription(offer))
	<-gathered
	return offer.SDP
}

// ApplyAnswer starts the connectivity checks.
func (s pionSender) ApplyAnswer(t *testing.T, answer string) {
	require.NoError(t, s.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
}
