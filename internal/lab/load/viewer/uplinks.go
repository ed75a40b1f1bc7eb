package viewer

import (
	"math/rand/v2"
	"time"

	"vaselka/internal/lab/network/shaper"
)

// drawUplinks depends only on the seed and the channel's number, so that runs with other protocols get the same links.
func (p *Population) drawUplinks() {
	uplink := p.scenario.Channels.Uplink
	if uplink == nil {
		return
	}
	for index := range p.scenario.Channels.Count {
		random := rand.New(rand.NewPCG(p.scenario.Seed, uint64(index)))
		meanMbps := uplink.MinMbps + random.Float64()*(uplink.MaxMbps-uplink.MinMbps)
		scaled := p.selectTrace(random.Float64()).Scale(1e6 * meanMbps)
		p.uplinks = append(p.uplinks, shaper.PathConfig{Trace: scaled, Offset: time.Duration(random.Int64N(int64(scaled.Duration())))})
	}
}

// ListUplinks returns the link of each channel's host from the scenario's time 0, or nil without channels.uplink.
func (p *Population) ListUplinks() []shaper.PathConfig { return p.uplinks }
