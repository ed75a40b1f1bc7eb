// Package origin runs the broadcasts that a node writes. Each passes an encoder's frames
// through a packager into the channel log, and acknowledges them when their record is committed.
package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wire"
)

// Config holds the dependencies and settings of a Service. The caller runs the dependencies.
type Config struct {
	Self      topology.Node
	Directory topology.Directory
	Channels  *metadata.Channels
	Etcd      *metadata.Client
	// Replication must be run with Service.StartBroadcast as its onWriter function.
	Replication *replication.Service
	PeerDialer  wire.Dialer
	// IdleTimeout is the time without media after which a broadcast ends. The default is packager.DefaultIdleTimeout.
	IdleTimeout time.Duration
	// MaxChannelBitrate limits the sum of a channel's rungs, in bit/s. The default is packager.DefaultMaxBitrate.
	MaxChannelBitrate int
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Service accepts encoders, and runs a broadcast for each channel whose writer is this node.
type Service struct {
	config    Config
	metrics   *metrics
	etcdSpace metadata.SpaceMonitor
	// drainContext ends when the node must take no more encoders.
	drainContext context.Context
	startDrain   context.CancelFunc

	mutex      sync.Mutex
	broadcasts map[string]*broadcast
	// waitingEncoders have been postponed for lack of CPU time.
	waitingEncoders map[*native.EncoderConn]bool
}

// New returns a Service that has no broadcasts.
func New(config Config) *Service {
	config.IdleTimeout = cmp.Or(config.IdleTimeout, packager.DefaultIdleTimeout)
	s := &Service{config: config, metrics: newMetrics(config.Registerer), broadcasts: map[string]*broadcast{}}
	s.etcdSpace.Client, s.waitingEncoders = config.Etcd, map[*native.EncoderConn]bool{}
	s.drainContext, s.startDrain = context.WithCancel(context.Background())
	config.Channels.Subscribe(func(change metadata.Change[metadata.Channel]) {
		if broadcast := s.findBroadcast(change.Current.Key); broadcast != nil {
			broadcast.requestAuthorizationCheck()
		}
	})
	return s
}

// RegisterServices adds the peer services for forwarded encoders and for Client.
func (s *Service) RegisterServices(peerServer *wire.Server) {
	native.RegisterServices(peerServer, s)
	peerServer.Handle(endSequenceService, commandOptions, s.serveEndSequence)
	peerServer.Handle(commandService, commandOptions, s.serveCommand)
	peerServer.Handle(cueService, cueOptions, newCueSequencer(s.startCueRequest, s.recordRequestDelay).serveConnection)
}

// Drain refuses new encoders and disconnects those that it forwards. The others move when replication.Service.Drain,
// which the caller runs next, stops their writers.
func (s *Service) Drain() { s.startDrain() }

// StartBroadcast runs a broadcast until its writer stops. It does not block.
func (s *Service) StartBroadcast(writer *replication.Writer) {
	broadcast, err := newBroadcast(s, writer)
	if err != nil {
		// Only a new timeline gets past a header that this version cannot resume from.
		s.config.Logger.Error("broadcast cannot be resumed", "channel", writer.Channel, "error", err)
		writer.Release()
		return
	}
	s.mutex.Lock()
	s.broadcasts[writer.Channel] = broadcast
	s.mutex.Unlock()
	s.metrics.broadcastCount.Inc()
	go func() {
		broadcast.run()
		s.metrics.broadcastCount.Dec()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.broadcasts[writer.Channel] == broadcast {
			delete(s.broadcasts, writer.Channel)
		}
	}()
}

func (s *Service) findBroadcast(channel string) *broadcast {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.broadcasts[channel]
}

// FillReport implements status.Source.
func (s *Service) FillReport(report *status.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for name, broadcast := range s.broadcasts {
		report.UpdateChannel(name, func(channel *status.Channel) {
			channel.Writer = broadcast.health.buildReport(now)
			channel.Writer.IsSuspended = broadcast.writer.IsSuspended()
		})
	}
	for encoder := range s.waitingEncoders {
		report.UpdateChannel(encoder.Hello.Channel, func(channel *status.Channel) { channel.IsHostWaiting = true })
	}
}

// ServeEncoder implements native.Handler.
func (s *Service) ServeEncoder(ctx context.Context, encoder *native.EncoderConn) error {
	err := s.routeEncoderWhenAdmitted(ctx, encoder)
	if err == nil {
		return nil
	}
	// A backup that waits for its show asks repeatedly, and its host is not refused.
	if refusal := native.GetRefusal(err); refusal.Reason != native.ReasonEnded || !isAwaitingBroadcast(&encoder.Hello) {
		s.RecordRefusal(encoder.Hello.Channel, refusal)
	}
	return err
}

// routeEncoder serves the encoder here if this node is or can become the writer, and forwards it otherwise.
func (s *Service) routeEncoder(ctx context.Context, encoder *native.EncoderConn) error {
	name := encoder.Hello.Channel
	if s.drainContext.Err() != nil {
		return fmt.Errorf("origin %q is draining", s.config.Self.Name)
	}
	channel, err := s.config.Channels.Authenticate(ctx, name, encoder.Hello.StreamKey)
	if err != nil {
		return DescribeAuthenticationError(err)
	}
	if s.proxyToRegion(s.drainContext, encoder, channel.Value.Settings.Region) {
		return nil
	}
	var keyIDs []string
	for _, key := range channel.Value.StreamKeys {
		keyIDs = append(keyIDs, key.ID())
	}
	writer, err := s.config.Replication.Acquire(ctx, partlog.AcquireRequest{
		Channel: name, ChannelID: channel.Value.ID, ChannelRevision: channel.Revision, ContinuesBroadcast: encoder.Hello.ContinuesBroadcast,
		BroadcastID: encoder.Hello.BroadcastID, NextEndSequence: encoder.Hello.NextEndSequence, ConnectionAge: encoder.MeasureConnectionAge(),
		MayFollowTimeout: encoder.MeasureConnectionAge() < s.config.IdleTimeout, StreamKeyIDs: keyIDs, IsEndRequest: encoder.Hello.IsEndRequest,
		IsWaiting: isWaitingEncoder(&encoder.Hello), IsJoinOnly: isAwaitingBroadcast(&encoder.Hello),
	})
	s.setEncoderWaiting(encoder, errors.Is(err, partlog.ErrOverloaded))
	if remote, isRemote := errors.AsType[*replication.RemoteWriterError](err); isRemote && !encoder.IsForwarded {
		s.metrics.forwardedCount.Inc()
		defer s.metrics.forwardedCount.Dec()
		peer := native.Peer{Address: remote.Node.PeerAddress, IsDistant: remote.Node.Region != s.config.Self.Region}
		if remote.IsDetour && encoder.Hello.HostRegion == s.config.Self.Region { // No other region proxies it again, so there is no loop.
			return encoder.Proxy(s.drainContext, peer, s.config.PeerDialer)
		}
		return encoder.Forward(s.drainContext, peer, s.config.PeerDialer)
	}
	switch {
	case errors.Is(err, partlog.ErrAtCapacity):
		return native.NewRefusal(native.ReasonAtCapacity, "%v", err)
	case errors.Is(err, partlog.ErrRegionMayBeCutOff) && encoder.Hello.HasDates: // ReasonIsolated makes an adapter disconnect its host.
		return err
	case errors.Is(err, partlog.ErrRegionCutOff):
		return native.NewRefusal(native.ReasonIsolated, "%v", err)
	case errors.Is(err, partlog.ErrPending):
		return native.NewRefusal(native.ReasonPending, "%v", err)
	case errors.Is(err, partlog.ErrTimedOut):
		return native.NewRefusal(native.ReasonTimedOut, "the broadcast of channel %q has ended after the idle timeout", name)
	case errors.Is(err, partlog.ErrEnded):
		return native.NewRefusal(native.ReasonEnded, "the broadcast of channel %q has ended", name)
	case err != nil:
		return err
	}
	broadcast := s.findBroadcast(name)
	if broadcast == nil || broadcast.writer != writer {
		return errBroadcastStopped
	}
	return broadcast.serveEncoder(encoder)
}

// isWaitingEncoder reports whether hello shows that no writer has accepted its encoder. One without an EncoderID cannot show that.
func isWaitingEncoder(hello *native.Hello) bool {
	return hello.EncoderID != 0 && hello.BroadcastID == 0 && hello.CommittedSequence == 0 && !hello.IsEndRequest && !hello.IsBackup
}

func isAwaitingBroadcast(hello *native.Hello) bool { return hello.IsBackup && hello.BroadcastID == 0 }

// RecordRefusal logs and counts the refusal of an encoder.
func (s *Service) RecordRefusal(channel string, refusal *native.Refusal) {
	RefusalLog{Channels: s.config.Channels, Counter: s.metrics.refusalCount, Logger: s.config.Logger}.Record(channel, refusal)
}
