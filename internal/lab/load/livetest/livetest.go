// Package livetest gives tests a real edge with live synthetic channels, without a cluster behind it.
package livetest

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/edge"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/transport/wait"
)

const (
	partFrameCount   = 6
	segmentPartCount = 5
	// pastPartCount is more media than a joining player is behind live.
	pastPartCount = 15
	// rungCount leaves out the top rung, which has half of the ladder's bytes.
	rungCount = 4
)

// ReadyChannel plays when StartEdge returns. Other channels start on their first request.
const ReadyChannel = "bench-1"

// StartEdge serves a channel under every name on a cleartext port, until the test ends. It returns the base URL.
// modify may change each record before the edge sees it, and may be nil.
func StartEdge(t *testing.T, modify func(*media.Record)) string {
	source := &source{t: t, modify: modify, startTime: time.Now().Add(-pastPartCount*media.PartTarget - encoder.IngestDelay)}
	server, err := edge.New(edge.Config{Watcher: source, WorkerCount: 1})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	source.tasks.Go(func() { _ = server.Serve(listener, nil) }) // It ends with Close.
	t.Cleanup(func() {
		server.Close()
		source.tasks.Wait()
	})
	baseURL := "http://" + listener.Addr().String()
	require.Eventually(t, func() bool {
		response, err := http.Get(baseURL + "/live/" + ReadyChannel + "/240p.m3u8")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 10*time.Millisecond)
	return baseURL
}

type source struct {
	t         *testing.T
	modify    func(*media.Record)
	startTime time.Time
	tasks     sync.WaitGroup
}

// Watch implements edge.Watcher.
func (s *source) Watch(channel string, onChange func(fanout.View)) (cancel func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	session := encoder.NewSession(channel, 1, s.startTime)
	s.tasks.Go(func() {
		var window fanout.Window
		frameBuffer := make([]byte, 0, 1<<20)
		for index := 0; ctx.Err() == nil; index++ {
			window = append(slices.Clip(window), s.buildRecord(&session, index, frameBuffer))
			ingestTime := session.CaptureTime((index+1)*partFrameCount - 1).Add(encoder.IngestDelay)
			if index >= pastPartCount-1 && wait.SleepUntil(ctx, ingestTime) {
				onChange(fanout.View{Window: window, ConfirmedAt: time.Now()})
			}
		}
	})
	return cancel
}

// buildRecord allocates only the payload. Under the race detector, each new page costs several page faults.
func (s *source) buildRecord(session *encoder.Session, index int, frameBuffer []byte) *media.Record {
	firstFrame, part := index*partFrameCount, index%segmentPartCount
	record := &media.Record{Header: media.Header{
		Timeline: 1, Index: uint64(index), Position: media.Position{Sequence: uint64(100 + index/segmentPartCount), Part: part},
		EndsSegment: part == segmentPartCount-1, TargetDuration: 1, Ladder: encoder.GetLadder()[:rungCount], InitID: 1,
		MediaTime: int64(firstFrame * session.FrameDuration), Duration: int64(partFrameCount * session.FrameDuration),
		CaptureDate: session.CaptureTime(firstFrame),
	}}
	var pieces [][]byte
	for rungIndex, track := range session.Format().Video[:rungCount] {
		fragment := fmp4.Fragment{SequenceNumber: uint32(index + 1)}
		for frameIndex := firstFrame; frameIndex < firstFrame+partFrameCount; frameIndex++ {
			start := len(frameBuffer)
			frameBuffer = session.AppendFrameData(frameBuffer, rungIndex, frameIndex)
			fragment.Video = append(fragment.Video, media.Frame{
				DecodeTime: int64(frameIndex * session.FrameDuration), Duration: uint32(session.FrameDuration),
				IsKeyframe: session.IsKeyframe(frameIndex), Data: frameBuffer[start:],
			})
		}
		rungPart := media.RungPart{IsIndependent: part == 0}
		pieces, rungPart.Size = fragment.AppendSlices(pieces)
		record.Parts = append(record.Parts, rungPart)
		if part == 0 {
			section, err := fmp4.BuildInitSection(&track, nil)
			assert.NoError(s.t, err)
			record.InitSections = append(record.InitSections, section)
		}
	}
	record.Payload = bytes.Join(pieces, nil)
	for rungIndex := range record.Parts {
		record.Parts[rungIndex].Checksum = media.Checksum(record.PartPayload(rungIndex))
	}
	if s.modify != nil {
		s.modify(record)
	}
	return record
}
