package origin

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/origin/native"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// A broadcast belongs in the region that its channel's settings name, or else in that of its host, provided that the region is fit.
// See journal/moving-hosts.md.

const (
	// hostFollowDelay is how long a host must have been in another region before the broadcast follows it.
	hostFollowDelay = 5 * time.Second
	// The interval between two attempts at a handover doubles from the first of these to the second.
	minHandoverInterval = 5 * time.Second
	maxHandoverInterval = time.Minute
)

// placement decides when a writer asks for a handover to another region. It has no I/O and no clock.
type placement struct {
	// region is where the broadcast belongs, or empty if that is here.
	region      string
	attemptTime time.Time
	interval    time.Duration
}

// selectHandoverRegion returns the region to ask now, or "". configuredRegion and hostRegion may be empty.
func (p *placement) selectHandoverRegion(ownRegion, configuredRegion, hostRegion string, now time.Time) string {
	region := cmp.Or(configuredRegion, hostRegion)
	if region == ownRegion {
		region = ""
	}
	if region != p.region {
		if *p = (placement{region: region, attemptTime: now, interval: minHandoverInterval}); configuredRegion == "" {
			p.attemptTime = now.Add(hostFollowDelay)
		}
	}
	if region == "" || now.Before(p.attemptTime) {
		return ""
	}
	p.attemptTime, p.interval = now.Add(p.interval), min(2*p.interval, maxHandoverInterval)
	return region
}

// moveToItsRegion runs after each commit, and after each change of the channel's settings.
func (b *broadcast) moveToItsRegion(now time.Time) {
	config, hostRegion := &b.service.config, ""
	if config.Self.Region == "" || b.isOver() {
		return
	} else if b.session.conn != nil {
		hostRegion = b.session.conn.Hello.HostRegion
	}
	configuredRegion := b.service.filterFitRegion(config.Channels.Cached(b.writer.Channel).Value.Settings.Region)
	if region := b.placement.selectHandoverRegion(config.Self.Region, configuredRegion, b.service.filterFitRegion(hostRegion), now); region != "" {
		b.logger.Info("handing the broadcast over to another region", "region", region)
		b.writer.HandOverToRegion(region)
	}
}

// filterFitRegion returns region if it is this node's or can take a show over, and otherwise "". The log itself leaves an unfit region.
func (s *Service) filterFitRegion(region string) string {
	if region != s.config.Self.Region && !slices.Contains(s.config.Replication.ListFitRegions(), region) {
		return ""
	}
	return region
}

// proxyToRegion passes an encoder from its host's region to the one that its channel's settings name. It returns false if the
// encoder must be served here, as when that region does not answer.
func (s *Service) proxyToRegion(ctx context.Context, encoder *native.EncoderConn, region string) (isServed bool) {
	hello := &encoder.Hello
	if s.filterFitRegion(region) == "" || region == s.config.Self.Region || hello.HostRegion != s.config.Self.Region || encoder.IsForwarded || s.findBroadcast(hello.Channel) != nil {
		return false
	}
	origins := topology.RankNodes(hello.Channel, topology.ListRegionOrigins(s.config.Directory, region))
	// Later attempts stay here, and so reach the writer wherever it is, or start one if that region cannot.
	if len(origins) == 0 || hello.IsRetry || !hello.CanStandBy && hello.Attempt > 1 {
		return false
	}
	s.metrics.forwardedCount.Inc()
	defer s.metrics.forwardedCount.Dec()
	return encoder.Proxy(ctx, native.Peer{Address: origins[0].PeerAddress, IsDistant: true}, s.limitDialsToFitRegion(s.config.PeerDialer, region)) == nil
}

// limitDialsToFitRegion returns a copy of dialer that gives up as soon as region is no longer fit, as after the failure of the link.
func (s *Service) limitDialsToFitRegion(dialer wire.Dialer, region string) wire.Dialer {
	dialSocket := dialer.DialSocket
	if dialSocket == nil {
		dialSocket = wire.DialTCP
	}
	dialer.DialSocket = func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			for s.filterFitRegion(region) != "" && wait.Sleep(ctx, partlog.TickInterval) {
				continue
			}
		}()
		return dialSocket(ctx, address)
	}
	return dialer
}
