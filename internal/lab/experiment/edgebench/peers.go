//go:build linux

package edgebench

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/bluenviron/gohlslib/v2"
	"github.com/bluenviron/gohlslib/v2/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/lab/experiment/edgebench/roofline"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

// The servers that run as child processes of the benchmark's own binary.
const (
	PeerRoofline = "roofline"
	PeerGohlslib = "gohlslib"
)

// PeerCommand is the first argument of such a child process. The program must pass the second one to ServePeer.
const PeerCommand = "serve-peer"

const gohlslibPlaylistPath = "/video1_stream.m3u8"

type peerConfig struct {
	Name      string
	Address   string
	Protocol  scenario.Protocol
	Rung      string
	Files     pki.Files
	SourceURL string
	LoopCount int
}

func (s *server) startPeer(name string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	config, err := json.Marshal(peerConfig{
		Name: name, Address: s.address.String(), Protocol: s.protocol, Rung: s.rung,
		Files: s.cluster.serverFiles, SourceURL: s.cluster.sourceEdge.URL,
	})
	if err != nil {
		return err
	}
	if name == PeerGohlslib {
		s.playlistPath = gohlslibPlaylistPath
	}
	return s.startProcess(executable, PeerCommand, string(config))
}

// ServePeer runs the server that a trial has described in configText, until ctx ends.
func ServePeer(ctx context.Context, configText string) error {
	var config peerConfig
	if err := json.Unmarshal([]byte(configText), &config); err != nil {
		return fmt.Errorf("parse the peer's configuration: %w", err)
	}
	var tlsConfig *tls.Config
	if config.Protocol.UsesTLS() {
		certificate, err := tls.LoadX509KeyPair(config.Files.Certificate, config.Files.Key)
		if err != nil {
			return err
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
	}
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return err
	}
	if config.Name == PeerGohlslib {
		return serveGohlslib(ctx, listener, tlsConfig, newReferenceStream(config.Rung))
	}
	return roofline.Serve(ctx, listener, roofline.Config{
		SourceURL: config.SourceURL, PlaylistPath: newReferenceStream(config.Rung).formatPlaylistPath(),
		UsesHTTP2: config.Protocol.UsesHTTP2(), TLSConfig: tlsConfig, LoopCount: config.LoopCount,
	})
}

// serveGohlslib runs the muxer of MediaMTX with one track in memory, behind net/http as MediaMTX does.
func serveGohlslib(ctx context.Context, listener net.Listener, tlsConfig *tls.Config, served stream) error {
	// Starting in the past fills the playlist at once.
	session := encoder.NewSession(served.channel, 1, time.Now().Add(-10*time.Second))
	rungIndex := encoder.GetLadder().FindRung(served.rung)
	video := session.Format().Video[rungIndex]
	track := &gohlslib.Track{Codec: &codecs.H264{SPS: video.SPS, PPS: video.PPS}, ClockRate: media.Timescale}
	muxer := &gohlslib.Muxer{Tracks: []*gohlslib.Track{track}}
	if err := muxer.Start(); err != nil {
		return err
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	httpServer := &http.Server{Handler: http.HandlerFunc(muxer.Handle), Protocols: new(http.Protocols)}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true)

	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	group.Go(func() error { return httpServer.Serve(listener) })
	group.Go(func() error {
		for index := 0; ctx.Err() == nil; index++ {
			// The muxer ends a part only on the next frame. Frames come one early, so that this costs it no delay.
			time.Sleep(time.Until(session.CaptureTime(index - 1).Add(encoder.IngestDelay)))
			frame := session.BuildFrame(rungIndex, index)
			var units h264.AVCC
			if err := units.Unmarshal(frame.Data); err != nil {
				return err
			}
			if frame.IsKeyframe && index == 0 {
				units = append(h264.AVCC{video.SPS, video.PPS}, units...) // Its DTS extractor needs them once.
			}
			if err := muxer.WriteH264(track, frame.CaptureTime, frame.DecodeTime, units); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
