package transcoder

import (
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/transport/wire"
)

// DefaultEncoder is the only encoder whose options follow the audience.
const DefaultEncoder = "libx264"

const (
	// maxChannelTranscoderCount lets a host reconnect before its previous connection is known to be dead.
	maxChannelTranscoderCount = 2
	// usageHeadroom is what a process may need beyond its recent usage, when its scene starts to move.
	usageHeadroom = 1.5
	// usageDecay is the share of the recent usage that remains after a lower sample.
	usageDecay = 0.7
	// costFactorWeight is that of one sample.
	costFactorWeight = 0.25
)

// Pool holds a node's transcoding settings, and admits ffmpeg processes by their cost.
type Pool struct {
	// Executable is the name or path of ffmpeg.
	Executable string
	// Encoder is the name of an H.264 encoder of ffmpeg, followed by its options.
	Encoder       string
	CapacityCores float64
	// IsConfined denies ffmpeg the node's files and the network, and limits its memory.
	IsConfined bool
	// ExtraTimeout lengthens the waits for ffmpeg, and that of a frame before it is skipped or lowers the effort. It suits
	// input that waits for the output instead of arriving in real time.
	ExtraTimeout time.Duration
	// OnRestart is called each time that an ffmpeg process is replaced after a failure.
	OnRestart func()
	// OnEncoded, if set, is called for each frame that this node encodes, with the name of its effort.
	OnEncoded func(effortName string, rungCount int, seconds float64)
	// ListPeers, if set, returns the other nodes that may run a channel's ffmpeg, in order of preference.
	ListPeers  func(channel string) []topology.Node
	PeerDialer wire.Dialer

	mutex        sync.Mutex
	reservations []*reservation
	// holds are the shares of streams that have no keyframe yet.
	holds []*reservation
}

// reservation is one transcoder's share of a Pool, whose mutex guards it.
type reservation struct {
	channel string
	// estimatedCores is the cost of ordinary video of the job's sizes, and usedCores the recent peak of the process.
	// Neither has the cost of the high effort, which gives way to a new host.
	estimatedCores, usedCores float64
	// claim has no job while no pipeline runs.
	claim claim
	// peakEstimate is the highest estimated cost of the pipeline's encodings since the newest sample.
	peakEstimate float64
}

func (r *reservation) cores() float64 {
	return max(r.usedCores, min(r.estimatedCores, usageHeadroom*r.usedCores))
}

// ReservedCores returns the cost of the running processes, and of those for which capacity is held.
func (p *Pool) ReservedCores() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sumCoresExcept("")
}

// IsIdle reports whether the node runs no ffmpeg, for itself or another node.
func (p *Pool) IsIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.reservations) == 0
}

// sumCoresExcept counts a channel's holds only as far as they exceed its processes and each other.
func (p *Pool) sumCoresExcept(channel string) (cores float64) {
	channelCores := map[string]float64{}
	for _, reserved := range p.reservations {
		channelCores[reserved.channel] += reserved.cores()
	}
	for _, held := range p.holds {
		channelCores[held.channel] = max(channelCores[held.channel], held.estimatedCores)
	}
	delete(channelCores, channel)
	for _, share := range channelCores {
		cores += share
	}
	return cores
}

// reserve adds or resizes a reservation. Its channel's other one does not count, because only one can stay on the air.
func (p *Pool) reserve(reserved *reservation, cores float64) error {
	if err := p.checkExecutable(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.checkCapacity(reserved.channel, cores); err != nil && cores > reserved.estimatedCores {
		return err
	}
	if !slices.Contains(p.reservations, reserved) {
		siblings := slices.DeleteFunc(slices.Clone(p.reservations), func(other *reservation) bool { return other.channel != reserved.channel })
		if len(siblings) == maxChannelTranscoderCount {
			return errChannelBusy
		}
		p.reservations = append(p.reservations, reserved)
	}
	reserved.estimatedCores, reserved.usedCores, reserved.claim = cores, cores, claim{costFactor: 1}
	return nil
}

func (p *Pool) checkExecutable() error {
	if _, err := exec.LookPath(p.Executable); err != nil {
		return fmt.Errorf("ffmpeg is not installed: %w", err)
	}
	return nil
}

// checkCapacity returns an error unless cores are spare, or held for channel. The caller holds the mutex.
func (p *Pool) checkCapacity(channel string, cores float64) error {
	isHeld := slices.ContainsFunc(p.holds, func(held *reservation) bool { return held.channel == channel && held.estimatedCores >= cores })
	if spareCores := p.CapacityCores - p.sumCoresExcept(channel); cores > spareCores && !isHeld {
		return fmt.Errorf("no spare CPU: the ladder needs %.2f cores, and %.2f of --transcode-cores are free", cores, max(spareCores, 0))
	}
	return nil
}

var errChannelBusy = fmt.Errorf("the channel already has %d transcoders", maxChannelTranscoderCount)

// estimateLadderCores returns the cost by which a job is admitted.
func (p *Pool) estimateLadderCores(work *job) float64 {
	return work.estimateCores(p.Encoder, encoding{media.AllRungs, effortNormal})
}

func (p *Pool) recordUsage(reserved *reservation, cores float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if own := &reserved.claim; own.job != nil {
		costFactor := cores / reserved.peakEstimate
		own.costFactor += costFactorWeight * (costFactor - own.costFactor)
		reserved.peakEstimate = own.job.estimateCores(p.Encoder, own.current)
		cores = costFactor * own.job.estimateCores(p.Encoder, encoding{own.current.Rungs, effortNormal})
	}
	reserved.usedCores = max(cores, usageDecay*reserved.usedCores)
}

// selectEncoding updates the claim of a pipeline that runs current, and returns what it may encode beside the node's other pipelines.
func (p *Pool) selectEncoding(reserved *reservation, work *job, audience media.Audience, maxEstimate float64, current encoding) encoding {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reserved.claim = claim{work, audience, maxEstimate, reserved.claim.costFactor, current}
	reserved.peakEstimate = max(reserved.peakEstimate, work.estimateCores(p.Encoder, current))
	// A channel's other pipeline does not count, because only one can stay on the air.
	claims := []*claim{}
	for _, other := range p.reservations {
		if other == reserved || other.claim.job != nil && other.channel != reserved.channel {
			claims = append(claims, &other.claim)
		}
	}
	return allocateCores(p.Encoder, p.CapacityCores, claims)[&reserved.claim]
}

func (p *Pool) release(reserved *reservation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reserved.estimatedCores = 0
	p.reservations = slices.DeleteFunc(p.reservations, func(other *reservation) bool { return other == reserved })
}
