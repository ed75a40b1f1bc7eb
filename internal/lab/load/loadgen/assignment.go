package loadgen

import (
	"time"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/network/shaper"
)

const (
	// observerCount is the number of workers besides Config.WorkerCount: one for the probes, and one for the recorded
	// viewers. Their sockets never wait behind a burst of other viewers' reads, so their times are the server's.
	observerCount = 2
	// probeRamp spreads the probes' joins.
	probeRamp = time.Second
)

// createWorkers returns the workers with their slots.
func createWorkers(config *Config) ([]*worker, error) {
	cache := newContentCache()
	workers := make([]*worker, config.WorkerCount+observerCount)
	for index := range workers {
		var err error
		if workers[index], err = newWorker(index+1, config, cache); err != nil {
			return nil, err
		}
	}
	general, recording, probing := workers[:config.WorkerCount], workers[config.WorkerCount], workers[config.WorkerCount+1]
	createLinks(config, general)
	probing.addProbes(assignSlots(config, general, recording))
	return workers, nil
}

func createLinks(config *Config, workers []*worker) {
	for index := range config.Scenario.Links {
		create := func(scheduler *shaper.Scheduler) *shaper.SharedLink {
			return config.Population.NewSharedLink(scheduler, index)
		}
		owner := workers[index%len(workers)]
		if config.packets == nil {
			owner.links[index] = create(&owner.scheduler)
			continue
		}
		owner.links[index] = config.packets.NewSharedLink(create)
		config.packetLinks = append(config.packetLinks, owner.links[index])
	}
}

// assignSlots distributes the shard's slots in turn, and returns their first sessions. The viewers of a stream-level
// shared link go to its owner. Recorded ones go to recording, unless that would make it the busiest worker.
func assignSlots(config *Config, workers []*worker, recording *worker) (firstSessions []scenario.Session) {
	description := config.Scenario
	isSampleSmall := description.History.ViewerCount*(len(workers)+1) <= description.CountViewers()
	for slot := range description.NewSchedule(config.Shard).Slots() {
		owner := workers[len(firstSessions)%len(workers)]
		if linkIndex := description.FindLink(slot.Audience().Link); linkIndex >= 0 && config.packets == nil {
			owner = workers[linkIndex%len(workers)]
		} else if slot.IsRecorded() && isSampleSmall {
			owner = recording
		}
		owner.addSlot(slot.Next)
		firstSessions = append(firstSessions, owner.slots[len(owner.slots)-1].planned)
	}
	return firstSessions
}

// addProbes gives each probe the channel of one of the shard's viewers, so that probes follow the popularity.
func (w *worker) addProbes(sessions []scenario.Session) {
	w.runsProbes = true
	description := w.config.Scenario
	for index := range description.ProbeCount * min(1, len(sessions)) {
		model := sessions[(2*index+1)*len(sessions)/(2*description.ProbeCount)]
		audience := description.Audiences[model.Audience]
		probe := scenario.Session{
			Slot: description.CountViewers() + index, Audience: model.Audience, Channel: model.Channel,
			Join:  min(audience.Start+probeRamp*time.Duration(index)/time.Duration(description.ProbeCount), audience.End),
			Leave: audience.End, IsRecorded: description.History.HasProbes,
			Viewer: scenario.Viewer{Seed: model.Viewer.Seed + uint64(index), Region: model.Viewer.Region},
		}
		isPending := true
		w.addSlot(func() (scenario.Session, bool) {
			exists := isPending
			isPending = false
			return probe, exists
		})
	}
}
