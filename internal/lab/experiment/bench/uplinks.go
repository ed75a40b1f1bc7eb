package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/lab/network/trace"
	"vaselka/internal/transport/wait"
)

// openUplinks starts the hosts' packet-level shaper. Phones send with CUBIC, whatever the edges use.
func (r *run) openUplinks() (err error) {
	if r.cluster == nil {
		return errors.New("shaped uplinks run in their own network namespace, and cannot reach an existing cluster")
	}
	r.uplinks, err = tun.Open(tun.Config{StartTime: time.Now(), IsUplink: true, CongestionControl: shaper.CongestionControlCUBIC})
	return err
}

// closeUplinks adds the shaper's counters to result, where late packets make the run invalid.
func (r *run) closeUplinks(result *ShardResult) {
	statistics, err := r.uplinks.Close()
	r.addFailure(err)
	if result != nil {
		result.Load.Packets.Add(statistics)
	}
}

// attachUplink returns a host's link, or nil. It is unlimited at first, so that every channel is live at the start.
func (r *run) attachUplink(channelIndex int) *tun.Attachment {
	if r.uplinks == nil {
		return nil
	}
	return r.uplinks.Attach(shaper.PathConfig{Trace: trace.Unlimited, Seed: r.scenario.Seed + uint64(channelIndex)})
}

// replayUplinks puts each host on its trace at the scenario's time 0. The history has that as a fault, because P5
// does not cover it. Injected faults have positive IDs.
func (r *run) replayUplinks(ctx context.Context) {
	wait.SleepUntil(ctx, r.startTime)
	for index, uplink := range r.population.ListUplinks() {
		r.hosts[index].Config().Link.ReplayTrace(uplink.Trace, uplink.Offset)
		detail := fmt.Sprintf("the host of %s replays %s/%s from %.0f s",
			r.channelNames[index], uplink.Trace.Set, uplink.Trace.Name, uplink.Offset.Seconds())
		fmt.Fprintln(r.options.Progress, detail)
		r.recorder.Record(history.Event{Fault: &history.Fault{
			ID: -1 - index, Label: "mobile uplink", Detail: detail, UplinkChannel: r.channelNames[index], IsTrace: true,
		}})
	}
}
