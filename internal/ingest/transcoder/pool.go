package transcoder

import (
	"fmt"
	"os/exec"
	"slices"
	"sync"
)

// DefaultEncoder holds the ffmpeg options of a software encoder without lookahead or reordering.
const DefaultEncoder = "libx264 -preset veryfast -tune zerolatency -sc_threshold 0"

// maxChannelTranscoderCount lets a host reconnect before its previous connection is known to be dead.
const maxChannelTranscoderCount = 2

// Pool holds a node's transcoding settings, and admits transcoders by their estimated cost.
type Pool struct {
	// Executable is the name or path of ffmpeg.
	Executable string
	// Encoder is the name of an H.264 encoder of ffmpeg, followed by its options.
	Encoder       string
	CapacityCores float64
	// OnRestart is called each time that an ffmpeg process is replaced after a failure.
	OnRestart func()

	mutex sync.Mutex
	// reservations holds the cores of each channel's transcoders. Only one of them can be on the air, so the largest counts.
	reservations map[string][]float64
}

// ReservedCores returns the estimated cost of the running transcoders.
func (p *Pool) ReservedCores() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sumCoresExcept("")
}

func (p *Pool) sumCoresExcept(channel string) (cores float64) {
	for name, reserved := range p.reservations {
		if name != channel {
			cores += slices.Max(reserved)
		}
	}
	return cores
}

func (p *Pool) reserve(channel string, cores float64) (release func(), err error) {
	if _, err := exec.LookPath(p.Executable); err != nil {
		return nil, fmt.Errorf("ffmpeg is not installed: %w", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if spareCores := p.CapacityCores - p.sumCoresExcept(channel); cores > spareCores {
		return nil, fmt.Errorf("no spare CPU: the ladder needs %.2f cores, and %.2f of --transcode-cores are free", cores, spareCores)
	}
	if len(p.reservations[channel]) == maxChannelTranscoderCount {
		return nil, fmt.Errorf("the channel already has %d transcoders", maxChannelTranscoderCount)
	}
	if p.reservations == nil {
		p.reservations = map[string][]float64{}
	}
	p.reservations[channel] = append(p.reservations[channel], cores)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		index := slices.Index(p.reservations[channel], cores)
		if p.reservations[channel] = slices.Delete(p.reservations[channel], index, index+1); len(p.reservations[channel]) == 0 {
			delete(p.reservations, channel)
		}
	}, nil
}
