package receiver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/whip/receiver"
)

// The sender's only picture that arrives is its first. It answers each request for a report, and its audio continues for 6 s.
func TestAudioStopsOnlyWhileReportsCountVideoThatDoesNotArrive(t *testing.T) {
	const videoType, audioType, packetCount = 96, 111, 300
	for name, test := range map[string]struct {
		countBytes              func(index int) int
		isStill, requestsRepair bool
	}{
		"lost video":                 {func(index int) int { return 1000 * index }, false, true},
		"still with lost padding":    {func(int) int { return 0 }, true, false},
		"still with one lost packet": {func(index int) int { return 1000 * min(index/50, 1) }, true, true},
	} {
		now := time.Unix(1_800_000_000, 0)
		subject := receiver.New(receiver.Config{
			Video: receiver.TrackConfig{PayloadType: videoType}, Audio: receiver.TrackConfig{PayloadType: audioType}, IsVP8: true, AcceptsBitrate: true,
		}, now)
		addPacket := func(payloadType uint8, index int, payload string) {
			header := rtp.Header{Version: 2, Marker: true, PayloadType: payloadType, SSRC: uint32(payloadType), SequenceNumber: uint16(index), Timestamp: uint32(960 * index)}
			data, err := (&rtp.Packet{Header: header, Payload: []byte(payload)}).Marshal()
			require.NoError(t, err)
			subject.AddRTP(data, now)
		}
		addPacket(videoType, 0, "\x10\x10\x02\x00\x9d\x01\x2a\x10\x00\x10\x00")
		hasRequestedKeyframe := false
		for index := range packetCount {
			now = now.Add(20 * time.Millisecond)
			addPacket(audioType, index, "\xfc\xff\xfe")
			for _, packet := range slices.Concat(subject.Tick(now)...) {
				_, isKeyframeRequest := packet.(*rtcp.PictureLossIndication)
				hasRequestedKeyframe = hasRequestedKeyframe || isKeyframeRequest
				if request, isRequest := packet.(*rtcp.RapidResynchronizationRequest); isRequest && request.MediaSSRC == videoType {
					report, err := (&rtcp.SenderReport{
						SSRC: videoType, NTPTime: uint64(index) << 32 / 50, RTPTime: uint32(1800 * index), PacketCount: uint32(index + 1), OctetCount: uint32(test.countBytes(index)),
					}).Marshal()
					require.NoError(t, err)
					subject.AddRTCP(report, now)
				}
			}
		}
		frames, err := subject.TakeFrames()
		require.NoError(t, err)
		require.Equal(t, test.requestsRepair, hasRequestedKeyframe, name)
		if test.isStill {
			require.Greater(t, len(frames), packetCount-30, name)
		} else {
			require.Less(t, len(frames), 5, name)
		}
	}
}
