package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/camera"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/transport/wait"
)

const (
	// maxAdminCallCount bounds one process's concurrent calls of the admin API.
	maxAdminCallCount    = 8
	maxAdminAttemptCount = 5
	// channelStartTimeout bounds the wait for every channel's first commit.
	channelStartTimeout = time.Minute
	// prerollTime gives a new channel more media than a joining player is behind live.
	prerollTime          = 3 * time.Second
	announcementInterval = 30 * time.Second
	pollInterval         = 100 * time.Millisecond
)

// forEachChannel calls task for the shard's channels, with each one's index among them.
func (r *run) forEachChannel(ctx context.Context, task func(ctx context.Context, index int, name string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxAdminCallCount)
	for index, name := range r.channelNames {
		group.Go(func() error { return task(ctx, index, name) })
	}
	return group.Wait()
}

// retryAdminCall repeats a call that timed out or met a server error, as when all shards start at once.
func retryAdminCall[T any](ctx context.Context, call func() (T, error)) (T, error) {
	return backoff.Retry(ctx, func() (T, error) {
		result, err := call()
		refusal, isRefusal := errors.AsType[*admin.Error](err)
		isTransient := isRefusal && refusal.StatusCode >= http.StatusInternalServerError || errors.Is(err, context.DeadlineExceeded)
		if !isTransient {
			return result, backoff.Permanent(err)
		}
		return result, err
	}, backoff.WithMaxTries(maxAdminAttemptCount))
}

// createHosts creates the shard's channels, or replaces their keys, and returns their encoders.
func (r *run) createHosts(ctx context.Context) ([]*encoder.Host, error) {
	addresses, err := retryAdminCall(ctx, func() ([]string, error) { return r.listIngestAddresses(ctx) })
	if err != nil {
		return nil, err
	}
	nearbyAddresses := r.endpoints.NearbyIngestAddresses
	if nearbyAddresses == nil && r.options.Location != "" && !r.options.RunsViewers {
		nearbyAddresses, err = retryAdminCall(ctx, func() ([]string, error) { return r.admin.ListIngestAddresses(ctx, r.options.Location) })
		if err != nil {
			return nil, err
		}
	}
	hosts := make([]*encoder.Host, len(r.channelNames))
	return hosts, r.forEachChannel(ctx, func(ctx context.Context, index int, name string) error {
		key, err := retryAdminCall(ctx, func() (admin.IssuedKey, error) { return r.admin.ProvisionChannel(ctx, name, "") })
		if err != nil {
			return fmt.Errorf("create channel %s: %w", name, err)
		}
		config := encoder.HostConfig{
			Channel: name, StreamKey: key.StreamKey, Addresses: addresses, NearbyAddresses: nearbyAddresses,
			AnnouncementInterval: announcementInterval, Recorder: r.recorder, HasUplinkFaults: r.injector != nil,
			HasAudio: r.scenario.Channels.HasAudio || r.scenario.HasBrowsers(), Link: r.attachUplink(index),
		}
		copy(config.LadderKbps[:], r.scenario.Channels.LadderKbps)
		config.ExtraSourceDelay = r.scenario.Channels.SelectSourceDelay(r.scenario.Channels.ParseName(name)) - encoder.IngestDelay
		config.OmitsCaptureTimes = r.scenario.Channels.SourceClock == scenario.SourceClockNone
		config.Protocol = r.scenario.Channels.SelectProtocol(r.scenario.Channels.ParseName(name))
		if config.Protocol != encoder.ProtocolNative && r.cluster != nil && r.scenario.Cluster.IngestCount > 0 {
			config.Addresses = nil
			for _, node := range r.cluster.ListNodes(topology.RoleIngest) {
				config.Addresses = append(config.Addresses, node.IngestAddress)
			}
		}
		if r.cluster != nil && r.scenario.Cluster.RegionCount > 0 {
			config.Addresses = r.listAddressesOfHostRegion(name, config.Addresses)
		}
		if !r.scenario.Channels.IsSynchronized {
			// Multiples of the golden ratio spread any number of channels evenly over a segment.
			_, phase := math.Modf(float64(r.scenario.Channels.ParseName(name)-1) * math.Phi)
			config.StartDelay = time.Duration(phase * float64(time.Second))
		}
		hosts[index] = encoder.NewHost(config)
		return nil
	})
}

func (r *run) runHost(ctx context.Context, host *encoder.Host, startTime time.Time) error {
	if settings := r.scenario.Channels.Camera; settings != nil && host.Config().Protocol != encoder.ProtocolNative {
		return camera.Run(ctx, camera.Config{HostConfig: host.Config(), Kbps: settings.Kbps, RouterURL: r.cluster.PlaybackURL})
	}
	return host.RunFrom(ctx, startTime)
}

func (r *run) listIngestAddresses(ctx context.Context) ([]string, error) {
	if addresses := r.endpoints.IngestAddresses; len(addresses) > 0 {
		return addresses, nil
	}
	return r.admin.ListIngestAddresses(ctx, "")
}

// waitUntilLive returns once every channel of the shard has a healthy writer. It polls one channel at a time, because
// hundreds of shards ask the same control node.
func (r *run) waitUntilLive(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, channelStartTimeout)
	defer cancel()
	var cause error
	for names := r.channelNames; len(names) > 0; {
		channel, err := r.admin.Channel(ctx, names[0])
		if err == nil && channel.Health.State == admin.HealthOK && len(channel.Ladder) > 0 {
			names, cause = names[1:], nil
			continue
		}
		if err == nil {
			cause = fmt.Errorf("health is %q %s", channel.Health.State, channel.Health.Reason)
		} else if ctx.Err() == nil || cause == nil {
			cause = err
		}
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("channel %s did not start within %v: %w", names[0], channelStartTimeout, cause)
		}
	}
	return nil
}

// deleteChannels leaves an existing cluster as it was found.
func (r *run) deleteChannels(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), channelStartTimeout)
	defer cancel()
	err := r.forEachChannel(ctx, func(ctx context.Context, _ int, name string) error { return r.admin.DeleteChannel(ctx, name) })
	if err != nil {
		fmt.Fprintf(r.options.Progress, "warning: not all channels were deleted: %v\n", err)
	}
}
