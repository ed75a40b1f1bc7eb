package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/restream"
	"vaselka/internal/transport/wait"
)

const (
	outputCheckInterval = 200 * time.Millisecond
	// relayTimeout is how long a relay may lack a current report before its outputs move, unless its process has exited.
	// A move costs each target a reconnection.
	relayTimeout = 2 * time.Second
	// stallTimeout is how long a relay may lack a channel whose writer commits. It outlasts the search for a new writer.
	stallTimeout = 5 * time.Second
	// movedOutputTimeout is the time from a move after which the earlier relay has stopped, although it has confirmed nothing.
	movedOutputTimeout = restream.IsolationTimeout + time.Second
	// maxOutputWriteCount lets etcd commit the moves of a lost relay together.
	maxOutputWriteCount = 16
)

// outputEvents has no event for status.OutputConnecting, so a move to another relay is announced only if it fails.
var outputEvents = map[status.OutputState]string{
	status.OutputLive: admin.EventOutputLive, status.OutputSlow: admin.EventOutputSlow,
	status.OutputFailing: admin.EventOutputFailed, status.OutputIdle: admin.EventOutputStopped,
}

// outputAssigner gives each live channel's outputs one relay, and announces the changes of their health.
type outputAssigner struct {
	*API
	sender *WebhookSender
	// impairments has each assignment that does not work.
	impairments map[outputAssignment]relayImpairment
	// writerContacts caches the results of listWriterContacts by the relay's name, until the next observation.
	writerContacts map[string]map[string]bool
	// stopTimes has, for each relay that has lost a channel's outputs, when it has stopped them. The keys have no boot ID.
	stopTimes map[outputAssignment]time.Time
}

type outputAssignment struct {
	channelName string
	relay       metadata.Process
}

// relayImpairment has the times at which an assignment is replaced. Each is zero unless its cause has lasted without interruption.
type relayImpairment struct {
	// silenceDeadline applies to a relay without a report, and stallDeadline to one that lacks a channel which another may get.
	silenceDeadline, stallDeadline time.Time
}

func (i relayImpairment) isOverdue(now time.Time) bool {
	return !i.silenceDeadline.IsZero() && !now.Before(i.silenceDeadline) || !i.stallDeadline.IsZero() && !now.Before(i.stallDeadline)
}

// RunOutputAssigner assigns outputs while sender's node is elected, until ctx ends.
func (a *API) RunOutputAssigner(ctx context.Context, sender *WebhookSender) {
	counts := promauto.With(a.Registerer).NewGaugeVec(prometheus.GaugeOpts{Name: "vaselka_cluster_outputs", Help: "Outputs by state."}, []string{"state"})
	assigner := &outputAssigner{API: a, sender: sender}
	for wait.Sleep(ctx, outputCheckInterval) {
		entries, countsByState := a.Outputs.ListCached(), map[status.OutputState]int{}
		assigner.observeRelays(entries)
		var writes errgroup.Group
		writes.SetLimit(maxOutputWriteCount)
		isElected := a.isServing.Load() && sender.isElected() && a.Outputs.IsCurrent() && a.States.IsCurrent() && a.Channels.IsCurrent()
		for _, entry := range entries {
			for _, output := range entry.Value.Outputs {
				countsByState[a.findOutputHealth(entry, output.ID).State]++
			}
			if isElected {
				assigner.updateEntry(ctx, &writes, entry)
			}
		}
		if err := writes.Wait(); err != nil && ctx.Err() == nil {
			a.Logger.Debug("the assignment of outputs will be retried", "error", err)
		}
		for _, state := range []status.OutputState{status.OutputIdle, status.OutputConnecting, status.OutputLive, status.OutputSlow, status.OutputFailing} {
			counts.WithLabelValues(string(state)).Set(float64(countsByState[state]))
		}
	}
}

func (a *API) findProcessReport(process metadata.Process) *status.Report {
	if report := a.GetReport(process.Name); report != nil && report.BootID == process.BootID {
		return report
	}
	return nil
}

// needsRelay is true until an ended broadcast is released, so that a target that lags still gets the end.
func (a *API) needsRelay(entry outputsEntry) bool {
	channel, state := a.Channels.Cached(entry.Key).Value, a.States.Cached(entry.Key).Value
	return len(entry.Value.Outputs) > 0 && channel.ID == entry.Value.ChannelID && !channel.Settings.IsSuspended && state.HasWriter() && state.ChannelID == channel.ID
}

// observeRelays restarts all timeouts while this node may itself be cut off, because the relays' reports return one by one afterwards.
func (a *outputAssigner) observeRelays(entries []outputsEntry) {
	if !a.Outputs.IsCurrent() || !slices.ContainsFunc(a.Directory.ListNodes(topology.RoleRelay), func(relay topology.Node) bool { return a.GetReport(relay.Name) != nil }) {
		a.impairments = nil
	}
	a.writerContacts = map[string]map[string]bool{}
	impairments, stopTimes := map[outputAssignment]relayImpairment{}, map[outputAssignment]time.Time{}
	for _, entry := range entries {
		for _, stopping := range entry.Value.Stopping {
			if assignment := (outputAssignment{entry.Key, metadata.Process{Name: stopping.RelayName}}); stopping.IsMoved {
				stopTimes[assignment] = cmp.Or(a.stopTimes[assignment], time.Now().Add(movedOutputTimeout))
			}
		}
		assignment := outputAssignment{entry.Key, entry.Value.Relay}
		earlier, report := a.impairments[assignment], a.findProcessReport(assignment.relay)
		switch {
		case assignment.relay.Name == "":
		case report == nil && a.HasExited(assignment.relay.Name, assignment.relay.BootID):
			impairments[assignment] = relayImpairment{silenceDeadline: time.Now()}
		case report == nil: // A late report does not restart stallTimeout.
			impairments[assignment] = relayImpairment{cmp.Or(earlier.silenceDeadline, time.Now().Add(relayTimeout)), earlier.stallDeadline}
		case a.isCutOffFromWriter(report, entry.Key) && a.findSuccessor(entry, true).Name != "":
			impairments[assignment] = relayImpairment{stallDeadline: cmp.Or(earlier.stallDeadline, time.Now().Add(stallTimeout))}
		}
	}
	a.impairments, a.stopTimes = impairments, stopTimes
}

// isCutOffFromWriter is false while the writer itself does not work, because no other relay would do better.
func (a *API) isCutOffFromWriter(relayReport *status.Report, channelName string) bool {
	received, hasWindow := relayReport.FindChannel(channelName)
	return (!hasWindow || received.IsStale) && a.hasWorkingWriter(channelName)
}

func (a *API) hasWorkingWriter(channelName string) bool {
	state := a.States.Cached(channelName).Value
	if !state.IsLive() || !state.HasWriter() {
		return false
	}
	report := a.GetReport(state.WriterName())
	if report == nil {
		return false
	}
	written, _ := report.FindChannel(channelName)
	writer := written.Writer
	return writer != nil && !writer.IsSuspended && writer.CommitDelaySeconds < 1
}

// listWriterContacts tells for each writer whether the relay has a current window of any of its channels. It omits the writers of
// which the report proves nothing.
func (a *outputAssigner) listWriterContacts(relayName string, report *status.Report) map[string]bool {
	contacts, isCached := a.writerContacts[relayName]
	if isCached {
		return contacts
	}
	contacts = map[string]bool{}
	for channelName, received := range report.SelectChannels(nil) {
		if state := a.States.Cached(channelName).Value; state.HasWriter() && !contacts[state.WriterName()] && (!received.IsStale || a.hasWorkingWriter(channelName)) {
			contacts[state.WriterName()] = !received.IsStale
		}
	}
	a.writerContacts[relayName] = contacts
	return contacts
}

// mayReachWriter judges a relay by its window of the channel, or else by the writer's other channels, or else by all that it has.
// It is true for a relay without any.
func (a *outputAssigner) mayReachWriter(relayName string, report *status.Report, channelName string) bool {
	if received, hasWindow := report.FindChannel(channelName); hasWindow {
		return !received.IsStale
	}
	contacts := a.listWriterContacts(relayName, report)
	if isCurrent, isKnown := contacts[a.States.Cached(channelName).Value.WriterName()]; isKnown {
		return isCurrent
	}
	return len(contacts) == 0 || slices.Contains(slices.Collect(maps.Values(contacts)), true)
}

// selectRelay keeps a working relay, and one that no other can replace.
func (a *outputAssigner) selectRelay(entry outputsEntry) metadata.Process {
	if !a.needsRelay(entry) {
		return metadata.Process{}
	}
	current := entry.Value.Relay
	node, isListed := a.Directory.FindNode(current.Name)
	isEligible := isListed && node.BootID == current.BootID && !node.IsDraining
	if isEligible && !a.impairments[outputAssignment{entry.Key, current}].isOverdue(time.Now()) {
		return current
	}
	return cmp.Or(a.findSuccessor(entry, isEligible && a.findProcessReport(current) != nil), current)
}

// findSuccessor prefers the writer's region, and returns the zero value if no relay can take the outputs. isStalled means that the current
// relay only lacks the channel, so that another which lacks it too is no successor.
func (a *outputAssigner) findSuccessor(entry outputsEntry, isStalled bool) metadata.Process {
	current := entry.Value.Relay
	node, _ := a.Directory.FindNode(current.Name)
	ranked := topology.PreferRegion(a.States.Cached(entry.Key).Value.Region, topology.RankNodes(entry.Key, a.Directory.ListNodes(topology.RoleRelay)))
	if a.findProcessReport(current) != nil && !node.IsDraining { // The relays that precede it may have been cut off too.
		index := slices.Index(ranked, node) + 1
		ranked = slices.Concat(ranked[index:], ranked[:index])
	}
	for _, node := range ranked {
		candidate := metadata.Process{Name: node.Name, BootID: node.BootID}
		report := a.findProcessReport(candidate)
		if report != nil && !node.IsDraining && (!isStalled || candidate != current && a.mayReachWriter(node.Name, report, entry.Key)) {
			return candidate
		}
	}
	return metadata.Process{}
}

// updateEntry writes an entry's changes together with their events, so each is announced once.
func (a *outputAssigner) updateEntry(ctx context.Context, writes *errgroup.Group, entry outputsEntry) {
	if isEmptyEntry(entry) || a.Channels.Cached(entry.Key).Value.ID != entry.Value.ChannelID {
		writes.Go(func() error { return a.deleteUnusedEntry(ctx, entry) })
		return
	}
	next, batch := entry.Value, storedBatch{EventBatch: replication.EventBatch{ChannelID: entry.Value.ChannelID}}
	next.Relay, next.Outputs = a.selectRelay(entry), slices.Clone(next.Outputs)
	next.Stopping = slices.DeleteFunc(slices.Clone(next.Stopping), func(stopping metadata.StoppingOutput) bool {
		stopTime, isTimed := a.stopTimes[outputAssignment{entry.Key, metadata.Process{Name: stopping.RelayName}}]
		return a.hasRelayApplied(stopping.RelayName, entry.Revision) || stopping.IsMoved && isTimed && time.Now().After(stopTime)
	})
	if earlier := entry.Value.Relay; earlier.Name != "" && next.Relay.Name != "" && next.Relay.Name != earlier.Name {
		delete(a.stopTimes, outputAssignment{entry.Key, metadata.Process{Name: earlier.Name}})
		for _, output := range next.Outputs {
			next.Stopping = append(next.Stopping, metadata.StoppingOutput{ID: output.ID, RelayName: earlier.Name, IsMoved: true})
		}
	}
	for index, output := range next.Outputs {
		eventType := outputEvents[a.findOutputHealth(entry, output.ID).State]
		isRedundant := eventType == "" || eventType == output.AnnouncedEvent || eventType == admin.EventOutputStopped && output.AnnouncedEvent == ""
		// While the outbox is full, only the net change is announced afterwards.
		if isRedundant || a.sender.CheckBacklog(entry.Key) != nil || a.sender.CheckEtcdSpace() != nil {
			continue
		}
		next.Outputs[index].AnnouncedEvent = eventType
		batch.Webhooks = append(batch.Webhooks, admin.Event{
			ID: fmt.Sprintf("%d.%s.%s.%d", next.ChannelID, output.ID, eventType, entry.Revision), Type: eventType, ChannelName: entry.Key,
			BroadcastID: a.States.Cached(entry.Key).Value.BroadcastID().String(), Time: time.Now().UTC().Truncate(time.Millisecond), Output: new(a.describeOutput(entry, output)),
		})
	}
	if next.Relay == entry.Value.Relay && len(next.Stopping) == len(entry.Value.Stopping) && len(batch.Webhooks) == 0 {
		return
	}
	writes.Go(func() error {
		var clauses []metadata.Clause
		if len(batch.Webhooks) > 0 {
			// The key is unique, because only one swap replaces the entry's revision.
			write, err := a.sender.batches.BuildPut(fmt.Sprintf("%s/r%019do", entry.Key, max(a.States.Revision(), entry.Revision)), batch)
			if clauses = append(clauses, write); err != nil {
				return err
			}
		}
		_, _, err := a.Outputs.CompareAndSwap(ctx, entry.Key, entry.Revision, next, clauses...)
		return err
	})
}

func isEmptyEntry(entry outputsEntry) bool {
	return len(entry.Value.Outputs)+len(entry.Value.Stopping) == 0
}

// hasRelayApplied reports whether a relay's cache includes revision, or the relay has been removed.
func (a *API) hasRelayApplied(name string, revision int64) bool {
	if report := a.GetReport(name); report != nil {
		return report.CacheRevision >= revision
	}
	_, isRegistered := a.Directory.FindNode(name)
	return !isRegistered && a.Roster.IsCurrent() && !a.Roster.Cached(string(topology.RoleRelay)+"/"+name).Exists()
}

// deleteUnusedEntry reads the channel, because the cache of channels may be older than the entry.
func (a *outputAssigner) deleteUnusedEntry(ctx context.Context, entry outputsEntry) error {
	channel, err := a.Channels.Get(ctx, entry.Key)
	if err == nil && (isEmptyEntry(entry) || channel.Value.ID != entry.Value.ChannelID) {
		_, err = a.Outputs.CompareAndDelete(ctx, entry.Key, entry.Revision)
	}
	return err
}
